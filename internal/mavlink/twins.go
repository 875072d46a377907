package mavlink

// A spare that is switched on with the flight's drone, and stands near it, has nearly its boot time and its place. Nothing then
// says which of the two a message is from. This file notices such twins, and neither is believed until only one can be meant.
//
// One drone's fix and clock can go to and fro as well. So no place or date shows twins unless two voices are heard.

import (
	"time"

	"github.com/airpact/airpact/client"
)

const (
	// clockJitter is how far apart one clock may put its autopilot's boot.
	clockJitter = 300 * time.Millisecond
	// Two positions of one drone are at most slackM apart, beyond what it covers at slackMS over the speed that it states.
	slackM, slackMS = 10, 10
	// Twins' positions are unexplained at least every stepGap. That must go on for stepsLast, which is under correctedAfter.
	stepGap, stepsLast = 1200 * time.Millisecond, 2500 * time.Millisecond
)

// twins is the evidence of two drones that cannot be told apart.
type twins struct {
	// confused begins when twins show themselves. It outlasts the evidence, since the one that falls silent may be the one in the air.
	confused bool
	shownAt  time.Time
	// heardAt is when twins last showed themselves, even if their places told them apart.
	heardAt time.Time
	// armed is whether either has been armed during the confusion.
	armed bool
	// apartAt is when two positions were last so far apart that their places tell the drones apart.
	apartAt time.Time
	// left is the earlier of those two places, and backAt is when a second voice last led back to such a place.
	left   client.LngLat
	backAt time.Time
	// turns has the last three times at which heartbeats changed between armed and disarmed, the earliest first. One short hop gives two.
	turns  [3]time.Time
	second secondClock
	frames series
	steps  steps
	// jitter is the most that dates have moved the boot, while the time since boot kept pace.
	jitter time.Duration
}

// secondClock is a run of SYSTEM_TIME that puts the boot a few seconds from where the drone's clock does.
type secondClock struct {
	booted, date time.Time
	// firstDate is the latest date of the drone's clock, and aloneSince is since when that has not moved.
	firstDate, aloneSince time.Time
}

// twoVoices reports whether frames have lately come from two autopilots. A router may number
// both drones' frames afresh, but an armed drone and a parked one still contradict each other.
func (t *twins) twoVoices(now time.Time) bool {
	return now.Sub(t.frames.brokeAt) <= patience || t.armedByTurns(now)
}

func (t *twins) armedByTurns(now time.Time) bool { return now.Sub(t.turns[0]) <= patience }

func (t *twins) show(now time.Time) {
	t.heardAt = now
	if t.confused || now.Sub(t.apartAt) > maxGap { // Twins that part do not say which was which.
		t.confused, t.shownAt = true, now
	}
}

// settle ends the confusion if one drone is left, and either it flies or neither has been armed.
func (t *twins) settle(mayHaveFlown, fliesAlone bool, now time.Time) {
	t.armed = t.confused && (t.armed || mayHaveFlown)
	if now.Sub(t.shownAt) > patience && (fliesAlone || !t.armed) {
		t.confused, t.armed = false, false
	}
}

// clockWasSet reports whether a boot time a few seconds from c's is the same autopilot's.
// A PX4 that sets its clock gives one such step. Twins' clocks both go on, by turns.
// So do one clock's dates if they jitter, but twins also differ in their frames' numbers and their time since boot.
func (t *twins) clockWasSet(c *clock, date, booted, now time.Time) bool {
	apart := booted.Sub(c.booted).Abs()
	if c.keepsPace(date.Sub(booted), now) && apart < fixLag {
		t.jitter = max(t.jitter, apart)
	}
	switch s := &t.second; {
	case booted.Sub(s.booted).Abs() > clockJitter, date.Sub(s.date) > maxAge:
		*s = secondClock{booted: booted, firstDate: c.latest, aloneSince: now}
	case !date.After(s.date): // A repeat.
		return false
	case c.latest.After(s.firstDate):
		if t.twoVoices(now) && apart > t.jitter+clockJitter {
			t.show(now)
		}
		s.firstDate, s.aloneSince = c.latest, now
	}
	t.second.date = date
	return now.Sub(t.second.aloneSince) >= correctedAfter
}

// compare looks at two positions that came one after the other. Twins that booted at the very same moment show only here.
// One drone's fix can jump too, so two voices must also be heard. On the pad, where a fix settles, only heartbeats count as voices.
func (t *twins) compare(a, b client.Position, flying bool, now time.Time) {
	if a.Point == (client.LngLat{}) || b.Point == (client.LngLat{}) { // It has no fix.
		return
	}
	between, acrossM := a.Time.Sub(b.Time).Abs(), distanceM(a.Point, b.Point)
	if acrossM > reachM(between) {
		if distanceM(a.Point, t.left) <= samePlaceM && t.twoVoices(now) {
			t.backAt = now
		}
		t.apartAt, t.left = now, b.Point
	}
	inTwoPlaces := between <= time.Second && isUnexplained(a, b)
	if !inTwoPlaces {
		return
	}
	if lasting := t.steps.add(now); t.armedByTurns(now) || flying && lasting && t.twoVoices(now) {
		t.show(now)
	}
}

// steps is a run of unexplained steps between positions. A fix that shifts makes one, and a glitch two.
type steps struct {
	first, last time.Time
	count       int
}

// add reports whether the run has gone on for longer than one drone's can, even on links that overtake each other.
func (s *steps) add(now time.Time) (lasting bool) {
	if now.Sub(s.last) > stepGap {
		*s = steps{first: now}
	}
	s.last, s.count = now, s.count+1
	return s.count > 2 && now.Sub(s.first) >= stepsLast
}

// isUnexplained reports whether two positions are further apart than their speeds allow.
func isUnexplained(a, b client.Position) bool {
	explainedM := slackM + (max(*a.SpeedMS, *b.SpeedMS)+slackMS)*a.Time.Sub(b.Time).Abs().Seconds()
	return apartM(a, b) > explainedM
}
