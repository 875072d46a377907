package chaos

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// signalTakes is enough for a cut, or on a calm machine a pause, to take hold.
const signalTakes = 20 * time.Millisecond

// awaitPauses returns once every paused node has stopped. On a busy machine its threads can run on long after the signal.
func (c *cluster) awaitPauses() {
	time.Sleep(signalTakes)
	for n := range c.paused {
		if !await(context.Background(), recoveryLimit, func() bool { return !runs(n.PID()) }) {
			c.journal.fail("no progress", "%s has not stopped %v after it was paused", n.Name, recoveryLimit)
		}
	}
}

// runs reports whether the system lists a thread of the process that has neither stopped nor ended.
func runs(pid int) bool {
	threads, _ := procfs.AllThreads(pid)
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && !strings.ContainsAny(stat.State, "TtZX")
	})
}
