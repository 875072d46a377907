package index

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/airpact/airpact/internal/rules/geo"
)

// model is the sky as an observer knows it, judged by comparing every pair of volumes.
type model map[ID]*Entry

func (m model) Reset(Position) {}

func (m model) Changed(c Change) {
	if c.New == nil {
		delete(m, c.Old.ID)
	} else {
		m[c.New.ID] = c.New
	}
}

func bruteOverlap(a, b *geo.Plan) bool {
	for i := range a.Len() {
		for j := range b.Len() {
			if geo.Overlap(a, i, b, j) {
				return true
			}
		}
	}
	return false
}

func (m model) overlapping(id ID, p *geo.Plan, keep func(*Entry) bool) []*Entry {
	var found []*Entry
	for _, other := range slices.SortedFunc(maps.Keys(m), ID.Compare) {
		if e := m[other]; e.ID != id && e.Flight != id && keep(e) && bruteOverlap(p, e.Plan) {
			found = append(found, e)
		}
	}
	return found
}

// blockers are what a plan that keeps no overlap must avoid.
func (m model) blockers(c *Commit, p *geo.Plan) []*Entry {
	return m.overlapping(c.ID, p, func(e *Entry) bool {
		return e.Kind != Reservation || e.Priority >= c.Priority
	})
}

// bruteKeeps reports whether next overlaps other only inside old. It looks at each time and height at which an old volume begins or ends.
func bruteKeeps(old, next, other *geo.Plan) bool {
	for i, a := range next.Volumes() {
		for j, b := range other.Volumes() {
			if !geo.Overlap(next, i, other, j) {
				continue
			}
			times, heights := []int64{max(a.Start, b.Start)}, []float64{max(a.FloorM, b.FloorM)}
			for _, o := range old.Volumes() {
				times, heights = append(times, o.Start, o.End), append(heights, o.FloorM, o.CeilingM)
			}
			for _, t := range times {
				for _, h := range heights {
					holds := func(v geo.Volume) bool { return v.Start <= t && t < v.End && v.FloorM <= h && h < v.CeilingM }
					var around []int
					same := false
					for n, o := range old.Volumes() {
						if holds(o) {
							around, same = append(around, n), same || geo.SameOutline(old, n, next, i)
						}
					}
					if holds(a) && holds(b) && !same && !unmetered().SharedLiesIn(next, i, other, j, old, around, new(1<<30)) {
						return false
					}
				}
			}
		}
	}
	return true
}

// conflicts are the blockers of a plan, less those that it may keep.
func (m model) conflicts(in pool, c *Commit, p *geo.Plan) []*Entry {
	old := m[c.ID]
	return m.withDrones(in, c.ID, p, slices.DeleteFunc(m.blockers(c, p), func(e *Entry) bool {
		mayKeep := old != nil && old.Kind == Reservation && old.State != Accepted && (e.Kind != Reservation || e.Priority > c.Priority)
		return mayKeep && bruteKeeps(old.Plan, p, e.Plan)
	}))
}

// firstToBegin returns the first that is listed of the volumes which begin a plan.
func firstToBegin(p *geo.Plan) (first int) {
	for i, v := range p.Volumes() {
		if v.Start < p.Volume(first).Start {
			first = i
		}
	}
	return first
}

// isKnownAloft is the manual's "known to be in the air": it is off nominal, or a report from the air has left it a place.
func isKnownAloft(e *Entry) bool {
	return e.State == Nonconforming || e.State == Contingent || slices.ContainsFunc(e.Places, func(p *Place) bool { return p.Course != noCourse })
}

// isDownAtStartOf reports whether a drone's last word is `ground`, within 100 m of the box in which a plan begins.
func isDownAtStartOf(e *Entry, p *geo.Plan) bool {
	if e == nil || e.landing.dated == 0 || isKnownAloft(e) {
		return false
	}
	return e.landing.box().Grown(100).Meets(p.Box(firstToBegin(p)))
}

