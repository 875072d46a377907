package mavlink

// This file has one rule: a drone that may be in the air, and is not being reported, is declared nonconforming.
//
// The reason does not matter. The pool would wait for 60 s of silence, and silence from a
// drone that it last saw on the ground, or never saw, tells it nothing at all.

import (
	"context"
	"time"

	"github.com/airpact/airpact/client"
)

const (
	// declareAfter is how long a drone may fly without its pool knowing where.
	declareAfter = 10 * time.Second
	// renewEvery is well within the five minutes that a hazard lasts.
	renewEvery = 2 * time.Minute
)

// lapse is a time in which a drone may have flown unreported. The zero value is none.
type lapse struct {
	began time.Time
	// aloft is when the drone last seemed to be in the air. A spare's words can hide that for a moment.
	aloft time.Time
	// declared and failed are when a declaration was last answered, and when one last was not.
	declared, failed time.Time
}

func (e *escort) protect(ctx context.Context) {
	now := time.Now()
	if !e.needsDeclaration(now) {
		return
	}
	// With no volumes, this leaves alone any that the operator has declared. A contingent flight stays so.
	if _, err := e.provider.Declare(ctx, e.id, client.Declaration{State: client.StateNonconforming}); err != nil {
		e.lapse.failed = now
		e.say("the declaration failed: " + err.Error())
		return
	}
	e.lapse.declared = now
	e.announce("flying unreported, hazard declared")
}

// needsDeclaration brings the lapse up to date, and reports whether a declaration is due.
func (e *escort) needsDeclaration(now time.Time) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	l := &e.lapse
	switch {
	case !e.drone.mayBeAloft(now):
		return false
	case now.Sub(l.aloft) > declareAfter:
		*l = lapse{began: now}
	case e.vouchedAt.After(l.began):
		*l = lapse{began: e.vouchedAt}
	}
	l.aloft = now
	offNominal := e.flight.State == client.StateNonconforming || e.flight.State == client.StateContingent
	switch {
	case !offNominal && e.flight.State != client.StateActivated:
		return false
	case now.Sub(l.began) < declareAfter, now.Sub(l.failed) < patience:
		return false
	case l.declared.IsZero(): // Even a contingent flight may have no hazard, since a landing withdraws that.
		return true
	case now.Sub(e.heardAt) > lostAfter/2: // It may have landed and been switched off.
		return false
	case offNominal:
		return now.Sub(l.declared) >= renewEvery
	}
	return now.Sub(l.declared) >= declareAfter
}
