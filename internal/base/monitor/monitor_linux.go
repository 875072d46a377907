package monitor

import (
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// nap is well within the 10 ms to which the runtime itself lets the monitor's naps grow.
const nap = 4 * time.Millisecond

// Calm lengthens the monitor's naps, and reports whether it did. It must be the first thing that
// main does. It does nothing in a program that links cgo, whose threads Go cannot all reach.
//
// A goroutine keeps its processor during a system call until the monitor takes that away, so now for the
// whole of a sync. Calm adds a processor to make up for that. It leaves a process of one processor
// alone, since both logs can sync at once.
//
// A thread may set only its own slack, and the monitor runs no goroutine. So every thread is given
// the long slack, and then each one that runs goroutines takes its own back. New threads inherit from
// those. Go does not promise that the monitor is the only other thread, so if it is not, all is undone.
func Calm() bool { return calmWithin(time.Second) }

func calmWithin(patience time.Duration) bool {
	usual, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err != nil || runtime.GOMAXPROCS(0) == 1 || !setEverySlack(nap) {
		return false
	}
	if setWorkersSlack(time.Duration(usual), patience) {
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1)
		return true
	}
	setEverySlack(time.Duration(usual))
	return false
}

func setEverySlack(slack time.Duration) bool {
	_, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
	return errno == 0
}

// setWorkersSlack keeps enough goroutines busy at once that the runtime needs every thread that it
// has for them. It reports whether they reached all threads but one.
func setWorkersSlack(slack, patience time.Duration) bool {
	workers := countThreads() + 1
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(workers))
	var (
		seen    sync.Map
		reached atomic.Int64
		busy    sync.WaitGroup
	)
	deadline := time.Now().Add(patience)
	for range workers {
		busy.Go(func() {
			for reached.Load() < int64(workers) && time.Now().Before(deadline) {
				thread := unix.Gettid()
				unix.RawSyscallNoError(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
				if unix.Gettid() != thread {
					continue // The goroutine has moved to another thread.
				}
				if _, known := seen.LoadOrStore(thread, true); !known {
					reached.Add(1)
				}
				unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0)
			}
		})
	}
	busy.Wait()
	return reached.Load() == int64(countThreads()-1)
}

// countThreads asks the runtime, which also knows of those that are still starting.
func countThreads() int {
	n, _ := runtime.ThreadCreateProfile(nil)
	return n
}
