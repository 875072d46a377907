package timeline

// This file reads from a timeline when a flight may have been in the air.

import (
	"context"

	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/rules/index"
)

// Aloft is the time from a flight's activation to its end, or to now. It is empty for one that was never activated.
type Aloft struct {
	ID          index.ID
	From, Until int64
}

// Aloft returns that of the caller's flight.
func (k *Keeper) Aloft(ctx context.Context, c access.Caller, flight string) (Aloft, error) {
	e, err := k.flights.Named(ctx, c, flight)
	if err != nil {
		return Aloft{}, err
	}
	return k.aloft(ctx, e)
}

// ReservationAloft is Aloft for any flight of this provider.
func (k *Keeper) ReservationAloft(ctx context.Context, id index.ID) (Aloft, error) {
	e, err := k.find(ctx, id)
	if err != nil {
		return Aloft{}, err
	}
	return k.aloft(ctx, e)
}

func (k *Keeper) aloft(ctx context.Context, e *index.Entry) (Aloft, error) {
	a := Aloft{ID: e.ID, Until: k.proposer.Time()}
	if e.State.Closed() {
		a.Until = e.StateSince
	}
	// If the activation is unrecorded, it came after the step before, or else about when the plan begins.
	known, _ := e.Plan.Span()
	for page := ""; ; {
		t, err := k.timeline(ctx, e, page)
		if err != nil {
			return Aloft{}, err
		}
		for _, step := range t.Steps {
			if !step.At.IsZero() {
				known = step.At.UnixMicro()
			}
			if step.Event == "activated" || step.Event == "unrecorded" {
				a.From = min(known, a.Until)
				return a, nil
			}
		}
		if page = t.Next; page == "" {
			a.From = a.Until
			return a, nil
		}
	}
}
