package rawtcp

// This file watches the sockets that have left the runtime's poller.
//
// The runtime wakes a thread for each arrival, which costs as much as a small query. So while many
// sockets are active, one goroutine looks at all of them once a millisecond, and nothing wakes
// in between. While few are, the kernel wakes that goroutine at once, as it would the runtime.
// See journal/swept-reads.md.

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sweeper has two pollers. The sockets are in the first. The second, the bell, holds only the
// first, and is all that the runtime knows of. So one system call silences every socket.
type sweeper struct {
	poller int
	bell   syscall.RawConn

	mu      sync.Mutex
	sockets map[int32]*swept // by descriptor

	// Only the sweep uses these.
	events [256]unix.EpollEvent
	found  int
	pace   pace
	paced  bool // the bell is silent
	last   time.Time
}

// theSweeper is the process's. It lasts as long as the process, like the runtime's poller.
var theSweeper struct {
	sync.Mutex
	*sweeper
}

// startSweeper returns the process's sweeper. A failure, for lack of files, is not remembered.
func startSweeper() (_ *sweeper, err error) {
	theSweeper.Lock()
	defer theSweeper.Unlock()
	if theSweeper.sweeper == nil {
		if theSweeper.sweeper, err = newSweeper(); err != nil {
			return nil, err
		}
		go theSweeper.run()
	}
	return theSweeper.sweeper, nil
}

func newSweeper() (*sweeper, error) {
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	bell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_create1", err), unix.Close(poller))
	}
	err = errors.Join(unix.SetNonblock(bell, true), unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, poller, &unix.EpollEvent{Events: unix.EPOLLIN}))
	file := os.NewFile(uintptr(bell), "bell")
	if err = errors.Join(err, file.SetDeadline(time.Time{})); err != nil { // That fails unless the runtime watches the file.
		return nil, errors.Join(err, file.Close(), unix.Close(poller))
	}
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	return &sweeper{poller: poller, bell: raw, sockets: map[int32]*swept{}}, nil
}

func (w *sweeper) add(s *swept) error {
	w.mu.Lock()
	w.sockets[s.fd] = s
	w.mu.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unusual | unix.EPOLLET, Fd: s.fd}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(w.poller, unix.EPOLL_CTL_ADD, int(s.fd), &event))
}

// remove must come before the descriptor is closed. An event that was found before may
// go to the descriptor's next socket, which then makes one needless system call.
func (w *sweeper) remove(s *swept) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.sockets, s.fd)
}

func (w *sweeper) run() {
	for {
		w.await()
		w.tell()
	}
}

// await returns once it is time to sweep, with whatever events there are.
func (w *sweeper) await() {
	if paced := w.pace.busy; paced != w.paced {
		w.silence(paced)
	}
	if w.paced {
		if w.found < len(w.events) {
			time.Sleep(sweepInterval - time.Since(w.last))
		}
		w.poll(0)
	} else {
		_ = w.bell.Read(w.poll) // The bell has no deadline, and is never closed.
	}
	w.last = time.Now()
}

func (w *sweeper) silence(silent bool) {
	event := unix.EpollEvent{Events: unix.EPOLLIN}
	if silent {
		event.Events = 0
	}
	_ = w.bell.Control(func(bell uintptr) {
		if unix.EpollCtl(int(bell), unix.EPOLL_CTL_MOD, w.poller, &event) == nil { // If not, the next sweep tries again.
			w.paced = silent
		}
	})
}

// poll never waits, so it cannot be interrupted, and need not tell the scheduler.
func (w *sweeper) poll(uintptr) (found bool) {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(w.poller), uintptr(unsafe.Pointer(&w.events)), uintptr(len(w.events)), 0, 0, 0)
	if w.found = int(n); errno != 0 {
		w.found = 0
	}
	return w.found > 0
}

// tell passes the events on to their sockets.
func (w *sweeper) tell() {
	w.pace.advance(w.last)
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, event := range w.events[:w.found] {
		if s := w.sockets[event.Fd]; s != nil {
			w.pace.count(&s.counted)
			s.notice(event.Events)
		}
	}
}
