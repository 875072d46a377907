package usage

// This file applies a provider's oversight to the standard's API: its limits, as limits.go does to flights,
// and its suspensions. The subject of an access token counts as an operator, whose name is access.SubjectPrefix and its own.

import (
	"context"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// Intents is the standard's API, as its provider sees it.
type Intents interface {
	// SubjectOf returns "" while it does not yet know an intent's subject.
	SubjectOf(index.ID) string
	// Cancel deletes one version of an intent, and has its subscribers told.
	Cancel(context.Context, index.ID, index.Token) error
}

// Oversee starts to count standard intents.
func (m *Meter) Oversee(intents Intents) {
	m.tally.intents.Store(&intents)
	m.tally.stale.addAll()
}

// Counts reports whether an entry counts against an operator's limits: a flight, or
// an intent and the volumes that it has added off nominal.
func (m *Meter) Counts(e *index.Entry) bool {
	return records.IsFlightOf(m.id, e) || e.Owner == m.id && e.Source == index.FromStandard && e.Kind != index.Restriction &&
		e.Drawing != index.ByIndex && m.tally.intents.Load() != nil
}

// AdmitConstraint refuses a suspended subject's constraint.
func (m *Meter) AdmitConstraint(ctx context.Context, subject string) error {
	c, err := m.operators.Subject(ctx, subject)
	if err != nil {
		return err
	}
	return m.RefuseSuspended(ctx, c, index.ID{})
}

// CountIntent counts an Accepted or Activated intent against its subject's limits until release is called, or refuses it.
func (m *Meter) CountIntent(ctx context.Context, subject string, id index.ID, state index.State, priority int, plan *geo.Plan) (release func(), err error) {
	c, err := m.operators.Subject(ctx, subject)
	if err == nil && state == index.Accepted { // Its drone is on the ground, whatever it was before.
		err = m.RefuseSuspended(ctx, c, index.ID{})
	}
	if err != nil {
		return nil, err
	}
	binding := c.Limits
	if e := m.index.Get(id); e != nil && state == index.Activated && e.InAir(m.proposer.Time()) && m.OperatorOfIntent(id) == c.Operator {
		binding.Flights = 0 // Others may have taken its place while it was off nominal.
	}
	return m.countIntent(ctx, c, binding, id, priority, plan)
}

func (m *Meter) countIntent(ctx context.Context, c access.Caller, binding client.Limits, id index.ID, priority int, plan *geo.Plan) (release func(), err error) {
	anothers := func() bool { return m.index.Get(id) != nil && m.OperatorOfIntent(id) != c.Operator }
	if anothers() {
		if err := m.logs.Fresh(ctx); err != nil {
			return nil, err
		}
	}
	if anothers() {
		id = index.ID(uuid.New()) // The write is granted only if that entry has gone, and then it is a new one.
	}
	c.Limits.FiledMiBPerDay, binding.FiledMiBPerDay = 0, 0 // The book keeps nothing of an intent.
	hold, err := m.weighWithin(ctx, c, binding, id, priority, 0, []*geo.Plan{plan})
	if err != nil {
		return nil, err
	}
	return hold(ctx)
}

// OperatorOfIntent returns the operator of one of this provider's standard intents, or "".
func (m *Meter) OperatorOfIntent(id index.ID) string {
	if e := m.index.Get(id); e == nil || e.Source != index.FromStandard || !m.Counts(e) {
		return ""
	}
	return m.NameOfIntent(id)
}

// CancelIntent is Intents.Cancel, for an intent that is counted.
func (m *Meter) CancelIntent(ctx context.Context, id index.ID, token index.Token) error {
	return (*m.tally.intents.Load()).Cancel(ctx, id, token)
}

// NameOfIntent returns the operator of a standard intent, or "".
func (m *Meter) NameOfIntent(id index.ID) string {
	if subject := (*m.tally.intents.Load()).SubjectOf(id); subject != "" {
		return access.SubjectPrefix + subject
	}
	return ""
}
