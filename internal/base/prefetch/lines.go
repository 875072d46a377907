//go:build amd64 || arm64

package prefetch

// lines asks for the cache line at from, and for those that follow it and start before to.
func lines(from, to uintptr)