// cannotWait is the manual's rule that an activated flight whose plan has begun is never postponed,
// unless its drone has only ever said `ground`, on its first pad, and lately or after its time to leave.
func cannotWait(e *Entry, present int64) bool {
	if e == nil || !e.State.Flying() {
		return false
	}
	first := firstToBegin(e.Plan)
	start, end := e.Plan.Times(first)
	switch {
	case isKnownAloft(e):
		return true
	case start > present+ClockLead:
		return false
	case e.heard != 0, !isSmall(e.Plan, first), !isDownAtStartOf(e, e.Plan):
		return true
	}
	isLeftBehind := e.landing.dated > end
	for i := range e.Plan.Len() {
		from, to := e.Plan.Times(i)
		if from <= e.landing.dated && e.landing.dated < to && e.Plan.Box(i).Meets(e.landing.box().Grown(100)) {
			isLeftBehind = false
		}
	}
	return e.landing.dated <= present-10*second && !isLeftBehind
}

// closingPad lists the restrictions that are now over the pad of a waiting flight whose take-off is over.
func (m model) closingPad(p pool, c *Commit, whole *geo.Plan) []*Entry {
	if old := p.Get(c.ID); c.Source != FromFlight || cannotWait(old, p.Present()) && !isDownAtStartOf(old, whole) {
		return nil
	}
	return m.overMissedPad(p, c.ID, whole, p.Now())
}

func (m model) overMissedPad(p pool, self ID, whole *geo.Plan, leaves int64) []*Entry {
	first := whole.Volume(firstVolume(whole))
	over, counts := p.Present(), true
	if p.PoolVersion() < 7 {
		over, counts = p.Now(), p.PoolVersion() >= 5 && isSmall(whole, firstVolume(whole))
	}
	if !counts || first.End > over {
		return nil
	}
	first, _ = firstPad(p.PoolVersion(), whole, nil, over)
	first.Start, first.End = leaves, max(leaves, p.Present())+1
	return m.overlapping(self, plan(first), func(e *Entry) bool { return e.Kind == Restriction })
}

// expect tries every delay that puts the start of a volume at the end of another, and the least that drones allow.
// It returns the plan that would be granted too.
func (m model) expect(p pool, party string, c *Commit) (*Verdict, *geo.Plan) {
	now, window, least := p.Now(), c.Window, m.leastDelay(p, c)
	if cannotWait(p.Get(c.ID), p.Present()) { // Observers are not told of places.
		window = 0
	}
	var missed int64 // A waiting flight's take-off that is over moves to the present, in steps of 10 s.
	if first := c.Plan.Extent(firstVolume(c.Plan)); p.PoolVersion() >= 5 && p.Get(c.ID) != nil && first.End <= now {
		for first.Start+missed < now && missed < window {
			missed = min(missed+10*second, window)
		}
	}
	least = max(least, missed)
	if start, _ := c.Plan.Span(); missed == 0 && len(m.closingPad(p, c, c.Plan)) > 0 {
		least = max(least, (now-start+10*second-1)/(10*second)*10*second)
	}
	tries := []int64{least}
	for _, v := range c.Plan.Volumes() {
		if v.End <= now { // A delay may bring it back onto a place.
			tries = append(tries, guardEnds(p)-v.Start)
		}
	}
	for _, e := range m {
		for _, theirs := range e.Plan.Volumes() {
			for i := range c.Plan.Len() {
				if start, _ := c.Plan.Times(i); theirs.End > start && theirs.End-start <= window {
					tries = append(tries, theirs.End-start)
				}
			}
		}
	}
	for _, provider := range p.Charter().Providers {
		for _, closure := range p.Terms(provider.ID) {
			for _, v := range c.Plan.Volumes() {
				tries = append(tries, closure.End-v.Start)
			}
		}
	}
	slices.Sort(tries)
	v := &Verdict{WindowFull: window > 0, Delay: missed}
	for _, delay := range slices.Compact(tries) {
		if _, end := c.Plan.Span(); end+missed <= now {
			break
		}
		isOpen := least <= delay && delay <= window && !m.comesBackOntoADrone(p, c, delay)
		isClosed := func() bool {
			return p.PoolVersion() >= 6 && len(closedAt(p, party, c, c.Plan.Shift(missed), delay-missed, now)) > 0
		}
		if isOpen && len(m.blockers(c, withoutPast(c.Plan.Shift(delay), now))) == 0 && !isClosed() {
			v.Delay, v.WindowFull = delay, false
			break
		}
	}
	whole := c.Plan.Shift(v.Delay)
	granted := whole
	published := slices.DeleteFunc(m.conflicts(p, c, whole), (*Entry).unlisted)
	if _, end := whole.Span(); end > now && (len(published) > 0 || len(closedTo(p, party, c, whole, geo.Always)) > 0) {
		granted = withoutPast(whole, now)
	}
	v.Conflicts, v.ClosedRegions = m.conflicts(p, c, granted), closedTo(p, party, c, whole, now)
	v.Conflicts = joined(v.Conflicts, m.closingPad(p, c, whole))
	v.WindowFull = v.WindowFull && len(v.Conflicts) > 0
	v.Missed = m.overlapping(c.ID, granted, func(e *Entry) bool { return !slices.Contains(c.Key, e.Token) })
	return v, granted
}

