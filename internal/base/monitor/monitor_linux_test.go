//go:build !race

package monitor

// The race detector links cgo, and so would testify, through net.

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var (
	usualSlack int
	calmed     bool
)

func slack() int {
	ns, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return ns
}

func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(3)
	usualSlack, calmed = slack(), calmWithin(time.Minute)
	os.Exit(m.Run())
}

// This fails if a release of Go starts a second thread that runs no goroutines.
func TestTheMonitorIsTheOnlyThreadThatKeepsTheLongSlack(t *testing.T) {
	if !calmed {
		t.Fatal("the monitor was not calmed")
	}
	threads := countThreads()
	var locked, done sync.WaitGroup
	locked.Add(threads)
	for range threads {
		done.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			if got := slack(); got != usualSlack {
				t.Errorf("thread %d has a slack of %d ns, and not %d", syscall.Gettid(), got, usualSlack)
			}
			locked.Done()
			locked.Wait()
		})
	}
	done.Wait()
}
