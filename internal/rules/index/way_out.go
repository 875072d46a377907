package index

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/geo"
)

// A restriction or a hazard comes over a drone that is heading for its middle. The drone may keep its old plan
// (overlap_kept.go), but it ought to turn back or land, and either needs sky in that closure which it does not hold.
//
// So a drone that is inside a closure may also have the room from there to the nearer edges, or to the ground
// (way_out_room.go). One that is outside gets none, so nobody enters. The flight remembers where and when it was first
// given that room, and later plans get the same one. So no chain of plans creeps across the closure, or stays in it.

const (
	// maxExits is how many closures a flight remembers leaving. Before pool version 7 it could leave no more than maxExits6.
	maxExits, maxExits6 = 64, 8
	// closureLead is how soon before a closure begins a drone in its space counts as inside it.
	closureLead = 60 * second
	// recentReport is for how long after it has come a report says where a way out begins.
	recentReport = 15 * second
	// keepOffM is how far a way out of a hazard stays from the position of the drone that caused it.
	keepOffM = 100
	// nearPlaceM is the furthest that a report can be from the Fix of the place that stands for it.
	nearPlaceM = driftShare*NonconformingRadiusM + heldAcrossM
)

// exitsKept is how many exits a flight remembers.
func exitsKept(v versions.Pool) int {
	if v < 7 {
		return maxExits6
	}
	return maxExits
}

// exit is where and when a flight was first given a way out of one version of a closure.
type exit struct {
	closure Token
	from    Fix
	since   int64
	turnM   uint32
}

func (x *exit) fields(k *codec) {
	k.array(x.closure[:])
	x.from.fields(k)
	number(k, &x.since)
	if k.gated >= 7 {
		number(k, &x.turnM)
	}
}

// Trapped returns a Commit's Drone, given a flight's latest report and how long ago that came.
// It is nil unless the report is recent and puts the drone in a closure.
func (r *Reader) Trapped(flight ID, last Report, age int64) *Fix {
	e, present := r.s.get(flight), r.s.shownPresent.Load()
	if r.s.version() < 5 || e == nil || last.OnGround {
		return nil
	}
	if place := e.Places.of(deviceOf(last.Source)).Believed(); place == nil || last.Time < place.Dated || age > recentReport {
		return nil
	}
	if !slices.ContainsFunc(r.closuresAt(flight, last, present), func(closure *Entry) bool { return r.hasComeOver(closure, e) }) {
		return nil
	}
	return new(fixAt(last.Point, last.AltitudeM, 1))
}

// closuresAt returns the restrictions and hazards that hold an exact position.
func (r *Reader) closuresAt(flight ID, at Report, present int64) []*Entry {
	const speckM = 0.01
	speck, err := geo.NewPlan([]geo.Volume{{
		Center: at.Point, RadiusM: speckM, FloorM: at.AltitudeM, CeilingM: at.AltitudeM + speckM, Start: present, End: present + closureLead,
	}})
	if err != nil {
		return nil
	}
	v := &survey{request: request{purpose: forStanding, self: flight, asked: speck}}
	return slices.DeleteFunc(v.read(r.s, r.meter).entries(geo.Always), func(e *Entry) bool { return e.Kind == Reservation })
}

// hasComeOver reports whether a closure is newer than a flight's clearance, or flags it. A flight that was
// cleared beside a closure must not gain a room there by reporting from inside.
func (r *Reader) hasComeOver(closure, flight *Entry) bool {
	if closure.Granted > flight.Granted {
		return true
	}
	standing, _ := r.Standing(flight) // If the request is out of time, its next step says so.
	return slices.ContainsFunc(standing.Flags, func(e *Entry) bool { return e.ID == closure.ID })
}

// NeedsPosition reports whether a closure round a drone would refuse party's change, and the drone has lately
// made a report that is dated after heard. Only a node that has that report can judge the change.
func (r *Reader) NeedsPosition(party string, c *Commit, heard int64) bool {
	e := r.s.get(c.ID)
	if r.s.version() < 5 || e == nil {
		return false
	}
	place := e.Places.Believed()
	if place == nil || place.Dated <= heard || place.Through+place.late < r.s.shownPresent.Load()-recentReport {
		return false
	}
	around := place.box().Grown(nearPlaceM)
	v, err := r.Check(party, c)
	return err == nil && slices.ContainsFunc(v.Conflicts, func(closure *Entry) bool {
		return closure.Kind != Reservation && closure.Plan.BoxAround(0, closure.Plan.Len()).Meets(around) && r.hasComeOver(closure, e)
	})
}

// traps reports whether e is a restriction or a hazard that has a drone inside it.
func (e *Entry) traps(drone Fix, present int64, m *geo.Meter) bool {
	return e.Kind != Reservation && sectionOf(e.Plan, drone, present, m).holds(drone.box())
}

// wayOut is what one commit's drone may have of the closures that it is in. Its meter serves all the commit's plans.
type wayOut struct {
	flight  *Entry
	drone   Fix
	turnM   uint32
	present int64
	meter   *geo.Meter
	version versions.Pool
	rooms   map[Token]*geo.Plan
	// leaving are the closures that the plan which was judged last is let out of.
	leaving []*Entry
}

