//go:build !linux

package sysclock

import "time"

// SyncedWithin is always false, since only Linux is asked.
func SyncedWithin(time.Duration) bool { return false }

func suspended() (least, most time.Duration) { return 0, 0 }
