package provider

// This file lends a provider's ways of writing to the index to the packages that are built on it.

import (
	"context"
	"time"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/lookup"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// Writer writes to the index in a provider's name. It checks no caller's rights.
type Writer struct{ p *Provider }

// WriterOf returns a provider's.
func WriterOf(p *Provider) Writer { return Writer{p} }

// Flights finds the provider's own flights.
func (w Writer) Flights() *lookup.Finder { return w.p.flights }

// Records are its book's.
func (w Writer) Records() records.Store { return w.p.records }

// Fence is writes.Writer.Fence.
func (w Writer) Fence(ctx context.Context, id index.ID) error {
	return w.p.Writes.Fence(ctx, writes.CallOf(ctx), id)
}

// Decide proposes what build makes of a basis and the last verdict, until one gets a verdict for which
// again is false. rare is the commands' index.RareWork.
func (w Writer) Decide(ctx context.Context, class replica.Class, rare int64, build func(uint64, *index.Verdict) (index.Command, error),
	again func(*index.Verdict) bool,
) (*index.Verdict, error) {
	return w.p.Writes.Decide(ctx, writes.CallOf(ctx), writes.Commands{
		Class: class, UnderBylaws: true, Rare: func() int64 { return rare }, Build: build, Again: again,
	})
}

// Progress returns the last entry that this node knows to be committed, and the last that it has applied.
func (w Writer) Progress() (committed, applied uint64) {
	s := w.p.log.Status()
	return s.Commit, s.Applied
}

// Announce proposes a command whose verdict nobody needs.
func (w Writer) Announce(command index.Command) { w.p.Writes.Announce(command) }

// Commit makes a raw commit, and reports whether its entry is new.
func (w Writer) Commit(ctx context.Context, class replica.Class, c *index.Commit) (*index.Entry, bool, error) {
	return w.p.commitRaw(ctx, class, c)
}

// Remove lifts an authority's restriction, and returns its last version.
func (w Writer) Remove(ctx context.Context, id index.ID, token, authority string) (*index.Entry, error) {
	return w.p.removeRaw(ctx, id, token, authority)
}

// MayCertify refuses a write that demands a certification which the pool cannot now give, unless it repeats what id holds.
func (w Writer) MayCertify(ctx context.Context, id index.ID, repeats func(*index.Entry) bool) error {
	return w.p.Writes.MayCertify(ctx, writes.CallOf(ctx), id, repeats)
}

// Fingerprint is the keyed hash of a request for id.
func (w Writer) Fingerprint(id index.ID, plan *geo.Plan, details []byte) index.Fingerprint {
	return w.p.secret.Fingerprint(id, 0, 0, plan, nil, details)
}

// PrivateID is an id that stands for one of an operator's names, and tells a rival neither.
func (w Writer) PrivateID(operator, name string) index.ID {
	return w.p.brand.On(w.p.secret.FlightID(operator, name))
}

// Every runs a duty to its end at each interval, while this node leads the book, until ctx ends.
// A step does a bounded part of it, and reports whether more is left.
func (w Writer) Every(ctx context.Context, interval time.Duration, step func(context.Context) (more bool, err error)) {
	ctx = attempts.AsDuty(ctx)
	for attempts.Pause(ctx, interval); ctx.Err() == nil; attempts.Pause(ctx, interval) {
		w.p.lead(ctx, step)
	}
}
