package sim

import (
	"context"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// pollPause is the most that polling adds to a delivery.
const pollPause = 2 * time.Millisecond

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// poller looks at many sockets now and then. Under Go's own, each event that arrives
// wakes a thread, and a crowd's would take more of the machine than the nodes do to send them.
type poller struct {
	mu    sync.Mutex
	epoll int
	conns map[int32]*polledConn // while there are any, run is running
}

var crowdPoller poller

// polled makes connections whose reads are woken by the poller.
func polled(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		dialled, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		defer dialled.Close()
		raw, err := dialled.(*net.TCPConn).SyscallConn()
		if err != nil {
			return nil, err
		}
		c := &polledConn{Conn: dialled, ready: make(chan struct{}, 1)}
		_ = raw.Control(func(fd uintptr) { c.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }) // It is open.
		if err != nil {
			return nil, err
		} else if err := crowdPoller.add(c); err != nil {
			_ = unix.Close(c.fd)
			return nil, err
		}
		return c, nil
	}
}

func (p *poller) add(c *polledConn) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns == nil {
		if p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return err
		}
		p.conns = map[int32]*polledConn{}
		go p.run()
	}
	err = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, c.fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(c.fd)})
	if err == nil {
		p.conns[int32(c.fd)] = c
	}
	return err
}

func (p *poller) run() {
	for events := make([]unix.EpollEvent, 4096); p.poll(events); {
		time.Sleep(pollPause)
	}
}

func (p *poller) poll(events []unix.EpollEvent) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.conns) == 0 {
		_, p.conns = unix.Close(p.epoll), nil
		return false
	}
	n, _ := unix.EpollWait(p.epoll, events, 0)
	for _, e := range events[:max(0, n)] {
		if c := p.conns[e.Fd]; c != nil {
			c.wake()
		}
	}
	return true
}

// polledConn has no deadlines.
type polledConn struct {
	net.Conn // closed; for its addresses
	ready    chan struct{}
	mu       sync.Mutex
	fd       int // -1 once closed
}

func (c *polledConn) wake() {
	select {
	case c.ready <- struct{}{}:
	default:
	}
}

func (c *polledConn) try(call func(int, []byte) (int, error), p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fd < 0 {
		return 0, net.ErrClosed
	}
	n, err := call(c.fd, p)
	return max(0, n), err
}

func (c *polledConn) Read(p []byte) (int, error) {
	for ; ; <-c.ready {
		if n, err := c.try(unix.Read, p); err == nil && n == 0 {
			return 0, io.EOF
		} else if err != unix.EAGAIN {
			return n, os.NewSyscallError("read", err)
		}
	}
}

func (c *polledConn) Write(p []byte) (sent int, err error) {
	for n := 0; sent < len(p) && err == nil; sent += n {
		if n, err = c.try(unix.Write, p[sent:]); err == unix.EAGAIN {
			err = nil
			time.Sleep(pollPause)
		}
	}
	return sent, err
}

func (c *polledConn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fd < 0 {
		return nil
	}
	crowdPoller.mu.Lock()
	delete(crowdPoller.conns, int32(c.fd))
	crowdPoller.mu.Unlock()
	err := unix.Close(c.fd)
	c.fd = -1
	c.wake()
	return err
}
