//go:build !linux

package api

import (
	"net"
	"syscall"
	"time"
)

// hungUp reports a connection that has nothing left to read but its end.
func hungUp(conn net.Conn) (closed bool) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			var next [1]byte
			n, _, err := syscall.Recvfrom(int(fd), next[:], syscall.MSG_PEEK)
			closed = err == syscall.ECONNRESET || err == nil && n == 0
		})
	}
	return closed || err != nil
}

// silentFor cannot tell here, so a request counts as arriving when it is read.
func silentFor(net.Conn) time.Duration { return 0 }
