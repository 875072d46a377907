package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// Cancelling lands no drone. It may fly on to its pad, and may not even have made its first report. But its
// flight's tombstone goes within a second, and a hazard for each cancellation on the ground would close sky for nothing.
// Nor does expiry keep a drone down. One that is late at a stop takes off after its plan has run out.
//
// So an activated flight that is cancelled or expires leaves a trail: an entry under the flight's id, which no read shows and which
// blocks nobody. The trail takes the drone's reports, each of which is off the plan. Their places are kept by the flight's
// drawn hazard. A trail goes when the flight is ended, or at the run time in its Expires. Its offSince is the run time
// at which the flight's plan ends, since the drone may wait at a stop until then.

const (
	// No quota counts a trail. So it waits for the end of its plan for at most trailWait, and reports can then keep it for at most trailLife.
	trailWait, trailLife = 24 * hour, hour
	// trailMarks is the most volumes that stand for a route in its trail.
	trailMarks = 16
)

// leaveTrail is for an entry that is being closed with no word that its drone is down for good.
func (s *state) leaveTrail(flight *Entry) {
	if s.version() < 5 || !flight.isFlight() || !flight.State.Flying() {
		return
	}
	outline := sketchOf(flight.padsAndMarks())
	if outline == nil {
		return
	}
	e := &Entry{
		ID: flight.ID, Flight: flight.ID, Kind: trail, State: max(flight.State, Nonconforming), Owner: flight.Owner, Custodian: flight.Owner,
		Token: newToken(flight.Token, s.seq), Plan: outline.Plan, weight: weigh(outline.Plan),
		PassHash: flight.PassHash, PassKey: flight.PassKey, EndHash: flight.EndHash, Seal: flight.Seal,
		Conduct: Conduct{
			offSince: s.clock.Run, sticks: true, landing: flight.landing,
			declared: flight.declared, declaredAt: flight.declaredAt, declaredUntil: flight.declaredUntil, presumed: flight.presumed,
		},
	}
	if keepsSourceRecords(s.version()) {
		_, end := flight.Plan.Span()
		e.offSince += min(max(0, end-s.clock.SoonestPossible()), trailWait)
		e.sources, e.replacedKeys, e.replacedBetween = flight.sources, flight.replacedKeys, flight.replacedBetween
	}
	e.Expires = e.offSince + placeLife
	s.setTrail(flight.ID, e)
}

// padsAndMarks returns a trail's plan: the flight's pads, with marks along its route between them. They hold no time that a report can have.
func (e *Entry) padsAndMarks() []geo.Volume {
	var takeOffs, marks, landings []geo.Volume
	findPad(e.Plan, func(i int, takeOff bool) bool {
		switch {
		case !e.mayBePad(i):
		case takeOff:
			takeOffs = append(takeOffs, e.Plan.Volume(i))
		default:
			landings = append(landings, e.Plan.Volume(i))
		}
		return len(takeOffs)+len(landings) == maxPlaces
	})
	for i, each := 0, e.Plan.Len()/trailMarks+1; i < e.Plan.Len(); i += each {
		marks = append(marks, markOver(e.Plan, i, min(i+each, e.Plan.Len())))
	}
	volumes := slices.Concat(takeOffs, marks, landings)
	for i := range volumes {
		volumes[i].Start, volumes[i].End = 0, 1
	}
	return volumes
}

// markOver returns a rectangle round some volumes of a plan, which is too wide to pass for a pad.
// If no volume can be so large, it returns a circle on the first of them.
func markOver(p *geo.Plan, from, to int) geo.Volume {
	b := p.BoxAround(from, to).Grown(maxPadM)
	corner := func(lng uint32, lat int32) geo.LngLat {
		return Fix{Lng: inSteps(int32(lng)), Lat: inSteps(lat)}.Point()
	}
	west, east := b.West, b.West+b.Width
	mark := geo.Volume{Polygon: []geo.LngLat{corner(west, b.South), corner(east, b.South), corner(east, b.North), corner(west, b.North)}, CeilingM: 1, End: 1}
	if _, err := geo.NewPlan([]geo.Volume{mark}); err != nil {
		return middleOf(p, from).around(maxPadM, nearHeightM)
	}
	return mark
}

