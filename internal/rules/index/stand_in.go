package index

// A USS's drone strays while its provider is down. A rival's node can check the USS's token, but the log cannot, so that
// node must not change the intent. It publishes the off-nominal volumes as a hazard of its own provider's: a stand-in.
//
// A stand-in only gains sky. It goes when its volumes are over, or when the intent's own provider has logged
// newer word of the drone. Only the F3548 registry makes these commands, and they are never encoded.

import (
	"crypto/sha256"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// No quota of the provider that helps refuses a stand-in, so these bound it.
const standInVolumes, standInVertices, standInKm2 = 256, 4096, 100

// StandInKey says what a stand-in is for. Each provider has at most one for a key.
type StandInKey [sha256.Size]byte

// flightAt names the flight of a provider's stand-in, as orphanID does that of a cancelled intent's hazard.
func (key StandInKey) flightAt(a *account) ID {
	id := ID(key[:])
	id[6], id[8] = id[6]&0x0f|0x80, id[8]&0x3f|0x80
	return a.brand.On(id)
}

// StandIn adds an off-nominal write's volumes to its sender's stand-in.
type StandIn struct {
	Key StandInKey
	// Intent, unless it is zero, is the entry whose cleared volumes need no hazard.
	Intent ID
	Plan   *geo.Plan
}

func (*StandIn) fields(k *codec) { k.fail(errEncoding) }

func (c *StandIn) prepare(s *state, party string) step {
	parts := &filing{Commit: &Commit{Plan: c.Plan}}
	parts.parts(s.get(c.Intent))
	return func(s *state) *Verdict {
		kept, added := parts.parts(s.row(c.Intent).entry)
		if kept == nil {
			added = c.Plan
		}
		if added == nil {
			return because(WrongState, "the intent holds all of them already")
		}
		var room standInRoom
		volumes := room.take(added, s.clock.Now, overstayLife, func(int) bool { return false })
		next, err := geo.NewPlan(volumes)
		if room.full || err != nil {
			return because(Invalid, "volumes: those that are new must not be over, and may be %d, with %d vertices and %d km² in all",
				standInVolumes, standInVertices, standInKm2)
		}
		owner := s.accounts[party]
		flight := &Entry{ID: c.Key.flightAt(owner), Source: FromFlight, State: Contingent, Owner: owner.id, Token: Token(c.Key[:])}
		if old := s.hazards.drawn(flight.ID).entry; old != nil {
			if holdsAll(old.Plan, next, s.clock.Now) { // A new token would disturb the neighbours.
				return &Verdict{Outcome: Repeated, Entry: old}
			}
			earlier := room.take(old.Plan, s.clock.Now, 0, holder(next, newShape(old.Plan), s.clock.Now))
			if room.full && !mayPushOut(s, old.Plan, next, earlier) {
				return because(Invalid, "volumes: the hazard is full, and these are no later than those that it holds")
			}
			if next, err = geo.NewPlan(append(volumes, earlier...)); err != nil {
				return because(Invalid, "volumes: %v", err)
			}
			s.publishHazardAt(flight, next, old.StateSince)
		} else {
			s.publishHazard(flight, next)
		}
		return &Verdict{Outcome: Done, Entry: s.hazards.drawn(flight.ID).entry}
	}
}

// mayPushOut reports whether a write may make a full stand-in's earliest arrivals give way. kept are those that would stay.
//
// All these writes name one OVN, and one that was held up can land last. So unless its times show that it is the latest,
// it must leave half of the room to the writes that came just before it. Delete the version once the oldest live one is 7.
func mayPushOut(s *state, old, next *geo.Plan, kept []geo.Volume) bool {
	if s.version() < 7 || lastStart(next) > lastStart(old) {
		return true
	}
	var left standInRoom
	if plan, err := geo.NewPlan(kept); err == nil {
		left.take(plan, s.clock.Now, 0, func(int) bool { return false })
	}
	return 2*left.volumes >= standInVolumes || 2*left.vertices >= standInVertices || 2*left.km2 >= standInKm2
}

func lastStart(p *geo.Plan) int64 {
	last := geo.Always
	for i := range p.Len() {
		start, _ := p.Times(i)
		last = max(last, start)
	}
	return last
}

func holdsAll(old, next *geo.Plan, after int64) bool {
	held := holder(old, newShape(next), after)
	for i := range next.Len() {
		if !held(i) {
			return false
		}
	}
	return true
}

// standInRoom counts what has gone into a stand-in.
type standInRoom struct {
	volumes, vertices int
	km2               float64
	full              bool
}

// take returns a plan's volumes, each lasting longer by extra, until the room is full. It leaves out those that are over or needless.
func (r *standInRoom) take(p *geo.Plan, now, extra int64, needless func(i int) bool) (taken []geo.Volume) {
	for i := range p.Len() {
		if _, end := p.Times(i); end <= now || needless(i) {
			continue
		}
		v := p.Volume(i)
		r.volumes, r.vertices, r.km2 = r.volumes+1, r.vertices+len(v.Polygon), r.km2+p.AreaKm2(i)
		if r.full = r.volumes > standInVolumes || r.vertices > standInVertices || r.km2 > standInKm2; r.full {
			break
		}
		v.End += extra
		taken = append(taken, v)
	}
	return taken
}

// StrayedAt returns when a drone went off nominal: at a time, or with the first of its stand-ins if that was earlier.
func StrayedAt(since int64, standIns []*Entry) int64 {
	for _, hazard := range standIns {
		since = min(since, hazard.StateSince)
	}
	return since
}

// isStoodInBy reports whether a hazard is a stand-in for the commit's own drone. st may be nil.
func (st *Standard) isStoodInBy(e *Entry) bool {
	return st != nil && slices.ContainsFunc(st.StandIns, func(hazard *Entry) bool { return hazard.ID == e.ID })
}

// StandIns returns every provider's stand-in for a key, by id.
func (x *Index) StandIns(key StandInKey) []*Entry {
	s := x.state.Load()
	s.mu.RLock()
	defer s.mu.RUnlock()
	return key.standIns(s)
}

func (key StandInKey) standIns(s *state) (all []*Entry) {
	for _, a := range s.accounts {
		if hazard := s.hazards.drawn(key.flightAt(a)).entry; hazard != nil {
			all = append(all, hazard)
		}
	}
	slices.SortFunc(all, func(a, b *Entry) int { return a.ID.Compare(b.ID) })
	return slices.Compact(all) // Two providers may have one brand.
}

// Relieve follows a manager's write or deletion of an intent through its own provider, and withdraws the stand-ins for it.
// They stay if the intent is off nominal and does not say where its drone is now.
type Relieve struct {
	Key    StandInKey
	Intent ID
	// Before is the Cursor from which stand-ins stay, since they may be newer word than the write.
	Before uint64
}

func (*Relieve) fields(k *codec) { k.fail(errEncoding) }

func (c *Relieve) prepare(*state, string) step {
	return func(s *state) *Verdict {
		if e := s.row(c.Intent).entry; e != nil && e.State >= Nonconforming {
			hazard := s.hazards.offNominalOf(e)
			if hazard == nil {
				return &Verdict{Outcome: Repeated}
			}
			if start, _ := hazard.Plan.Span(); start > s.clock.Present()+ClockLead {
				return &Verdict{Outcome: Repeated}
			}
		}
		for _, hazard := range c.Key.standIns(s) {
			if hazard.Cursor < c.Before {
				s.withdraw([]ID{hazard.ID})
			}
		}
		return &Verdict{Outcome: Done}
	}
}
