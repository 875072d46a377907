package node

import (
	"time"

	"github.com/airpact/airpact/internal/base/sysclock"
	"github.com/airpact/airpact/internal/rules/index"
)

// clockIsSynced is false for a clock that a fault run may skew, since the kernel cannot vouch for that.
func (n *node) clockIsSynced() bool {
	return n.options.ClockOffsetFile == "" && sysclock.SyncedWithin(time.Duration(index.ClockLead)*time.Microsecond)
}