func (m model) checkCommit(t require.TestingT, p pool, party string, c *Commit) {
	want, granted := m.expect(p, party, c)
	dry := p.Check(party, c)
	checkOutranking := m.checkOutranking(t, p, party, c, want)
	got := p.send(party, c)
	checkOutranking(got)
	if !slices.Contains([]Outcome{Created, Done, Refused, Deferred}, got.Outcome) {
		return
	}
	require.Equal(t, ids(want.Conflicts...), ids(got.Conflicts...))
	require.Equal(t, ids(want.Missed...), ids(got.Missed...))
	require.ElementsMatch(t, want.ClosedRegions, got.ClosedRegions)
	require.Equal(t, len(want.Conflicts)+len(want.Missed)+len(want.ClosedRegions) > 0, got.Outcome == Refused)
	require.Equal(t, []any{want.Delay, want.WindowFull, ids(want.Conflicts...)}, []any{dry.Delay, dry.WindowFull, ids(dry.Conflicts...)})
	if got.Outcome.OK() {
		require.Equal(t, granted.Volumes(), got.Entry.Plan.Volumes())
	}
}

func (m model) checkQuery(t require.TestingT, p pool, area *geo.Plan) {
	var want []Match
	for _, e := range m.overlapping(idOf("none"), area, func(*Entry) bool { return true }) {
		match := Match{Entry: e}
		for i := range e.Plan.Len() {
			if geo.Overlap(area, 0, e.Plan, i) {
				match.Volumes = append(match.Volumes, i)
			}
		}
		want = append(want, match)
	}
	for _, query := range []func(*geo.Plan, ID, int) Page{p.Query, p.scanned} {
		page := query(area, ID{}, 2)
		got := page.Matches
		for page.Next != (ID{}) {
			page = query(area, page.Next, 2)
			got = append(got, page.Matches...)
		}
		require.True(t, slices.EqualFunc(want, got, func(a, b Match) bool {
			return a.Entry.ID == b.Entry.ID && a.Entry.Cursor == b.Entry.Cursor && slices.Equal(a.Volumes, b.Volumes)
		}), "want %v, got %v", want, got)
	}
}

func TestAgainstBruteForce(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		g := newTraffic(newPool(t), rapid.Uint64().Draw(t, "seed"))
		g.compareWithModel(t, rapid.IntRange(100, 250).Draw(t, "commands"))
	})
}

func (g *traffic) compareWithModel(t require.TestingT, commands int) {
	p, m := g.pool, model{}
	p.Observe(m)
	for range commands {
		party, c := g.next()
		if commit, ok := c.(*Commit); ok && commit.Kind == Reservation {
			m.checkCommit(t, p, party, commit)
		} else if _, ok := c.(*Activate); ok {
			if v := p.send(party, c); v.Outcome == Done || v.Outcome == Refused {
				m.checkActivation(t, p, v)
			}
		} else {
			p.send(party, c)
		}
		m.checkQuery(t, p, plan(g.volume()))
	}
	require.NoError(t, p.Verify())
}

// told is a verdict as text, with each entry as its digest.
func told(v *Verdict) string {
	var b bytes.Buffer
	fmt.Fprintln(&b, v.Outcome, v.Reason, v.Seq, v.ClosedRegions, v.WindowFull, v.Delay)
	for _, entries := range [][]*Entry{{v.Entry}, v.Conflicts, v.Missed, v.Flags, v.Outranks} {
		for _, e := range entries {
			if e != nil {
				fmt.Fprintf(&b, "%x ", e.digest())
			}
		}
		b.WriteByte('\n')
	}
	return b.String()
}

