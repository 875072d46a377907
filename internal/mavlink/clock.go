package mavlink

import "time"

const (
	// maxAge and maxLead bound how far a date may be behind or ahead of this machine's clock.
	maxAge  = 10 * time.Second
	maxLead = 3 * time.Second
	// clockStep is the least change of the autopilot's clock that is followed. Following
	// its jitter would give a repeated position a later date than its first copy.
	clockStep = 100 * time.Millisecond
)

// clock dates what an autopilot stamps with its time since boot.
//
// A radio that buffers for 8 s delivers a position that is 160 m behind the drone, so
// arrival dates nothing. SYSTEM_TIME says when the autopilot booted, by its receiver's UTC.
// A stamp from another boot gets a date that is wrong by the earlier boot's whole life, and so is not timely.
type clock struct {
	booted time.Time // Zero until a timely SYSTEM_TIME has come.
	latest time.Time // The date of the latest SYSTEM_TIME that was taken.
}

func (c *clock) set(date time.Time, sinceBoot time.Duration, now time.Time) {
	if !timely(date, now) || !date.After(c.latest) {
		return
	}
	c.latest = date
	if booted := date.Add(-sinceBoot); booted.Sub(c.booted).Abs() > clockStep {
		c.booted = booted
	}
}

func (c *clock) date(sinceBoot time.Duration) time.Time { return c.booted.Add(sinceBoot).UTC() }

// dateEither reads microseconds since 1970, as PX4 stamps a fix, or since boot, as ArduPilot does.
func (c *clock) dateEither(us uint64) time.Time {
	const year2001 = 1e15
	if us > year2001 {
		return time.UnixMicro(int64(us))
	}
	return c.date(time.Duration(us) * time.Microsecond)
}

func timely(date, now time.Time) bool {
	return date.After(now.Add(-maxAge)) && date.Before(now.Add(maxLead))
}

func milliseconds(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }
