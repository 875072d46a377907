package index

import (
	"cmp"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

// A crewed aircraft asks nobody's leave, so the sky just ahead of it is published as a restriction: its envelope.
// Like any restriction, that is never refused for overlap, blocks every priority, flags the flights beneath, and
// lets their drones out (exit.go). Any member may publish one, with no authority behind it. In return an envelope
// is one small volume that lapses within minutes, and all of a provider's together have a quota of area.

const (
	// Crewed is the Authority of an envelope. It has a space, so no charter can name an authority so.
	Crewed = "crewed traffic"
	// EnvelopeLife is the longest that an envelope lasts, and how far ahead it may end.
	EnvelopeLife = 120 * second
	// MaxEnvelopeM is the most that one is across.
	MaxEnvelopeM = 10_000
	// MaxEnvelopeHeightM is the most from its floor to its ceiling.
	MaxEnvelopeHeightM = 1500
	// leastEnvelopeM2 is the least that one counts for, so that the quota bounds their number too.
	leastEnvelopeM2 = 250_000
	// smallEnvelopeM2 holds a helicopter at 80 m/s.
	smallEnvelopeM2 = 3_000_000
)

// IsEnvelope reports whether e is the sky ahead of a crewed aircraft.
func (e *Entry) IsEnvelope() bool { return e.Kind == Restriction && e.Authority == Crewed }

// checkEnvelope stands in for the check of an authority.
func (c *Commit) checkEnvelope(s *state) *Verdict {
	v := c.Plan.Extent(0)
	switch {
	case c.Plan.Len() > 1, c.Plan.Vertices() > placeVertices:
		return because(Invalid, "an envelope is one volume of at most %d vertices", placeVertices)
	case !c.Plan.Box(0).Fits(MaxEnvelopeM), v.CeilingM-v.FloorM > MaxEnvelopeHeightM:
		return because(Invalid, "an envelope is at most %d m across and %d m high", MaxEnvelopeM, MaxEnvelopeHeightM)
	case v.End > min(v.Start, s.latestPossible())+EnvelopeLife:
		return because(Invalid, "an envelope ends within %d s", EnvelopeLife/second)
	case c.Notice.zone() != "", len(c.Notice.admits()) > 0:
		return because(Invalid, "an envelope is no geozone, and admits nobody")
	}
	return nil
}

// EnvelopeM2 is what an envelope counts for against its provider's quota.
func EnvelopeM2(p *geo.Plan) int64 { return max(int64(p.AreaKm2(0)*1e6), leastEnvelopeM2) }

// crewedShareM2 is how much of the quota may be in use once an envelope stands. Three dozen airliners would fill
// it all, and the next helicopter, which is what meets drones, would not be shown. So a quarter is kept for small envelopes.
func crewedShareM2(q charter.Quotas, p *geo.Plan) int64 {
	if EnvelopeM2(p) > smallEnvelopeM2 {
		return q.Crewed() * 750_000
	}
	return q.Crewed() * 1_000_000
}

// AffordEnvelope is Afford for an envelope.
func (x *Index) AffordEnvelope(party string, old *Entry, plan *geo.Plan) *Verdict {
	quotas, e := x.state.Load().quotasAt(party, 0), &Entry{Kind: Restriction, Authority: Crewed, Plan: plan}
	return cmp.Or(fromAccount(x, party, func(a *account) *Verdict { return a.afford(quotas, old, e) }), &Verdict{Outcome: Done})
}
