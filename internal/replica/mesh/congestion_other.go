//go:build !linux

package mesh

import "syscall"

// keepPaced does nothing, since only Linux lets a connection choose BBR.
func keepPaced(syscall.Conn) error { return nil }
