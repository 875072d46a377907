package api

import (
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hungUp asks the kernel whether the client has closed the connection.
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
		for { // This never blocks, so it bypasses the scheduler, as package rawtcp does.
			_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&event)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
			if errno != unix.EINTR {
				closed = event.Revents != 0
				return
			}
		}
	})
	return closed || err != nil
}

// silentFor asks the kernel how long ago the client's last bytes came. They wait
// there, unread, for as long as this process is paused or behind.
func silentFor(conn net.Conn) (silence time.Duration) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // A closed connection is hungUp's to find.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				silence = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
	}
	return silence
}
