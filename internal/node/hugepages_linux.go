package node

// This file puts a large heap on huge pages.
//
// Searches, changes and the collector all read the index at random. With small pages,
// nearly every such read also misses the processor's table of pages, and in a virtual
// machine that costs more than the read. Many systems give huge pages only to a program
// that asks, and Go does not ask.

import (
	"sync"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// collapsing is held by useHugePages, whose first call may outlast several collections.
var collapsing sync.Mutex

// useHugePages moves the first bytes of the heap onto huge pages, and passes over those that
// are on them. Go fills the heap from its start, so the memory that this adds was about to be used.
// A kernel that refuses leaves the pages as they were.
func useHugePages(bytes uint64) {
	if !collapsing.TryLock() {
		return
	}
	defer collapsing.Unlock()
	self, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := self.ProcMaps()
	for _, m := range mappings {
		if inHeap := uintptr(unsafe.Pointer(m)); m.StartAddr <= inHeap && inHeap < m.EndAddr {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.StartAddr, min(m.EndAddr-m.StartAddr, uintptr(bytes)), unix.MADV_COLLAPSE)
		}
	}
}
