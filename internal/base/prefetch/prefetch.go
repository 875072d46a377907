// Package prefetch asks the processor for memory that is about to be read, and does not wait for it.
//
// A search of a large index waits for memory far longer than it computes. A plain read holds up all that follows it,
// so few of those overlap. A request changes nothing that a program can see, and any address will do.
package prefetch

import "unsafe"

// LineBytes is the length of a cache line.
const LineBytes = 64

// Of asks for a value. p may be nil, and another goroutine may be writing to it.
func Of[T any](p *T) { At(uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// Part asks for so many bytes at an offset in a value. Use it for a field: Of(&p.field) first reads
// the value, to see that p is not nil, and so waits for the very memory that it was to ask for.
func Part[T any](p *T, offset, bytes uintptr) { At(uintptr(unsafe.Pointer(p))+offset, bytes) }

// Text asks for the start of a string.
func Text(s string) { At(uintptr(unsafe.Pointer(unsafe.StringData(s))), 1) }

// All asks for the elements of a slice, which should be short.
func All[T any](s []T) {
	At(uintptr(unsafe.Pointer(unsafe.SliceData(s))), uintptr(len(s))*unsafe.Sizeof(s[0]))
}

// At asks for so many bytes from an address.
func At(address, bytes uintptr) { lines(address&^(LineBytes-1), address+bytes) }