func TestVerdictsDoNotDependOnWhenPrepareRan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, second := newPool(t), newPool(t)
		seed := rapid.Uint64().Draw(t, "seed")
		log, want := newTraffic(first, seed).record(300)
		r, lead := rand.New(rand.NewPCG(seed, 2)), rapid.SampledFrom([]int{3, 20, 300}).Draw(t, "lead")
		requireSameVerdicts(t, second, log, want, r, lead)
		require.Equal(t, first.Hash(), second.Hash())
		require.Equal(t, first.snapshot(), second.snapshot())
		for _, party := range parties {
			require.Equal(t, first.Usage(party), second.Usage(party))
		}
	})
}

func TestPrepareReadsAndSnapshotsRunBesideApply(t *testing.T) {
	first, second := newPool(t), newPool(t)
	log, want := newTraffic(first, 1).record(5000)
	outcomes := map[Outcome]bool{}
	var readers sync.WaitGroup
	var done atomic.Bool
	readers.Go(func() {
		for g := newTraffic(second, 2); !done.Load(); {
			c := g.commit("a", idOf(1), nil)
			second.Check("a", c)
			second.Query(c.Plan, ID{}, 10)
			second.scanned(c.Plan, ID{}, 10)
			second.snapshot()
		}
	})
	defer readers.Wait()
	defer done.Store(true)
	queue := make(chan chan any, 16)
	go func() {
		for _, c := range log {
			result := make(chan any, 1)
			queue <- result
			go func() { result <- second.Prepare(c.Party, c.Command) }()
		}
	}()
	for i, c := range log {
		require.Equal(t, told(want[i]), told(second.Apply(c.Party, <-<-queue).(*Verdict)), "command %d", i)
		outcomes[want[i].Outcome] = true
	}
	require.Equal(t, first.Hash(), second.Hash())
	for _, o := range []Outcome{Created, Done, Repeated, Refused, Deferred, Superseded, NeedsToken, Gone, WrongState, Forbidden} {
		require.True(t, outcomes[o], "the traffic is never %s", o)
	}
}

func TestShapesWrapAroundTheAntimeridianAndThePoles(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		place := rapid.Custom(func(t *rapid.T) geo.Volume {
			v := pad(0, hour)
			v.RadiusM = rapid.SampledFrom([]float64{10, 50_000}).Draw(t, "radius")
			v.Center.Lng = rapid.SampledFrom([]float64{-180, -179.5, -90, 0, 60, 179.5, 180}).Draw(t, "lng")
			v.Center.Lat = rapid.SampledFrom([]float64{-90, 0, 89.8, 90}).Draw(t, "lat")
			return v
		})
		a, b := plan(rapid.SliceOfN(place, 1, 40).Draw(t, "a")...), plan(place.Draw(t, "b"))
		require.Equal(t, bruteOverlap(a, b), !eachOverlap(newShape(a), b, unmetered(), func(int, int) bool { return false }))
	})
}

// A flight that keeps moving within an area, and changing its token, must show
// in every query exactly once and exactly as it was at the query's cursor.
func TestQueryIsOfOneMoment(t *testing.T) {
	p, seen := newPool(t), new(recorder)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.Observe(seen)
	base := seen.resets[0]
	area := plan(rectangle(0, 0, 10_000, 2000, 30*minute, hour))
	var pages []Page
	var reader sync.WaitGroup
	var done atomic.Bool
	reader.Go(func() {
		for len(pages) < 100_000 && !done.Load() {
			pages = append(pages, p.Query(area, ID{}, 10))
		}
	})
	for i := range 2000 {
		where := disc(1000+float64(i%8)*1000, 1000, 30, 0, hour)
		f = p.must(Done, "a", flight("f", where).over(f)).Entry
		where.End = t0 + minute
		p.must(Done, "a", stray(f, Nonconforming, where))
		p.must(Done, "a", &Recover{ID: f.ID})
	}
	done.Store(true)
	reader.Wait()
	for _, page := range pages {
		require.Len(t, page.Matches, 1)
		shown := page.Matches[0].Entry
		require.LessOrEqual(t, shown.Cursor, page.Cursor)
		for _, later := range seen.changes[shown.Cursor-base : page.Cursor-base] {
			require.NotSame(t, shown, later.Old)
		}
	}
}

// scanned answers a query without the spatial index.
func (p pool) scanned(area *geo.Plan, after ID, most int) (page Page) {
	require.NoError(p.t, p.ScanInto(context.Background(), &page, Scan{Areas: []*geo.Plan{area}, After: after}, most))
	return page
}
