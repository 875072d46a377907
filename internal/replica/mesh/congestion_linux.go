package mesh

// This file chooses how TCP paces a connection with a peer.
//
// CUBIC, the usual default, takes each lost packet for a full link. At 0.5% loss and a round trip
// of 30 ms it carries less than a leader sends at a city's peak, and needs lanes (lanes.go). BBR goes by
// the rate at which bytes arrive. But every 10 s it holds a connection to four packets for 200 ms,
// to time the empty link, and a steady flow of entries waits that long. A connection that has just
// taken up BBR does not do so yet, and keeps its window. So each takes it up anew every few seconds.

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const renewEvery = 4 * time.Second

// keepPaced keeps a connection on BBR until it is closed, or fails if the kernel does not offer that.
func keepPaced(c syscall.Conn) error {
	if err := useCongestionControl(c, "bbr"); err != nil {
		return err
	}
	time.AfterFunc(renewEvery, func() {
		if useCongestionControl(c, "reno") == nil { // Every kernel has it.
			_ = keepPaced(c) // It fails only once the connection is closed.
		}
	})
	return nil
}

func useCongestionControl(c syscall.Conn, name string) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) }); closed != nil {
		return closed
	}
	return err
}
