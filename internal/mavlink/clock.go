package mavlink

import "time"

const (
	// maxAge and maxLead bound how far a date may be behind or ahead of this machine's clock.
	maxAge  = 10 * time.Second
	maxLead = 3 * time.Second
	// clockStep is the least change of the autopilot's clock that is followed. Following
	// its jitter would give a repeated position a later date than its first copy.
	clockStep = 100 * time.Millisecond
	// maxDrift bounds how wrong a sound autopilot's clock is. PX4 sets its clock only once that is 5 s from its receiver's.
	maxDrift = 6 * time.Second
	// A position closely follows a fix if it comes within closeTime and closeFrames of it. The fix is then at most fixLag older.
	closeTime, closeFrames, fixLag = time.Second, 64, 2 * time.Second
)

// clock dates what an autopilot stamps with its time since boot.
//
// A radio that buffers for 8 s delivers a position that is 160 m behind the drone, so
// arrival dates nothing. SYSTEM_TIME says when the autopilot booted, by its own clock.
// A stamp from another boot gets a date that is wrong by the earlier boot's whole life, and so is not timely.
type clock struct {
	booted time.Time // Zero until a timely SYSTEM_TIME has come.
	latest time.Time // The date of the latest SYSTEM_TIME that was taken.
	// origin is when that arrived, less its time since boot.
	origin time.Time
	// drift is how far the autopilot's clock is behind its receiver's. It is zero unless fixes are stamped in UTC.
	drift time.Duration
	// newest is the latest stamp of a position since this boot.
	newest time.Duration
	mark   mark
}

// mark is a fix that was stamped in UTC.
type mark struct {
	date, arrived time.Time
	sequence      byte
}

func (c *clock) set(date, booted, now time.Time) {
	if !date.After(c.latest) {
		return
	}
	c.latest = date
	switch step := booted.Sub(c.booted).Abs(); {
	case step > fixLag: // It has rebooted, or set its clock.
		*c = clock{booted: booted, latest: date}
	case step > clockStep && c.drift != 0: // The receiver still dates the positions.
		c.booted, c.drift = booted, c.drift-booted.Sub(c.booted)
	case step > clockStep:
		c.booted = booted
	}
	c.origin = now.Add(-date.Sub(booted))
}

// keepsPace reports whether a time since boot is what this clock's autopilot would be sending now.
func (c *clock) keepsPace(sinceBoot time.Duration, now time.Time) bool {
	return (now.Sub(c.origin) - sinceBoot).Abs() <= clockStep
}

// correct learns the drift from a position that closely follows a fix in UTC.
//
// A PX4 whose clock is 4 s slow dates each position 4 s before the fix that was sent with it. But a position
// is no older than a fix that was sent before it, nor much newer. If its date says otherwise, it takes the fix's.
func (c *clock) correct(sinceBoot time.Duration, sequence byte, now time.Time) {
	drift := c.mark.date.Sub(c.booted.Add(sinceBoot))
	if drift.Abs() > maxDrift || sinceBoot <= c.newest {
		return
	}
	c.newest = sinceBoot
	if now.Sub(c.mark.arrived) > closeTime || sequence-c.mark.sequence > closeFrames {
		return
	}
	if drift > c.drift+clockStep || drift < c.drift-fixLag {
		c.drift = drift
	}
	c.mark.arrived = time.Time{} // Later positions follow it less closely.
}

func (c *clock) date(sinceBoot time.Duration) time.Time {
	return c.booted.Add(sinceBoot + c.drift).UTC()
}

// dateEither reads microseconds since 1970, as PX4 stamps a fix, or since boot, as ArduPilot does.
func (c *clock) dateEither(us uint64) (_ time.Time, inUTC bool) {
	const year2001 = 1e15
	if us > year2001 {
		return time.UnixMicro(int64(us)), true
	}
	return c.date(time.Duration(us) * time.Microsecond), false
}

func timely(date, now time.Time) bool {
	return date.After(now.Add(-maxAge)) && date.Before(now.Add(maxLead))
}

func milliseconds(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }
