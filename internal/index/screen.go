package index

import (
	"cmp"

	"github.com/airpact/airpact/internal/geo"
)

const (
	// A plan is screened from screenVolumes, or once its volumes' boxes hold about screenKm2Hours.
	screenVolumes  = 32
	screenKm2Hours = 4
	// costlyCandidates is the most volumes, summed over its own, that a plan may come
	// near and be proposed unjudged. They cost every node a few milliseconds.
	costlyCandidates = 1 << 13
	// maxCandidates is the most that a plan of screenVolumes may come near at all.
	maxCandidates = 2 * MaxOverlaps
)

func isLarge(p *geo.Plan) bool {
	const stepsPerKm = (1 << 32) / 40_000
	if p.Len() >= screenVolumes {
		return true
	}
	held := 0.0
	for i := range p.Len() {
		box := p.Box(i)
		start, end := p.Times(i)
		held += float64(box.Width) * (float64(box.North) - float64(box.South)) * float64(end-start)
	}
	return held >= screenKm2Hours*stepsPerKm*stepsPerKm*float64(hour)
}

// crowds reports whether c comes near more than limit volumes.
func (s *state) crowds(c *Commit, limit int) bool {
	s.sky.settle()
	q, near := s.searcher(), 0
	defer q.release()
	return !q.eachOf(c.Plan, c.Window, func(_ int, o candidate) bool {
		if o.slot.entry.Load().ID != c.ID { // Its own earlier plan is passed over without a test.
			near++
		}
		return near <= limit
	})
}

// checkCrowding refuses a plan that every node would take seconds to judge. Near
// misses depend on the shape of the local spatial index, so no replicated rule
// can count them: only the proposer can keep such a plan out of the log.
func (s *state) checkCrowding(c *Commit) *Verdict {
	if c.Plan.Len() >= screenVolumes && s.crowds(c, maxCandidates) {
		return because(Invalid, "volumes: they come near others in more than %d places: ask for less", maxCandidates)
	}
	return nil
}

// Screening judges at one node a commit that all would be slow to judge.
type Screening struct {
	x      *Index
	party  string
	commit *Commit
	filing *filing
}

// Screen returns nil if c should simply be proposed: it is cheap, or the local
// copy would let it change something. Otherwise propose its StandIn, and once that
// has a verdict other than Superseded, ask the Screening for c's.
func (x *Index) Screen(party string, c *Commit) *Screening {
	if c.Kind != Reservation || c.check() != nil || !isLarge(c.Plan) || !x.state.Load().crowds(c, costlyCandidates) {
		return nil
	}
	if g := (&Screening{x: x, party: party, commit: c}); g.Verdict() != nil {
		return g
	}
	return nil
}

// standInPriority makes a commit Invalid, at no cost.
const standInPriority = -1

var standInPlan, _ = geo.NewPlan([]geo.Volume{{RadiusM: 1, CeilingM: 1, End: 1}})

// StandIn returns a commit that changes nothing, but fences earlier tries as c's
// own refusal would. Its verdict also shows that the local copy is fresh.
func (g *Screening) StandIn(basis uint64) *Commit {
	c := g.commit
	return &Commit{
		ID: c.ID, Basis: basis, Source: c.Source, IfMatch: c.IfMatch, Fingerprint: c.Fingerprint, Priority: standInPriority, Plan: standInPlan,
	}
}

// Verdict returns what the log would say now, or nil if the commit must be proposed after all.
func (g *Screening) Verdict() *Verdict {
	s := g.x.state.Load()
	old := s.get(g.commit.ID)
	v := g.judge(s, old)
	if v == nil || s.get(g.commit.ID) != old {
		return nil
	}
	return v.about(old)
}

func (g *Screening) judge(s *state, old *Entry) *Verdict {
	c := g.commit
	if old == nil && c.IfMatch != (Token{}) {
		return notFound()
	} else if old != nil {
		if v := (&filing{Commit: c, party: g.party}).checkVersion(s, old); v != nil {
			return v
		}
	}
	if v := cmp.Or(c.checkRights(s.rules.Load(), g.party), c.checkTimes(s.shownNow.Load()), s.checkCrowding(c)); v != nil {
		return v
	}
	if g.filing == nil {
		g.filing = newFiling(s, g.party, c)
	}
	g.filing.refresh(s, old)
	v, _ := g.filing.weighUp(s, true)
	if v.Outcome != Invalid && !v.blocked() {
		return nil
	}
	if c.Source == FromFlight { // Its node would have given it the tokens of all that does not block it.
		v.Missed = v.Conflicts
	}
	return v
}
