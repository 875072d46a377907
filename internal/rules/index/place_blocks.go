package index

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/pooltime"
	"github.com/airpact/airpact/internal/rules/space"
)

// One test says whom a place blocks. It serves filings, changes, activations, dry runs, windows and advice.
//
// A place is booked if its flight's plan is sure to hold it whenever the command is answered. It then blocks nothing,
// since the plan does that. So a punctual drone takes no sky beyond its plan. Any other place blocks each volume of
// another flight that overlaps it, is not over, and starts within placeGuard of the answer. That holds at every
// priority. A drone in the air may keep an overlap that it has, as with a hazard.
//
// One clock can put the answer a year ahead, when no place is booked and every volume has started. So a command is
// refused only by the time that most clocks allow. If a place would block it only by a later time, it waits.
//
// A place is not published: it flags nobody, needs no token, and no query finds it.

const (
	// placeGuard is how far past the answer a place blocks. By then silence has given its drone a published hazard.
	placeGuard = LinkLife + 2*AnswerTime
	// maxPlacePairs bounds the work of one test, and maxPlacesShown what a refusal lists.
	maxPlacePairs, maxPlacesShown = 1 << 16, 64
	// placePairWork is what a volume and a place near it cost before their outlines are compared.
	placePairWork = 30
)

// notSeenToLeave is the reason of a refusal that only places have caused.
const notSeenToLeave = "a drone has not been seen to leave this place: try again after its next report"

// placeIndex finds places by where they are. It follows from the entries, so no snapshot holds it.
type placeIndex struct {
	// mu lets a read see one place give way to the next at once.
	mu      sync.RWMutex
	index   space.Index[placed]
	handles map[*Place]placeHandle
	count   atomic.Int64
	// shownLatest is the latest possible time, as the last whole command left it.
	shownLatest atomic.Int64
	shownTimes  atomic.Pointer[placeTimes]
}

// placeTimes are the other times that a place is judged by.
type placeTimes struct {
	pooltime.Doubt
	// come is Clock.SurelyCome, and read is Clock.LatestRead.
	come, read int64
}

func (x *placeIndex) show(times placeTimes) {
	if was := x.shownTimes.Load(); was == nil || *was != times {
		x.shownTimes.Store(new(times))
	}
}

type placeHandle struct {
	placed
	handle space.Handle
}

// placed is a place, and whose it is.
type placed struct {
	*Place
	flight ID
	owner  string
}

// replace follows a change of entry. Either may be nil.
func (x *placeIndex) replace(old, e *Entry) {
	var was, is Places
	if old != nil {
		was = old.Places
	}
	if e != nil {
		is = e.Places
	}
	if slices.Equal(was, is) {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, p := range was {
		if !slices.Contains(is, p) {
			x.index.Remove(x.handles[p].handle)
			delete(x.handles, p)
		}
	}
	for _, p := range is {
		if !slices.Contains(was, p) {
			whose := placed{p, cmp.Or(e.Flight, e.ID), e.Owner}
			x.handles[p] = placeHandle{whose, x.index.Insert(p.Space, whose)}
		}
	}
	x.count.Store(int64(len(x.handles)))
}

func (x *placeIndex) has(p *Place) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	_, found := x.handles[p]
	return found
}

// placeTest is that test, as of one command.
type placeTest struct {
	places *placeIndex
	self   ID
	// flying is the plan in force, if the flight's drone may be in the air.
	flying *geo.Plan
	// wayOut is the command's, or nil.
	wayOut *wayOut
	// now is pool time. The command is answered by mayBeBy even if only one clock is right, and
	// by is the same unless that is far past the present. by <= mayBeBy.
	now, by, mayBeBy int64
	// A place from before the Seq steppedAt may be as late as steppedBy, by one clock: see pooltime/lone_step.go.
	steppedAt uint64
	steppedBy int64
	// before, unless it is zero, leaves out the places from that Seq on.
	before uint64
	// come is the time by which a volume has begun.
	come    int64
	version versions.Pool
	// run is run time.
	run int64
	// work is what the test has cost so far, which is the same at every node.
	work int64
}

// placeTest reads the times as the last whole command left them. Only a reading of a clock moves them.
func (s *state) placeTest(self ID, flying *geo.Plan, answerBy int64) *placeTest {
	times := s.places.shownTimes.Load()
	t := &placeTest{places: &s.places, self: self, flying: flying, now: s.shownNow.Load(), come: times.come, version: s.version(), run: s.shownSteady.Load()}
	answerBy = min(answerBy, lastTime)
	t.mayBeBy = max(answerBy, s.places.shownLatest.Load()+AnswerTime)
	if times.SteppedAt != 0 && t.version >= 5 {
		t.steppedAt, t.steppedBy, t.mayBeBy = times.SteppedAt, t.mayBeBy, max(answerBy, times.Latest+AnswerTime)
	}
	t.by = min(t.mayBeBy, s.shownPresent.Load()+MaxForesight+AnswerTime)
	return t
}

