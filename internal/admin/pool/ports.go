package pool

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
)

const (
	// Picked ports lie below those that systems give to outgoing connections,
	// which could take a port while its node is down. They lie above 10080,
	// from which browsers refuse to load the console.
	lowestPicked, highestPicked = 10096, 32767
	// blockPorts is how many ports one claim covers.
	blockPorts = 16
)

// claims keeps the sockets of claim open until the process ends.
var claims sync.Map

// FreeRange checks that count ports from first are free on loopback. For a first
// of zero it picks such a range, which no other process will pick while this one lives.
func FreeRange(first, count int) (_ int, err error) {
	if first < 0 || first+count > 65536 {
		return 0, fmt.Errorf("the pool needs %d ports, so --port must be from 1 to %d", count, 65536-count)
	}
	if first != 0 {
		return first, checkRange(first, count)
	}
	for range 50 {
		first = lowestPicked + blockPorts*rand.IntN((highestPicked-lowestPicked-count)/blockPorts)
		if err = claim(first, count); err != nil {
			continue
		}
		if err = checkRange(first, count); err == nil {
			return first, nil
		}
	}
	return 0, err
}

// claim binds the UDP port at the start of each block. Nodes use only TCP, so
// the claim holds before they start and while they are down.
func claim(first, count int) error {
	for port := first; port < first+count; port += blockPorts {
		socket, err := net.ListenPacket("udp", hostPort(loopback, port))
		if err != nil {
			return err
		}
		claims.Store(port, socket)
	}
	return nil
}

func checkRange(first, count int) error {
	addrs := make([]string, count)
	for i := range addrs {
		addrs[i] = hostPort(loopback, first+i)
	}
	return checkFree(addrs...)
}

func checkFree(addrs ...string) error {
	for _, addr := range addrs {
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			return fmt.Errorf("%w: stop the program that uses this port, or give a new pool other ports with --port", err)
		}
		if err := giveUp(listener.(*net.TCPListener)); err != nil {
			return err
		}
	}
	return nil
}

// giveUp frees a listener's port at once. A child that another goroutine has just forked has a copy
// of the socket until it starts its program, so after a plain Close the port would still be in use.
// A shutdown stops every copy from listening.
func giveUp(listener *net.TCPListener) error {
	defer listener.Close()
	socket, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	return socket.Control(func(fd uintptr) {
		_ = syscall.Shutdown(int(fd), syscall.SHUT_RDWR) // macOS refuses this for a listener.
	})
}
