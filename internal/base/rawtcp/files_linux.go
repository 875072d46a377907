package rawtcp

import "golang.org/x/sys/unix"

// reservedFiles take half a megabyte of the kernel's memory.
const reservedFiles = 1 << 16

// ReserveFiles grows the process's table of open files ahead of need. Linux doubles
// it on demand, and each time holds up every new socket for tens of milliseconds.
// After a failure it merely goes on doing so.
func ReserveFiles() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if last, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, reservedFiles))-1); err == nil {
		_ = unix.Close(last)
	}
}