// guardEnds is when places stop blocking. It moves in steps, so that it is mostly the same when a command is sent again.
func (t *placeTest) guardEnds() int64 {
	if t.version < 5 {
		return t.by + placeGuard
	}
	return (t.by + placeGuard + AnswerTime - 1) / AnswerTime * AnswerTime
}

func (t *placeTest) booked(p *Place) bool { return p.since <= t.come && t.by < p.due }

// mayBlock reports whether volume j of a place blocks a volume that overlaps it. No plan holds a fringe, so that blocks even in a booked place.
func (t *placeTest) mayBlock(p placed, j int, mine geo.Extent) bool {
	switch {
	case p.flight == t.self, p.begins > t.run:
		return false
	case t.before != 0 && p.seq >= t.before:
		return false
	case t.booked(p.Place):
		return p.isFringe(j) && !p.mayFollow(mine)
	}
	return true
}

// placePair is volume i of a plan, and volume j of a place whose box and heights it meets.
type placePair struct {
	placed
	i, j int
}

// pairs returns those that may block a plan, in an order that every node shares. It returns false if there are too many.
func (t *placeTest) pairs(p *geo.Plan) (pairs []placePair, ok bool) {
	t.places.mu.RLock()
	defer t.places.mu.RUnlock()
	near := 0
	for i := 0; i < p.Len() && near <= maxPlacePairs; i++ {
		mine := p.Extent(i)
		if !t.isGuarded(mine) {
			continue
		}
		t.places.index.Search(p, i, 0, spaceSpan, func(found placed, j int) bool {
			if found.isBeside(j, p, i) {
				near++
				if t.mayBlock(found, j, mine) {
					pairs = append(pairs, placePair{found, i, j})
				}
			}
			return near <= maxPlacePairs
		})
	}
	t.work += int64(placePairWork * near)
	if near > maxPlacePairs {
		return nil, false
	}
	slices.SortFunc(pairs, func(a, b placePair) int { return cmp.Or(a.compare(b.placed), a.i-b.i, a.j-b.j) })
	return pairs, true
}

// isGuarded reports whether a volume has some of the time for which a place blocks.
func (t *placeTest) isGuarded(mine geo.Extent) bool {
	return mine.End > t.now && mine.Start < t.guardEnds()
}

// isBeside reports whether volume j of the place meets the box and the heights of volume i of a plan.
func (p *Place) isBeside(j int, plan *geo.Plan, i int) bool {
	return level(plan.Extent(i), p.Space.Extent(j)) && plan.Box(i).Meets(p.Space.Box(j))
}

func (p placed) compare(other placed) int {
	return cmp.Or(p.flight.Compare(other.flight), slices.Compare(p.digest[:], other.digest[:]))
}

// blocking is what the test finds.
type blocking struct {
	// places has one of each flight's, as a refusal shows it.
	places []*Entry
	// delay is how much later the plan must be to pass them all.
	delay int64
	// volumes are those of the plan that are blocked. One may be listed twice.
	volumes []int
	// crowded says that there were too many places near the plan to tell.
	crowded bool
}

// against finds the places that block a plan. Once its work is spent, any whose box meets a volume's does.
func (t *placeTest) against(sh *shape) (b blocking) {
	if t.places.count.Load() == 0 {
		return b
	}
	p := sh.Plan
	pairs, ok := t.pairs(p)
	if !ok && t.version >= 5 {
		pairs, ok = t.pairsInCrowd(p)
	}
	if len(pairs) == 0 {
		return blocking{crowded: !ok}
	}
	m, budget := geo.NewMeter(maxDraw), keepBudget
	var k *keeper
	if t.flying != nil {
		k = newKeeper(t.flying, sh, false)
	}
	kept := func(pair placePair) bool {
		shared, theirs := p.Extent(pair.i), pair.Space.Extent(pair.j)
		shared.Start, shared.End = max(shared.Start, t.now), min(shared.End, t.guardEnds())
		shared.FloorM, shared.CeilingM = max(shared.FloorM, theirs.FloorM), min(shared.CeilingM, theirs.CeilingM)
		return k != nil && k.extentHeldFrom(t.now, shared, pair.i, pair.Space, pair.j, &budget, m) == t.now
	}
	passes := func(pair placePair) bool {
		return !m.OutlinesOverlap(p, pair.i, pair.Space, pair.j) || t.wayOut.passes(pair, p, m) || kept(pair)
	}
	for _, pair := range pairs {
		if !m.Over() && passes(pair) && !m.Over() {
			continue
		}
		b.delay = max(b.delay, t.guardEnds()-p.Extent(pair.i).Start)
		b.volumes = append(b.volumes, pair.i)
		if n := len(b.places); n == 0 || n < maxPlacesShown && b.places[n-1].Flight != pair.flight {
			b.places = append(b.places, t.shown(pair.placed))
		}
	}
	t.work += min(m.Spent(), maxDraw)
	b.crowded = !ok && len(b.places) == 0
	return b
}

