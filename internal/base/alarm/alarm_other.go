//go:build !linux

package alarm

import "time"

// Alarm calls a function when it rings.
type Alarm struct{ timer *time.Timer }

// New returns an alarm that is not set.
func New(ring func()) (*Alarm, error) {
	timer := time.AfterFunc(time.Hour, ring)
	timer.Stop()
	return &Alarm{timer}, nil
}

// Set has the alarm ring after a wait, and not at any time that was set before.
func (a *Alarm) Set(wait time.Duration) { a.timer.Reset(wait) }

// Stop ends the alarm.
func (a *Alarm) Stop() { a.timer.Stop() }
