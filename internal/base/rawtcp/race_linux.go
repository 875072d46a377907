//go:build race

package rawtcp

import (
	"runtime"
	"unsafe"
)

// The race detector cannot see what the kernel does to a buffer, so these tell it, as package syscall does.

func filled(p []byte) { runtime.RaceWriteRange(unsafe.Pointer(unsafe.SliceData(p)), len(p)) }
func sent(p []byte)   { runtime.RaceReadRange(unsafe.Pointer(unsafe.SliceData(p)), len(p)) }
