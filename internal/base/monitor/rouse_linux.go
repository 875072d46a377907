package monitor

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// rouseInterval is about how often a processor that marks looks for a reason to stop.
const rouseInterval = 200 * time.Microsecond

// Rousing calls collect, and meanwhile keeps idle processors ready for other work.
//
// During a garbage collection, the runtime has every idle processor mark. Such a processor no longer counts as idle,
// and it looks neither at other processors' queues nor at timers. So a goroutine that wakes stands behind its waker
// for up to 20 ms, and a busy program runs on one or two processors. The marker does stop for a file that has become
// readable, and then looks for work everywhere. So this keeps one becoming readable: journal/idle-markers.md.
func Rousing(collect func()) {
	if fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC); err == nil {
		every := unix.NsecToTimespec(int64(rouseInterval))
		_ = unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Interval: every, Value: every}, nil) // If it fails, the file is never readable.
		ticks := os.NewFile(uintptr(fd), "ticks")
		defer ticks.Close()
		go drain(ticks)
	}
	collect()
}

// drain reads a file until it is closed.
func drain(ticks *os.File) {
	var count [8]byte
	for err := error(nil); err == nil; {
		_, err = ticks.Read(count[:])
	}
}
