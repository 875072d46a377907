package api

import (
	"os"
	"sync"
	"time"
)

const (
	// Shedding starts once the backlog has been over backlogHigh for backlogPatience,
	// and then keeps it under backlogLow. It ends after as long with nothing shed.
	backlogHigh, backlogLow = 100 * time.Millisecond, 25 * time.Millisecond
	backlogPatience         = 250 * time.Millisecond
	backlogProbeEvery       = 5 * time.Millisecond
)

// backlog is how long a socket with data waits for this process to read it.
//
// When plans arrive faster than the processors can take them in, the queue forms
// there, where no lane sees it. The logs' own messages wait in it at every step,
// so nothing commits, and a cancellation fails with the rest. It is measured
// only while the node is busy.
type backlog struct {
	// probe waits in that queue once.
	probe func()

	mu        sync.Mutex
	probing   bool
	probedAt  time.Time     // when the latest probe began
	wait      time.Duration // of the last that finished
	highSince time.Time     // zero unless the last wait was over backlogHigh
	shedUntil time.Time
}

func newBacklog() *backlog {
	reader, writer, err := os.Pipe()
	if err != nil { // With no file to spare, the lanes' bounds must do.
		return &backlog{probe: func() {}}
	}
	raw, _ := reader.SyscallConn() // It fails only for a nil file.
	return &backlog{probe: func() {
		written := false
		_ = raw.Read(func(uintptr) (woken bool) {
			if woken = written; !woken {
				_, err := writer.Write([]byte{0})
				written = err == nil
			}
			return woken || !written
		})
		if written {
			_, _ = reader.Read(make([]byte, 1))
		}
	}}
}

// sheds says whether to turn away an ordinary plan.
func (b *backlog) sheds(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	wait, age := b.wait, now.Sub(b.probedAt)
	switch {
	case b.probing:
		wait = max(wait, age)
	case age > b.wait+backlogPatience: // the node has not been busy since
		wait, b.wait = 0, 0
		fallthrough
	case age > backlogProbeEvery:
		b.probing, b.probedAt = true, now
		go b.measure(now)
	}
	if wait <= backlogHigh {
		b.highSince = time.Time{}
	} else if b.highSince.IsZero() {
		b.highSince = now
	}
	standing := wait > backlogHigh && now.Sub(b.highSince) > backlogPatience
	if !standing && (wait <= backlogLow || now.After(b.shedUntil)) {
		return false
	}
	b.shedUntil = now.Add(backlogPatience)
	return true
}

func (b *backlog) measure(began time.Time) {
	b.probe()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.probing, b.wait = false, time.Since(began)
}
