package api

import (
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hungUp asks the kernel whether the client has closed the connection.
// net/http learns that on another goroutine, which may not have run yet.
func hungUp(conn net.Conn) (closed bool) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	err = raw.Control(func(fd uintptr) {
		event, noWait := unix.PollFd{Fd: int32(fd), Events: unix.POLLRDHUP}, unix.Timespec{}
		for { // A raw call, for the reason that rawtcp gives.
			_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&event)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
			if errno != unix.EINTR {
				closed = event.Revents != 0
				return
			}
		}
	})
	return closed || err != nil
}
