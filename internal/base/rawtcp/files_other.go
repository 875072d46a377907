//go:build !linux

package rawtcp

// ReserveFiles is needed only on Linux.
func ReserveFiles() {}
