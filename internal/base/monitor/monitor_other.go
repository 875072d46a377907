//go:build !linux

package monitor

// Calm does nothing on this system.
func Calm() bool { return false }
