package provider

// This file says how far an answer can be relied on.
//
// A version of an entry is certified once the last change that it reflects is, apart
// from a handoff. So an old flight stays certified however few providers vote now.
//
// The log says how far it is certified by a cursor of the index. A cursor means something only
// within one lineage, since a change that was undone may have had the same one. So a request
// notes the lineage before it looks at the index, and checks afterwards that it has not ended.

import (
	"context"
	"math"
	"net/http"
	"time"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/rules/index"
)

// certifyWait is how long a request that demands certification waits for the pool to be able to give it.
const certifyWait = 500 * time.Millisecond

type demandKey struct{}

// DemandCertified returns the context for a write that is to be answered only once it is certified.
func DemandCertified(ctx context.Context) context.Context {
	return context.WithValue(ctx, demandKey{}, true)
}

func demandsCertified(ctx context.Context) bool { return ctx.Value(demandKey{}) != nil }

// Lineage names one unbroken run of the log, as this node's index has applied it. It ends when
// the index is replaced by a snapshot or rebuilt, as it is after the pool has undone some entries.
type Lineage struct {
	p      *Provider
	resets uint64
}

// Lineage returns the present one.
func (p *Provider) Lineage() Lineage { return Lineage{p, p.tracker.inbox.resets.Load()} }

func (h Lineage) ended() bool { return h.p.tracker.inbox.resets.Load() != h.resets }

// Certified reports whether an entry that was seen in this lineage is certified. If ctx
// demands that, it waits. Every error leaves the outcome of a write unknown.
func (h Lineage) Certified(ctx context.Context, e *index.Entry) (bool, error) {
	certified := h.p.certified(e)
	if !certified && (demandsCertified(ctx) || h.p.index.Charter().CertifiedOnly) {
		admission.Of(ctx).StepAside()
		if h.p.log.AwaitCertified(ctx, decidedAt(e)) != nil {
			return false, failure(http.StatusGatewayTimeout, "outcome_unknown",
				"only a bare majority holds this so far; repeat the request to learn whether it has been certified")
		}
		certified = true
	}
	if h.ended() {
		return false, unknownOutcome()
	}
	return certified, nil
}

// AllCertified reports whether all that has been seen in this lineage is certified. It is for a write that has no one entry.
func (h Lineage) AllCertified() (bool, error) {
	certified := h.p.log.IsCertified(h.p.index.Cursor() + 1) // Terms move no cursor.
	if h.ended() {
		return false, unknownOutcome()
	}
	return certified, nil
}

func (p *Provider) certified(e *index.Entry) bool { return p.log.IsCertified(decidedAt(e)) }

// decidedAt returns the cursor of the change that must be certified for e to be: the last that
// gave it its token or its state, or declared a hazard for it. Later handoffs do not count, since they hold no sky.
func decidedAt(e *index.Entry) uint64 {
	if e.State.Closed() {
		return e.Cursor
	}
	return max(e.Granted, e.Restated)
}

// mayCertify refuses a write that demands what the pool cannot now give, before anything is proposed.
func (p *Provider) mayCertify(ctx context.Context, id index.ID, repeats func(*index.Entry) bool) error {
	const everything = math.MaxUint64
	if p.log.IsCertified(everything) || !demandsCertified(ctx) {
		return nil
	}
	if err := p.Fresh(ctx); err != nil {
		return err
	}
	if e := p.index.Get(id); e != nil && repeats(e) && p.certified(e) {
		return nil
	}
	admission.Of(ctx).StepAside()
	briefly, cancel := context.WithTimeout(ctx, certifyWait)
	defer cancel()
	if p.log.AwaitCertified(briefly, everything) == nil {
		return nil
	}
	return failure(http.StatusServiceUnavailable, "not_certified",
		"too few providers are voting to certify anything; nothing was proposed, so try again later, or do without assurance=certified")
}

// AwaitShown returns once the changes up to a cursor may be shown to anyone. Under certified_only, that is when they are certified.
func AwaitShown(ctx context.Context, x *index.Index, log Log, cursor uint64) error {
	if !x.Charter().CertifiedOnly {
		return nil
	}
	return log.AwaitCertified(ctx, cursor)
}

// AwaitShown returns once all that the watcher has read may be shown.
func (w *CustodyWatcher) AwaitShown(ctx context.Context) error {
	return AwaitShown(ctx, w.p.index, w.p.log, w.p.index.Cursor())
}
