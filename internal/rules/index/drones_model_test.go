package index

// This file flies one drone by a seed, with several sources on bad links, while its operator and its provider do all that they may.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rules/geo"
)

const sortieSeconds, departsAt = 200, 25

// truth is where the drone is in one second.
type truth struct {
	xM, yM           float64
	onGround, parked bool
}

// device is a source, and all that the model knows of it.
type device struct {
	source uint16
	// every and lag are the most seconds between its reports, and on their way.
	every, lag, next int
	// pass is the number of the one that it has, and shown that of the last which the pool has taken as the present one, or -1.
	pass, shown int
	usesPass    bool
	// isKnown says that the pool has logged one of its reports, and last is the second of its latest to arrive, or -1.
	isKnown bool
	last    int
	// isHeld says that the last was answered as keeping its place.
	isHeld bool
}

// signal is a report on its way.
type signal struct {
	*device
	made, arrives int
	// withPass is the number of the pass that comes with it, or -1 for a credential.
	withPass int
}

type sortie struct {
	pool
	rng     *rand.Rand
	flight  *Entry
	track   []truth
	devices []*device
	air     []signal
	// pass is the number of the flight's present one.
	pass int
	// isPunctual says that nothing happens which may raise an alarm.
	isPunctual bool
	story      []string
}

func TestADroneKeepsItsSkyWhateverHappensToItsFlight(t *testing.T) {
	t.Parallel()
	effort.EachSeed(t, effort.Pick[uint64](40, 400, 5000), func(t *testing.T, seed uint64) {
		s := newSortie(t, seed)
		defer func() {
			for i := 0; t.Failed() && i < len(s.story); i++ {
				t.Log(s.story[i])
			}
		}()
		for now := range sortieSeconds {
			s.tick(int64(now) * second)
			s.transmit(now)
			if isShifted := s.meddle(now); isShifted {
				require.True(t, s.track[now].onGround && s.track[min(now+1, sortieSeconds-1)].onGround, "a shift has moved a drone that is up, or about to be")
				return
			}
			s.judge()
		}
		require.NoError(t, s.Verify())
	})
}

// A lone device has a link of under 3 s, but holds up some reports for much longer. It falls silent once it has said `parked`.
func TestAParkedDroneKeepsNoPlaceHoweverItsReportsCame(t *testing.T) {
	t.Parallel()
	effort.EachSeed(t, effort.Pick[uint64](20, 100, 2000), func(t *testing.T, seed uint64) {
		const parksAt = 40
		p, rng := newPool(t), rand.New(rand.NewPCG(seed, 0))
		var route []geo.Volume
		for made := int64(0); made <= parksAt; made += 5 {
			route = append(route, disc(1000+15*float64(parksAt-made), 1000, 90, (made-60)*second, (made+90)*second))
		}
		f := p.fly("a", flight("f", route...))
		link, source := rng.Int64N(3*second), uint16(rng.IntN(2))
		arrivals := map[int][]int{}
		for made := range parksAt {
			sent := min(made+oneOf(rng, 0, 0, 0, 6, 20), parksAt)
			arrivals[sent] = append(arrivals[sent], made)
		}
		for now := range parksAt + 1 {
			p.tick(int64(now)*second + link)
			for _, made := range arrivals[now] {
				p.tell(f, 1000+15*float64(parksAt-made), Report{Time: t0 + int64(made)*second, Source: source})
			}
		}
		p.tell(f, 1000, Report{Time: t0 + parksAt*second, Source: source, Parked: true})
		require.Empty(t, p.Get(f.ID).Places)
	})
}

func newSortie(t *testing.T, seed uint64) *sortie {
	s := &sortie{pool: newPool(t), rng: rand.New(rand.NewPCG(seed, 0)), isPunctual: seed%3 == 0}
	s.track = s.drawTrack()
	planEnds := sortieSeconds
	if !s.isPunctual && s.rng.IntN(2) == 0 {
		planEnds = departsAt + 20 + s.rng.IntN(100)
	}
	s.flight = s.withPass(flight("f", s.volumes(planEnds, 150)...))
	if straysAt := departsAt + s.rng.IntN(2*sortieSeconds); !s.isPunctual {
		for now := straysAt; now < sortieSeconds; now++ {
			if s.track[now].yM = s.track[now-1].yM; !s.track[now].onGround {
				s.track[now].yM += 15
			}
		}
	}
	for n := range 1 + s.rng.IntN(3) {
		d := &device{source: uint16(n), every: oneOf(s.rng, 1, 5, 20), lag: oneOf(s.rng, 0, 2, 15), shown: -1, last: -1, usesPass: s.rng.IntN(3) > 0}
		s.devices = append(s.devices, d)
	}
	return s
}

func oneOf(rng *rand.Rand, values ...int) int { return values[rng.IntN(len(values))] }

// drawTrack flies east at 15 m/s, with stops. A drone that has said `parked` stays down for 5 s.
func (s *sortie) drawTrack() (track []truth) {
	stand := func(xM float64, seconds int) {
		isDisarmed := s.rng.IntN(2) == 0
		for left := seconds; left > 0; left-- {
			track = append(track, truth{xM, 1000, true, isDisarmed && left > 5})
		}
	}
	stand(1000, departsAt+s.rng.IntN(10))
	for xM := 1000.0; len(track) < sortieSeconds; xM += 15 {
		if track = append(track, truth{xM: xM, yM: 1000}); s.rng.IntN(50) == 0 {
			stand(xM, 6+s.rng.IntN(70))
		}
	}
	return track[:sortieSeconds]
}

