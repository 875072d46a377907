package sysclock

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// SyncedWithin reports whether a time daemon has told the kernel that the clock is at most so far out.
// The kernel's bound is 16 s after a boot or a step by hand, and grows while no daemon renews it.
func SyncedWithin(limit time.Duration) bool {
	var state unix.Timex // With no modes set, the call only reads.
	_, err := unix.Adjtimex(&state)
	return err == nil && time.Duration(state.Maxerror)*time.Microsecond <= limit
}

func suspended() (least, most time.Duration) {
	var before, withSleep, after unix.Timespec
	if errors.Join(
		unix.ClockGettime(unix.CLOCK_MONOTONIC, &before),
		unix.ClockGettime(unix.CLOCK_BOOTTIME, &withSleep),
		unix.ClockGettime(unix.CLOCK_MONOTONIC, &after),
	) != nil {
		return 0, 0
	}
	return time.Duration(withSleep.Nano() - after.Nano()), time.Duration(withSleep.Nano() - before.Nano())
}
