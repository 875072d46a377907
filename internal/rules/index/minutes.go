package index

import "time"

// Timekeeper is an Observer that is also told when pool time enters another minute.
type Timekeeper interface {
	Observer
	// NewMinute follows the changes of the command that moved pool time. Every node is told at the same place in the log.
	NewMinute(before, now int64)
}

func (x *Index) tellMinute(before, now int64) {
	const minute = int64(time.Minute / time.Microsecond)
	if before/minute == now/minute && before <= now {
		return
	}
	for _, o := range x.observers {
		if keeper, ok := (*o).(Timekeeper); ok {
			keeper.NewMinute(before, now)
		}
	}
}