// volumes follow the track's way east until a second, with 20 s to spare either way.
func (s *sortie) volumes(until int, radiusM float64) []geo.Volume {
	volumes := []geo.Volume{disc(1000, 1000, 30, (departsAt-5)*second, (departsAt+15)*second)}
	for from := departsAt; from < until; from += 5 {
		volumes = append(volumes, disc(s.track[from].xM, 1000, radiusM, int64(max(from-20, departsAt))*second, int64(from+25)*second))
	}
	return volumes
}

func (s *sortie) note(format string, args ...any) {
	s.story = append(s.story, fmt.Sprintf("%d s: ", (s.Present()-t0)/second)+fmt.Sprintf(format, args...))
}

// transmit makes the reports of one second, and delivers those that arrive in it, in any order.
func (s *sortie) transmit(now int) {
	for _, d := range s.devices {
		if now < d.next {
			continue
		}
		d.next = now + 1 + s.rng.IntN(d.every)
		if !s.isPunctual && s.rng.IntN(60) == 0 {
			d.next += 90
		}
		withPass := d.pass
		if !d.usesPass {
			withPass = -1
		}
		for range oneOf(s.rng, 1, 1, 1, 2) {
			s.air = append(s.air, signal{d, now, now + s.rng.IntN(d.lag+1), withPass})
		}
	}
	s.rng.Shuffle(len(s.air), func(i, j int) { s.air[i], s.air[j] = s.air[j], s.air[i] })
	s.air = slices.DeleteFunc(s.air, func(g signal) bool {
		if g.arrives == now {
			s.deliver(g)
		}
		return g.arrives == now
	})
}

// taker returns the flight or its trail.
func (s *sortie) taker() *Entry {
	if e := s.Get(s.flight.ID); !e.State.Closed() {
		return e
	}
	return s.Trail(s.flight.ID)
}

// deliver does what a node does, and checks that a drone's latest report from the air is held unless the manual says otherwise.
func (s *sortie) deliver(g signal) {
	was, e, party := s.track[g.made], s.taker(), "a"
	r := Report{Point: at(was.xM, was.yM), AltitudeM: 50, Time: t0 + int64(g.made)*second, Source: g.source, OnGround: was.onGround, Parked: was.parked}
	isReplaced := g.withPass >= 0 && g.withPass != s.pass
	c, needed := s.Judge(e, r)
	isHeld := c.Stands != 0
	switch {
	case isReplaced && !e.TakesReplaced(KeyOfPass(nthPass(uint64(g.withPass))), g.source):
		needed, isHeld = false, false
	case isReplaced:
		c, needed, isHeld = s.JudgeUnvouched(e, r)
	case g.withPass >= 0:
		needed = needed || e.AwaitsPassFrom(g.source)
	}
	if needed {
		if g.withPass >= 0 {
			party, c.Proof = "c", ProvePass(nthPass(uint64(g.withPass)), e.ID, "c")
		}
		v := s.send(party, c)
		require.True(s.t, v.Outcome == Done || v.Outcome == Forbidden && isReplaced, v.Reason)
		isHeld = v.HoldsPlace
		if g.isKnown = g.isKnown || isHeld; !isReplaced {
			g.shown = max(g.shown, g.withPass)
		}
	}
	s.note("source %d, made at %d, pass %d, %+v: logged %t, held %t, %v", g.source, g.made, g.withPass, was, needed, isHeld, s.taker().State)
	if g.made <= g.last {
		return
	}
	g.last, g.isHeld = g.made, isHeld
	hasNewerPass := func(d *device) bool { return d.shown > g.withPass }
	mayBeThief := isReplaced && (hasNewerPass(g.device) || !g.isKnown && slices.ContainsFunc(s.devices, hasNewerPass))
	require.True(s.t, isHeld || was.onGround || mayBeThief, "the report holds no place")
}

// meddle does at most one thing to the flight, and returns whether a shift has moved it.
func (s *sortie) meddle(now int) (isShifted bool) {
	e := s.Get(s.flight.ID)
	switch draw := s.rng.IntN(200); {
	case draw < 10:
		s.reload()
	case draw < 20:
		d := s.devices[s.rng.IntN(len(s.devices))]
		if d.usesPass = s.rng.IntN(3) > 0; !e.State.Closed() { // A closed flight gives no pass.
			d.pass = s.pass
		}
	case draw < 24 && !s.isPunctual:
		s.pass++
		s.note("revocation %d", s.pass)
		s.replacePass(e, uint64(s.pass))
	case e.State.Closed():
	case draw < 26 && !s.isPunctual:
		s.note("cancellation")
		s.must(Done, "a", &Close{ID: e.ID, State: Cancelled})
	case draw < 30:
		s.note("change")
		s.must(Done, "a", flight("f", s.volumes(sortieSeconds, 150+float64(now))...).over(e).with(func(c *Commit) { c.Seal = e.Seal }))
	case draw < 90 && now >= departsAt-3:
		return s.must(Done, "a", s.shift(hour, e)).Shifted[0].Outcome == Done
	}
	return false
}

func (s *sortie) judge() {
	for _, d := range s.devices {
		if d.isHeld {
			was := s.track[d.last]
			require.True(s.t, s.refusesAt(was.xM, was.yM), "a rival is cleared onto the last report of source %d, from %d s", d.source, d.last)
		}
	}
	if s.isPunctual {
		require.Equal(s.t, Activated, s.Get(s.flight.ID).State)
		require.Empty(s.t, s.Hazards(s.flight.ID))
	}
}
