package api

import (
	"crypto/tls"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// hungUp asks the kernel whether the client has closed the connection.
// net/http learns that on another goroutine, which may not have run yet.
func hungUp(conn net.Conn) (closed bool) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	err = raw.Control(func(fd uintptr) {
		events := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		for {
			if ready, err := unix.Poll(events, 0); err != unix.EINTR {
				closed = ready > 0
				return
			}
		}
	})
	return closed || err != nil
}