// newWayOut returns nil unless the flight's place bears out where the commit says that its drone is. The flight may be nil.
func newWayOut(s *state, flight *Entry, drone Fix, turnM uint32) *wayOut {
	if s.version() < 5 || flight == nil {
		return nil
	}
	bearsOut := func(p *Place) bool {
		own := flight.Places
		if s.goesByFooting() {
			own = own.of(p.device)
		}
		isLevel := max(p.AltitudeM-drone.AltitudeM, drone.AltitudeM-p.AltitudeM) <= driftHeightM+altitudeStepM
		return p == own.Believed() && isLevel && geo.DistanceM(p.Point(), drone.Point()) <= nearPlaceM
	}
	if !drone.valid() || !slices.ContainsFunc(flight.Places, bearsOut) {
		return nil
	}
	if s.version() < 7 {
		turnM = 0
	}
	return &wayOut{
		flight: flight, drone: drone, turnM: min(turnM, maxTurnM), present: s.shownPresent.Load(), meter: geo.NewMeter(wayOutWork),
		version: s.version(), rooms: map[Token]*geo.Plan{},
	}
}

func (w *wayOut) charge(s *state, party string) {
	s.chargeSpent(party, min(w.meter.Spent(), wayOutWork))
}

// excuse returns a plan's conflicts, less the closures that its part after a time only leaves or lands in. w may be nil.
func (w *wayOut) excuse(conflicts []*Entry, next *shape, after int64) (left []*Entry) {
	if w == nil {
		return conflicts
	}
	isExcused := func(closure *Entry) bool { return len(w.leaving) < maxExits6 && w.leaves(closure, next, after) }
	if w.version >= 7 {
		lands := w.landingTest(next, after)
		isExcused = func(closure *Entry) bool { return lands(closure) || w.leaves(closure, next, after) }
	}
	for _, e := range conflicts {
		if isExcused(e) {
			w.leaving = append(w.leaving, e)
		} else {
			left = append(left, e)
		}
	}
	return left
}

// landingTest returns a test of whether a closure traps the drone, and the plan adds nothing but the way straight down.
// That needs no look for the closure's edges, so no number of closures refuses a landing.
func (w *wayOut) landingTest(next *shape, after int64) func(closure *Entry) bool {
	landsFrom := map[exit]bool{}
	return func(closure *Entry) bool {
		start := w.exitFrom(closure)
		start.closure = Token{}
		lands, isKnown := landsFrom[start]
		if !isKnown {
			lands = w.staysIn(start.column(after), next, after)
			landsFrom[start] = lands
		}
		return lands && closure.traps(w.drone, w.present, w.meter) && !w.meter.Over()
	}
}

// staysIn reports whether a room and the old plan hold all of a plan after a time.
func (w *wayOut) staysIn(own []geo.Volume, next *shape, after int64) bool {
	room := w.withOldPlan(own)
	if room == nil || !w.meter.Spend(int(freeWork(next.Plan))) {
		return false
	}
	held := holder(room, next, after)
	for i := range next.Plan.Len() {
		if !held(i) {
			return false
		}
	}
	return true
}

// withOldPlan returns a room with the flight's plan added, or nil if there is none.
func (w *wayOut) withOldPlan(own []geo.Volume) *geo.Plan {
	room, _ := geo.NewPlan(slices.Concat(own, w.flight.Plan.Volumes()))
	if room == nil { // Together they are too many.
		room, _ = geo.NewPlan(own)
	}
	w.meter.Spend(int(freeWork(w.flight.Plan)))
	return room
}

func (w *wayOut) leaves(closure *Entry, next *shape, after int64) bool {
	room, known := w.rooms[closure.Token]
	if !known && !w.meter.Over() && closure.traps(w.drone, w.present, w.meter) {
		room = w.withOldPlan(w.exitFrom(closure).room(closure.Plan, after, w.meter))
	}
	w.rooms[closure.Token] = room
	return room != nil && newKeeper(room, next, false).keeps(closure.Plan, w.meter).keptAfter(after) && !w.meter.Over()
}

func (w *wayOut) exitFrom(closure *Entry) exit {
	if at := slices.IndexFunc(w.flight.exits, func(x exit) bool { return x.closure == closure.Token }); at >= 0 {
		return w.flight.exits[at]
	}
	return exit{closure.Token, w.drone, w.present, w.turnM}
}

// exits returns the flight's, once the plan that was judged last is granted.
func (w *wayOut) exits() []exit {
	all, leaving := slices.Clone(w.flight.exits), w.leaving
	if w.version >= 7 { // The last are kept, and a restriction outlasts a crowd of hazards.
		leaving = slices.SortedStableFunc(slices.Values(leaving), func(a, b *Entry) int { return cmp.Compare(b.Kind, a.Kind) })
	}
	for _, closure := range leaving[max(0, len(leaving)-maxExits):] {
		used := w.exitFrom(closure)
		all = append(slices.DeleteFunc(all, func(x exit) bool { return x == used }), used)
	}
	return all[max(0, len(all)-exitsKept(w.version)):]
}

// passes reports whether volume i of a plan may overlap a place. w may be nil.
//
// A stray's place is as wide as its hazard, and would refuse every way out of that. So only its middle does.
func (w *wayOut) passes(pair placePair, p *geo.Plan, m *geo.Meter) bool {
	switch {
	case w == nil || !slices.ContainsFunc(w.leaving, func(e *Entry) bool { return e.Flight == pair.flight }):
		return false
	case pair.Course == noCourse:
		return pair.Dated == 0 // It is a declared volume, which has no middle.
	case pair.Course != offPlan, !isCylinder(pair.Space.Volume(pair.j)):
		return false
	}
	middle := pair.around(keepOffM, nearHeightM)
	middle.End = spaceSpan
	near, err := geo.NewPlan([]geo.Volume{middle})
	return err == nil && !m.OutlinesOverlap(p, pair.i, near, 0)
}
