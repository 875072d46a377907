package provider

// This file applies a provider's oversight to the standard's API: its limits, as usage.go does to flights,
// its suspensions, and its right to find and cancel. The subject of an access token counts as an
// operator, whose name is access.SubjectPrefix and its own.

import (
	"cmp"
	"context"

	"github.com/google/uuid"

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
func (p *Provider) Oversee(intents Intents) {
	p.usage.intents.Store(&intents)
	p.usage.stale.addAll()
}

// counts reports whether an entry counts against an operator's limits: a flight, or
// an intent and the volumes that it has added off nominal.
func (p *Provider) counts(e *index.Entry) bool {
	return p.owns(e) || e.Owner == p.id && e.Source == index.FromStandard && e.Kind != index.Restriction &&
		e.Drawing != index.ByIndex && p.usage.intents.Load() != nil
}

// AdmitConstraint refuses a suspended subject's constraint.
func (p *Provider) AdmitConstraint(ctx context.Context, subject string) error {
	c, err := p.Access.Subject(ctx, subject)
	if err != nil {
		return err
	}
	return p.refuseSuspended(ctx, c, index.ID{})
}

// CountIntent counts an Accepted or Activated intent against its subject's limits until release is called, or refuses it.
func (p *Provider) CountIntent(ctx context.Context, subject string, id index.ID, state index.State, priority int, plan *geo.Plan) (release func(), err error) {
	c, err := p.Access.Subject(ctx, subject)
	if err == nil && state == index.Accepted { // Its drone is on the ground, whatever it was before.
		err = p.refuseSuspended(ctx, c, index.ID{})
	}
	if err != nil {
		return nil, err
	}
	if e := p.index.Get(id); e != nil && state == index.Activated && e.InAir(p.now()) && p.operatorOfIntent(id) == c.Operator {
		c.Limits.Flights = 0 // Others may have taken its place while it was off nominal.
	}
	return p.countIntent(ctx, c, id, priority, plan)
}

func (p *Provider) countIntent(ctx context.Context, c Caller, id index.ID, priority int, plan *geo.Plan) (release func(), err error) {
	anothers := func() bool { return p.index.Get(id) != nil && p.operatorOfIntent(id) != c.Operator }
	if anothers() {
		if err := p.Fresh(ctx); err != nil {
			return nil, err
		}
	}
	if anothers() {
		id = index.ID(uuid.New()) // The write is granted only if that entry has gone, and then it is a new one.
	}
	return p.countFiling(ctx, c, id, priority, plan)
}

// operatorOfIntent returns the operator of one of this provider's standard intents, or "".
func (p *Provider) operatorOfIntent(id index.ID) string {
	if e := p.index.Get(id); e == nil || e.Source != index.FromStandard || !p.counts(e) {
		return ""
	}
	return p.usage.nameOfIntent(id)
}

// nameOfIntent returns the operator of a standard intent, or "".
func (u *usage) nameOfIntent(id index.ID) string {
	if subject := (*u.intents.Load()).SubjectOf(id); subject != "" {
		return access.SubjectPrefix + subject
	}
	return ""
}

// intentAsFlight describes the standard intent that has this id, or whose hazard has. It returns nil if this provider has none.
func (p *Provider) intentAsFlight(ctx context.Context, lineage Lineage, id index.ID) (*Owned, error) {
	if e := p.index.Get(id); e != nil {
		id = cmp.Or(e.Flight, id)
	}
	e, operator := p.index.Get(id), p.operatorOfIntent(id)
	if e == nil || operator == "" {
		return nil, nil
	}
	standing, err := p.index.Reader(ctx).Standing(e)
	if err != nil {
		return nil, ErrTooLong
	}
	f := &Flight{ID: id.String(), Entry: p.index.Whole(e), Legs: p.legs(e), Standing: standing}
	if f.Certified, err = lineage.Certified(ctx, e); err != nil {
		return nil, unavailable(thePool, err)
	}
	return &Owned{operator, f}, nil
}

// intentsOf is Flights for a subject. Only live intents are kept, and each is named by its id.
func (p *Provider) intentsOf(ctx context.Context, lineage Lineage, operator string, l Listing) (flights []*Flight, next string, err error) {
	size := 0
	for _, e := range p.live(func(e *index.Entry) bool {
		return e.Source == index.FromStandard && e.Flight == index.ID{} && p.counts(e)
	}) {
		if e.ID.String() <= l.Page || p.usage.nameOfIntent(e.ID) != operator {
			continue
		}
		if len(flights) == l.Limit || size >= records.PageBytes {
			return flights, flights[len(flights)-1].ID, nil
		}
		owned, err := p.intentAsFlight(ctx, lineage, e.ID)
		if err != nil {
			return nil, "", err
		} else if owned != nil {
			flights, size = append(flights, owned.Flight), size+owned.Entry.Plan.SizeBytes()
		}
	}
	return flights, "", nil
}
