package rawtcp

// This file does for a swept socket what the runtime does for its own: waits, deadlines and closing.

import (
	"cmp"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// unusual are the events after which a short read may not have emptied a socket: an end, an error or urgent data.
const unusual = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR | unix.EPOLLPRI

// swept is a socket that the sweeper watches.
type swept struct {
	net.Conn // is closed, and kept for its addresses
	sweeper  *sweeper
	fd       int32
	// using is held for reading during a system call, so that the descriptor is not closed and reused under it.
	using  sync.RWMutex
	closed atomic.Bool
	// arrived is set if there may be something to read. Once doubtful is set, there always may be.
	arrived, doubtful atomic.Bool
	reads, writes     side
	counted           uint64 // belongs to the sweeper's pace
}

// Sweep takes over a connection that a busy server has accepted, and closes it if that fails.
// While the process has many that are active, each may learn of an arrival a millisecond late.
func Sweep(tcp *net.TCPConn) (*Conn, error) {
	defer tcp.Close() // Only that takes it out of the runtime's poller.
	sweeper, err := startSweeper()
	if err != nil {
		return nil, err
	}
	s := &swept{Conn: tcp, sweeper: sweeper}
	s.arrived.Store(true)
	s.reads.news, s.writes.news = make(chan struct{}, 1), make(chan struct{}, 1)
	if s.fd, err = duplicate(tcp); err != nil {
		return nil, err
	}
	if err := sweeper.add(s); err != nil {
		_ = s.Close() // The first error is the one to tell.
		return nil, err
	}
	c := &Conn{Conn: s, closeWrite: s.closeWrite}
	c.socket.use(sweptRaw{s}, s.reads.arm, s.writes.arm)
	c.socket.readOnlyNews(s)
	return c, nil
}

func duplicate(tcp *net.TCPConn) (int32, error) {
	raw, _ := tcp.SyscallConn() // It fails only for a nil connection.
	var copied int
	var failure error
	err := raw.Control(func(fd uintptr) { copied, failure = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return int32(copied), cmp.Or(err, os.NewSyscallError("fcntl", failure))
}

// readOnlyNews spares a swept socket the read that finds nothing. A read that does not fill
// its buffer has emptied the socket, and the sweeper will tell of whatever comes after it.
func (s *socket) readOnlyNews(from *swept) {
	read := s.read.try
	s.read.try = func(fd uintptr) bool {
		if !from.arrived.Swap(false) && !from.doubtful.Load() {
			return false
		}
		done := read(fd)
		if s.read.moved == len(s.read.bytes) {
			from.arrived.Store(true)
		}
		return done
	}
}

// notice takes the sweeper's events.
func (s *swept) notice(events uint32) {
	if events&unusual != 0 {
		s.doubtful.Store(true)
	}
	if events&(unix.EPOLLOUT|unusual) != 0 {
		s.writes.wake()
	}
	if events&(unix.EPOLLIN|unusual) != 0 {
		s.arrived.Store(true)
		s.reads.wake()
	}
}

func (s *swept) Close() error {
	if s.closed.Swap(true) {
		return net.ErrClosed
	}
	s.sweeper.remove(s)
	defer s.reads.end()
	defer s.writes.end()
	s.using.Lock()
	defer s.using.Unlock()
	return os.NewSyscallError("close", unix.Close(int(s.fd)))
}

func (s *swept) closeWrite() error {
	var failure error
	err := s.Control(func(fd uintptr) { failure = unix.Shutdown(int(fd), unix.SHUT_WR) })
	return cmp.Or(err, os.NewSyscallError("shutdown", failure))
}

// once calls try with the descriptor, unless that is closed. try may call Control, so this must not wait for Close.
func (s *swept) once(try func(fd uintptr) bool) (done bool, err error) {
	if !s.using.TryRLock() {
		return true, net.ErrClosed
	}
	defer s.using.RUnlock()
	if s.closed.Load() {
		return true, net.ErrClosed
	}
	return try(uintptr(s.fd)), nil
}

func (s *swept) until(d *side, try func(fd uintptr) bool) error {
	for ; !d.expired.Load() || s.closed.Load(); <-d.news {
		if done, err := s.once(try); done {
			return err
		}
	}
	return os.ErrDeadlineExceeded
}

// sweptRaw is the syscall.RawConn of a swept socket.
type sweptRaw struct{ *swept }

func (s sweptRaw) Read(try func(fd uintptr) bool) error  { return s.until(&s.reads, try) }
func (s sweptRaw) Write(try func(fd uintptr) bool) error { return s.until(&s.writes, try) }

func (s *swept) Control(use func(fd uintptr)) error {
	_, err := s.once(func(fd uintptr) bool { use(fd); return true })
	return err
}

// side is one direction of a swept socket, for which one goroutine at a time may wait.
type side struct {
	// news holds an item if anything has happened since the last wait.
	news    chan struct{}
	expired atomic.Bool

	mu    sync.Mutex
	timer *time.Timer
	ended bool
}

func (d *side) wake() {
	select {
	case d.news <- struct{}{}:
	default:
	}
}

// arm sets the deadline. An earlier timer may still fire, which type patient allows for.
func (d *side) arm(t time.Time) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ended {
		return net.ErrClosed
	}
	left := time.Until(t)
	d.expired.Store(!t.IsZero() && left <= 0)
	switch {
	case t.IsZero():
	case d.timer == nil:
		d.timer = time.AfterFunc(left, d.expire)
	default:
		d.timer.Reset(left)
	}
	return nil
}

func (d *side) expire() {
	d.expired.Store(true)
	d.wake()
}

func (d *side) end() {
	d.mu.Lock()
	if d.ended = true; d.timer != nil {
		d.timer.Stop()
	}
	d.mu.Unlock()
	d.wake()
}
