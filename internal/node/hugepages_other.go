//go:build !linux

package node

func useHugePages(uint64) {}
