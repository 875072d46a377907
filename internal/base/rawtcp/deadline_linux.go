package rawtcp

// This file spares a busy connection its timers.
//
// An HTTP server moves a connection's deadlines four times for each request, and hardly any is
// ever reached. Moving a timer takes locks, and may wake a thread. So a timer is only ever
// brought forward. When it fires before the deadline that is now wanted, it is set again.

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
)

// deadline is that of one direction of a connection.
type deadline struct {
	arm func(time.Time) error

	mu sync.Mutex
	// armed is what the runtime was last told, and is never after wanted. The zero time is the latest.
	wanted, armed time.Time
}

func (d *deadline) set(t time.Time) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.wanted = t
	if t.IsZero() || !d.armed.IsZero() && d.armed.Before(t) {
		return nil
	}
	d.armed = t
	return d.arm(t)
}

// wasEarly reports whether an error came of a timer that fired before the deadline, and if so sets the timer again.
func (d *deadline) wasEarly(err error) bool {
	if err == nil || !errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.wanted.IsZero() && time.Until(d.wanted) <= 0 {
		return false
	}
	d.armed = d.wanted
	return d.arm(d.wanted) == nil
}

// patient is a syscall.RawConn that carries on after a timer that was early.
type patient struct {
	syscall.RawConn
	reads, writes deadline
}

func (p *patient) Read(try func(fd uintptr) bool) error {
	for {
		if err := p.RawConn.Read(try); !p.reads.wasEarly(err) {
			return err
		}
	}
}

func (p *patient) Write(try func(fd uintptr) bool) error {
	for {
		if err := p.RawConn.Write(try); !p.writes.wasEarly(err) {
			return err
		}
	}
}

func (s *socket) SetReadDeadline(t time.Time) error     { return s.raw.reads.set(t) }
func (s *socket) SetWriteDeadline(t time.Time) error    { return s.raw.writes.set(t) }
func (s *socket) SyscallConn() (syscall.RawConn, error) { return &s.raw, nil }
