package index

// A shift must not move a drone that has taken off, and a rule that spares a flying drone must not spare one in its hangar.
// But reports are optional and may be 45 s apart, so often nobody knows. One function says what is known, and
// what is not known is protected as a drone in the air is.

// groundLife is for how long a report says that its drone is on the ground. One in every parkedStand is logged.
const groundLife = 10 * second

// Footing is what the index knows of whether a drone is in the air.
type Footing uint8

// The footings, from the surest that a drone is on the ground.
const (
	// Down is a drone that is not cleared to fly now, has missed its take-off, or has just said that it is disarmed.
	Down Footing = iota
	// Poised is one that is on the ground by its last word, and is cleared to leave at any moment.
	Poised
	// Unknown is one that should be flying, and has not said otherwise.
	Unknown
	// Up is one that has reported from the air, or is off nominal.
	Up
)

// MayBeUp reports whether the drone is protected as one in the air.
func (f Footing) MayBeUp() bool { return f >= Unknown }

// Footing returns that of a flight or a standard intent. e may be nil.
func (e *Entry) Footing(present int64) Footing {
	switch {
	case e == nil, !e.State.Flying():
		return Down
	case e.Source == FromStandard: // It has no positions, and may go off nominal on the ground.
		if e.Unactivated || e.began() > present+ClockLead {
			return Down
		}
		return Unknown
	case e.inTheAir():
		return Up
	case !e.hasBegun(present):
		return Down
	case e.landing.dated == 0, len(e.Places) > 0: // A `ground` outside the plan may be a glitch.
		return Unknown
	}
	return e.footingByLanding(present)
}

// hasBegun reports whether a plan lets its drone fly by now. One that was changed in mid-flight may begin a little after the change.
func (e *Entry) hasBegun(present int64) bool {
	start, _ := e.Plan.Span()
	return start <= present+ClockLead || e.beginsAloft && start <= e.changedAt+recentReport
}

// footingByLanding is for a flight that has begun, and whose last word is from the ground.
func (e *Entry) footingByLanding(present int64) Footing {
	age := present - e.landing.dated
	switch {
	case e.landing.parked && age < parkedFor:
		return Down
	case e.hasOnlyStoodOnItsPad() && e.hasMissedTakeOff():
		return Down
	case age < groundLife, e.landing.parked && e.hasFlown():
		return Poised
	}
	return Unknown
}

// hasMissedTakeOff reports whether the plan had left a drone behind by its last `ground`. That position is only rough,
// so while a volume near it is open, the drone may have made an unreported hop to a stop there.
func (e *Entry) hasMissedTakeOff() bool {
	around, when := e.landing.box().Grown(heldAcrossM), e.landing.dated
	isOpenThere := func(i int) bool {
		start, end := e.Plan.Times(i)
		return start <= when && when < end && e.Plan.Box(i).Meets(around)
	}
	return when > takeOffEnds(e.Plan) && lastToEnd(e.Plan, isOpenThere) == 0
}

// InAir reports whether the drone of a flight or a standard intent may have taken off, and has not said that it is down.
func (e *Entry) InAir(present int64) bool { return e.Footing(present).MayBeUp() }

// goesByFooting reports whether Footing decides what a drone in the air is spared. Delete it once the oldest live version is 7.
func (s *state) goesByFooting() bool { return s.version() >= 7 }