// mustWait reports whether a place would block a plan, were the latest clock the right one.
func (t *placeTest) mustWait(sh *shape) bool {
	return t.blocksBy(sh, t.mayBeBy, 0) || t.steppedAt != 0 && t.blocksBy(sh, t.steppedBy, t.steppedAt)
}

// blocksBy is the test at a later time, of the places before a Seq, or of all if that is zero.
func (t *placeTest) blocksBy(sh *shape, by int64, before uint64) bool {
	if by == t.by {
		return false
	}
	late := *t
	late.by, late.before = by, before
	b := late.against(sh)
	t.work = late.work
	return b.crowded || len(b.places) > 0
}

// shown returns a place as a hazard that lasts for as long as it blocks.
func (t *placeTest) shown(p placed) *Entry {
	until := t.guardEnds()
	token := newToken(p.flight, math.MaxUint64)
	return &Entry{
		ID: NewID(token[:]), Kind: Hazard, State: Nonconforming, Drawing: asPlace, Owner: p.owner, Custodian: p.owner, Token: token, Version: 1,
		Plan: p.Space.Shift(until - spaceSpan), Flight: p.flight, StateSince: t.now, Expires: until,
	}
}

// bar tells a survey up to which delay places block its plan. A survey that was made with another must be made afresh.
// barred is the delay up to which something else does, and closed are further delays.
func (t *placeTest) bar(v *survey, barred int64, closed []delays) {
	var later []delays
	if t.places.count.Load() > 0 {
		later = t.barredLater(v)
		switch delay := t.against(v.firstShape()).delay; {
		case delay <= 0:
		case t.version < 5:
			barred = max(barred, (v.from+delay)/AnswerTime*AnswerTime+AnswerTime)
		default:
			barred = max(barred, v.from+delay)
		}
	}
	for _, d := range merged(closed) {
		if d.from > v.from {
			later = append(later, d)
		} else if d.to > v.from {
			barred = max(barred, d.to)
		}
	}
	if later = merged(later); barred != v.barred || !slices.Equal(later, v.barredLater) {
		v.barred, v.barredLater, v.s = barred, later, nil
	}
}

// barredLater returns the delays at which places block the volumes that are over at a survey's least delay.
//
// A plan's first volume has just ended, on a drone's place, and its second must wait 40 s for another flight. That delay
// brings the first back. So each such volume is tested as it comes back, and is barred from then until the guard ends.
func (t *placeTest) barredLater(v *survey) (barred []delays) {
	if t.version < 5 {
		return nil
	}
	var back []geo.Volume
	var guarded []delays
	for i := range v.asked.Len() {
		if start, end := v.asked.Times(i); end+v.from <= t.now {
			d, volume := delays{t.now + 1 - end, t.guardEnds() - start}, v.asked.Volume(i)
			volume.Start, volume.End = start+d.from, end+d.from
			back, guarded = append(back, volume), append(guarded, d)
		}
	}
	if len(back) == 0 {
		return nil
	}
	p, err := geo.NewPlan(back)
	if err != nil {
		return nil
	}
	for _, i := range t.against(newShape(p)).volumes {
		barred = append(barred, guarded[i])
	}
	return merged(barred)
}

// merged returns the same delays as ranges that are apart, and in order.
func merged(all []delays) (apart []delays) {
	slices.SortFunc(all, func(a, b delays) int { return cmp.Compare(a.from, b.from) })
	for _, d := range all {
		if n := len(apart); n > 0 && d.from <= apart[n-1].to {
			apart[n-1].to = max(apart[n-1].to, d.to)
		} else {
			apart = append(apart, d)
		}
	}
	return apart
}

// joinedTo adds the places to a refusal's conflicts, but not where those name the same flight already.
func (b blocking) joinedTo(conflicts []*Entry) []*Entry {
	if len(b.places) == 0 {
		return conflicts
	}
	named := map[ID]bool{}
	for _, e := range conflicts {
		named[cmp.Or(e.Flight, e.ID)] = true
	}
	conflicts = append(conflicts, slices.DeleteFunc(b.places, func(e *Entry) bool { return named[e.Flight] })...)
	slices.SortStableFunc(conflicts, func(a, b *Entry) int { return a.ID.Compare(b.ID) })
	return conflicts
}

func tooManyPlaces() *Verdict {
	return because(Invalid, "volumes: too many drones are in the air round them: ask for less")
}

// level reports whether two extents share some height.
func level(a, b geo.Extent) bool { return a.FloorM < b.CeilingM && b.FloorM < a.CeilingM }