// setTrail replaces a flight's trail. Either may be absent.
func (s *state) setTrail(flight ID, e *Entry) {
	old, _ := s.trails.Get(row{id: flight})
	if e != nil {
		e.edition, e.Places = s.edition(), nil
	}
	s.sum.replace(old.entry, e)
	s.trailEnds.replace(old.entry, e)
	s.mu.Lock()
	defer s.mu.Unlock()
	if e == nil {
		s.trails.Delete(old)
	} else {
		s.trails.Set(row{id: flight, entry: e})
	}
}

// trailEnd is Entry.timer for a trail.
func (e *Entry) trailEnd() (at int64, ok bool) {
	if e == nil {
		return 0, false
	}
	return e.Expires, true
}

func (s *state) expireTrails() {
	for range expiryBudget / entryWork {
		first, found := s.trailEnds.Min()
		if !found || first.at > s.clock.Run {
			return
		}
		s.setTrail(first.id, nil)
	}
}

// trailOf returns a copy of a flight's trail with its places, or nil. Outside the ordered step it needs mu.
func (s *state) trailOf(flight ID) *Entry {
	r, found := s.trails.Get(row{id: flight})
	if !found {
		return nil
	}
	if again := s.row(flight).entry; again != nil && !again.State.Closed() { // The id has been used again.
		return nil
	}
	e := *r.entry
	if drawn := s.hazards.drawn(flight).entry; drawn != nil {
		e.Places = drawn.Places
	}
	return &e
}

// Trail returns what takes a closed flight's reports, or nil. Judge takes it in the flight's stead.
func (x *Index) Trail(flight ID) *Entry {
	s := x.state.Load()
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.trailOf(flight)
}

// Trails returns a provider's, without their places.
func (x *Index) Trails(provider string) (own []*Entry) {
	s := x.state.Load()
	s.mu.RLock()
	all := s.trails.Items()
	s.mu.RUnlock()
	for _, r := range all {
		if r.entry.Owner == provider {
			own = append(own, r.entry)
		}
	}
	return own
}

// Remains returns a flight's hazards, and its trail if it has one. Those of a cancelled flight have its EndHash.
func (x *Index) Remains(flight ID) []*Entry {
	if e := x.Trail(flight); e != nil {
		return append(x.Hazards(flight), e)
	}
	return x.Hazards(flight)
}

// endTrail is for a cancelled flight that is said to be down. As with a hazard, a secret's bearer has none of its provider's rights.
func (s *state) endTrail(party string, c *Close) {
	switch e := s.trailOf(c.ID); {
	case e == nil:
	case c.bears(e), c.Secret == Secret{} && party == e.Owner:
		s.setTrail(c.ID, nil)
	}
}

// revokeTrail takes back the pass and the end secret of one of party's trails.
func (s *state) revokeTrail(party string, flight ID) {
	if e := s.trailOf(flight); e != nil && e.Owner == party {
		if keepsSourceRecords(s.version()) {
			e.retirePass(s.version())
		}
		e.PassHash, e.PassKey, e.EndHash, e.Seal = PassHash{}, PassKey{}, [32]byte{}, 0
		s.setTrail(flight, e)
	}
}

// followTrail is follow for a trail that has heard a report.
func (s *state) followTrail(old *Entry, next heard, c *Sight) {
	e := next.Entry
	switch next.effect {
	case noEffect:
		return
	case grounded:
		e.dropFalseJumps(old, c)
	case older, newest:
		e.Expires = max(e.Expires, min(s.clock.Run+placeLife, e.offSince+trailLife))
	}
	if len(e.Places) > 0 {
		s.drawHazard(e, false)
	} else if drawn := s.hazards.drawn(e.ID); drawn.entry != nil && !e.declared {
		s.close(drawn, Ended)
	}
	s.givePlacesToHazard(e)
	s.setEndHash(e.ID, e.EndHash, e.Seal)
	s.setTrail(e.ID, e)
}
