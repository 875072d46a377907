package mesh

import (
	"net"
	"syscall"
)

// socket lies under TLS on a dialled connection. While it is eager, a write
// never waits: what the kernel will not take yet is kept for drain.
type socket struct {
	net.Conn
	raw     syscall.RawConn
	eager   bool
	unsent  []byte
	offered []byte
	taken   int
	try     func(fd uintptr) bool
}

func newSocket(c net.Conn) (*socket, error) {
	raw, err := c.(*net.TCPConn).SyscallConn()
	s := &socket{Conn: c, raw: raw}
	s.try = func(fd uintptr) bool {
		s.taken, _ = syscall.Write(int(fd), s.offered)
		return true
	}
	return s, err
}

func (s *socket) Write(p []byte) (int, error) {
	if !s.eager {
		return s.Conn.Write(p)
	}
	s.offered, s.taken = p, 0
	if len(s.unsent) == 0 {
		_ = s.raw.Write(s.try) // drain meets any error again
	}
	s.unsent = append(s.unsent, p[max(0, s.taken):]...)
	return len(p), nil
}

func (s *socket) drain() (err error) {
	if len(s.unsent) > 0 {
		_, err = s.Conn.Write(s.unsent)
		s.unsent = s.unsent[:0]
	}
	return err
}
