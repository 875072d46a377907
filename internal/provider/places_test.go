package provider_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/provider/reports"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// sent is a report as its operator knows it. made is its date less the error that all clocks shared.
type sent struct {
	reports.Position
	made, answered time.Time
}

// sortie is one drone, whose requests reach six nodes late, twice and out of order. It is judged
// only by what was sent, answered and proposed, and by asking for its positions as a rival would.
type sortie struct {
	world
	rng    *rand.Rand
	flight *provider.Flight
	nodes  []*node // two each of the owner, the custodian and a third provider
	calls  sync.WaitGroup

	// The drone's clock is fast by skew, and counts in ticks. ahead is how far every clock has leapt.
	skew, tick, ahead time.Duration
	lng               float64
	reports           []*sent
	probes            int
	// takes is how long a node's commands take to be ordered.
	takes [6]atomic.Int64

	mu sync.Mutex
	// made gives each date's true order, and overtaken is the latest that has been answered or may have been logged.
	made      map[int64]time.Time
	overtaken time.Time
	// owed are the reports from the air that have been answered.
	owed  []sent
	tally *tally
}

// tally counts what the runs have covered.
type tally struct{ answered, logged, changes, asked int }

func oneOf[T any](rng *rand.Rand, all ...T) T { return all[rng.IntN(len(all))] }

func (s *sortie) timeOf(unit time.Duration, counts ...int64) time.Duration {
	return time.Duration(oneOf(s.rng, counts...) * int64(unit))
}

func (s *sortie) now() time.Time { return time.Now().Add(s.ahead) }

// later makes a call at one of some nodes after a delay. The node may have been restarted by then, or may be as it answers.
func (s *sortie) later(nodes []*node, call func(*provider.Provider)) {
	delay, p := s.timeOf(time.Millisecond, 0, 0, 0, 0, 0, 200, 1500, 4000, 15_000, 50_000), oneOf(s.rng, nodes...).Provider
	s.calls.Go(func() {
		time.Sleep(delay)
		call(p)
	})
}

func (s *sortie) overtake(made time.Time) {
	if made.After(s.overtaken) {
		s.overtaken = made
	}
}

// watchLog delays a node's commands, and notes each report that it proposes.
func (s *sortie) watchLog(n int) {
	s.nodes[n].IndexLog.Intercept(func(data []byte) providertest.Fate {
		c, _ := index.Decode(data, false, nil)
		if _, reading := c.(*index.Clock); !reading {
			time.Sleep(time.Duration(s.takes[n].Load()))
		}
		if sight, ok := c.(*index.Sight); ok {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.tally.logged++
			s.overtake(s.made[sight.Dated])
		}
		return providertest.Deliver
	})
}

func (s *sortie) send(r *sent) {
	givesBack := s.rng.IntN(4) == 0
	s.later(s.nodes, func(p *provider.Provider) {
		var err error
		switch {
		case p.ID() != "alpha":
			_, err = providertest.ReporterOf(p).ReportWithPass(s.ctx(), s.flight.Entry.ID, s.flight.Pass, r.Position)
		case givesBack:
			_, err = providertest.ReporterOf(p).GiveBack(s.ctx(), operator, "f", r.Position, 2e6)
		default:
			_, err = providertest.ReporterOf(p).Report(s.ctx(), operator, "f", r.Position)
		}
		if err != nil {
			return
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.tally.answered++
		if s.overtake(r.made); !r.OnGround {
			s.owed = append(s.owed, sent{r.Position, r.made, time.Now()})
		}
	})
}

// fly moves the drone and reports. It mostly keeps to its plan, but also hovers, turns back and strays.
func (s *sortie) fly() {
	var running []geo.Volume
	if e := s.nodes[4].Index.Get(s.flight.Entry.ID); e != nil {
		running = slices.DeleteFunc(e.Plan.Volumes(), func(v geo.Volume) bool { return v.Start > s.now().UnixMicro() || v.End <= s.now().UnixMicro() })
	}
	switch n := s.rng.IntN(40); {
	case n < 20 && len(running) > 0:
		v := oneOf(s.rng, running...)
		s.lng = v.Center.Lng + oneOf(s.rng, 0, 0, 0.9, -0.9)*v.RadiusM/111_320
	case n == 20:
		s.lng += oneOf(s.rng, 0.0004, -0.0012, 0.004, -0.008)
	}
	r := &sent{made: time.Now().Add(s.skew).Truncate(s.tick)}
	r.Position = dated(s.lng, r.made.Add(s.ahead))
	r.OnGround = s.rng.IntN(25) == 0
	s.mu.Lock()
	s.made[r.Time] = r.made
	s.mu.Unlock()
	s.reports = append(s.reports, r)
	s.send(r)
}

// corridor goes east from a place. It may begin later, have tight or wide volumes, and pause.
func (s *sortie) corridor(lng float64) *geo.Plan {
	var volumes []geo.Volume
	start := s.now().Add(s.timeOf(time.Second, -20, -5, -1, -1, 3, 50))
	margin := s.timeOf(time.Second, 0, 2, 10, 30)
	for range 2 + s.rng.IntN(8) {
		stay, radiusM := s.timeOf(time.Second, 1, 3, 10, 30, 100), oneOf(s.rng, 30.0, 100, 100, 700)
		volumes = append(volumes, geo.Volume{
			Center: geo.LngLat{Lng: lng}, RadiusM: radiusM, FloorM: 100, CeilingM: 150,
			Start: start.Add(-margin).UnixMicro(), End: start.Add(stay + margin).UnixMicro(),
		})
		start, lng = start.Add(stay+oneOf[time.Duration](s.rng, 0, 0, 0, 0, 2*time.Second)), lng+0.002
	}
	last := &volumes[len(volumes)-1]
	last.End += oneOf(s.rng, 0, 2*time.Hour).Microseconds()
	plan, err := geo.NewPlan(volumes)
	require.NoError(s, err)
	return plan
}

func (s *sortie) replan() {
	plan := s.corridor(s.lng + oneOf(s.rng, 0, 0, 0, -0.004))
	s.later(s.nodes[:2], func(p *provider.Provider) {
		if _, _, err := p.File(s.ctx(), writes.Duty, operator, "f", &provider.Request{Plan: plan, IfMatch: "*"}); err == nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.tally.changes++
		}
	})
}

// stillOwed returns the answered reports that no later one has overtaken.
func (s *sortie) stillOwed() []sent {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.owed = slices.DeleteFunc(s.owed, func(r sent) bool { return r.made.Before(s.overtaken) || time.Since(r.answered) > 5*time.Minute })
	return slices.Clone(s.owed)
}

func (s *sortie) spot(r sent, after, lasts time.Duration) *geo.Plan {
	start := s.now().Add(after)
	plan, err := geo.NewPlan([]geo.Volume{{Center: r.Point, RadiusM: 1, FloorM: 119, CeilingM: 121, Start: start.UnixMicro(), End: start.Add(lasts).UnixMicro()}})
	require.NoError(s, err)
	return plan
}

// check is the invariant. A filing that is sent now may be answered at any moment of the next five seconds.
func (s *sortie) check(step int) {
	x := s.nodes[4].Index
	clears := func(plan *geo.Plan, priority int) bool {
		c := &index.Commit{Plan: plan, Priority: priority, AnswerBy: s.now().UnixMicro() + index.AnswerTime}
		v, err := x.Reader(context.Background()).Check("charlie", c)
		return err == nil && v.Outcome == index.Done
	}
	for _, r := range s.stillOwed() {
		s.tally.asked++
		for _, after := range []time.Duration{0, 2 * time.Second, 4900 * time.Millisecond} {
			require.False(s, clears(s.spot(r, after, time.Millisecond), 0), "step %d: %+v is free in %v", step, r, after)
		}
		if e := x.Get(s.flight.Entry.ID); e == nil || e.State.Closed() || !e.Plan.Contains(r.Point, 120, s.now().UnixMicro()) {
			require.False(s, clears(s.spot(r, 0, time.Millisecond), 100), "step %d: an emergency is let onto %+v", step, r)
			require.False(s, clears(s.spot(r, 69*time.Second, time.Second), 0), "step %d: %+v is free in 69 s", step, r)
		}
	}
}

// intrude has a rival's node file for an answered position, with its own clock and its own idea of the present.
func (s *sortie) intrude(step int) {
	owed := s.stillOwed()
	if len(owed) == 0 {
		return
	}
	s.probes++
	r, rival, id := oneOf(s.rng, owed...), oneOf(s.rng, s.nodes[2:]...), fmt.Sprint("rival-", s.probes)
	_, _, err := rival.File(s.ctx(), operator, id, &provider.Request{Plan: s.spot(r, 0, 5*time.Second)})
	require.False(s, err == nil && slices.Contains(s.stillOwed(), r), "step %d: %s has cleared a rival onto %+v", step, rival.ID(), r)
	_, _ = rival.Cancel(s.ctx(), operator, id, "")
}

func (s *sortie) setClocks(offset time.Duration, nodes ...*node) {
	for _, n := range nodes {
		n.SetClock(offset)
	}
}

func (s *sortie) restart(off time.Duration, nodes ...int) {
	for _, n := range nodes {
		s.nodes[n].Kill()
	}
	s.wait(off)
	for _, n := range nodes {
		s.nodes[n].Restart(s)
		s.watchLog(n)
	}
}

// clockFault begins a fault, and returns what ends it.
func (s *sortie) clockFault() (end func()) {
	switch first := 2 * s.rng.IntN(3); s.rng.IntN(3) {
	case 0: // One provider's clock is wrong.
		s.setClocks(oneOf(s.rng, time.Hour, -time.Hour, 20*time.Second, -20*time.Second), s.nodes[first:first+2]...)
	case 1: // It stands still while the pool is off.
		s.setClocks(-2*time.Minute, s.nodes[first:first+2]...)
		s.restart(2*time.Minute, 0, 1, 2, 3, 4, 5)
	default: // Every clock leaps, the drone's too, and time is later set back.
		s.ahead = time.Hour
		s.setClocks(s.ahead, s.nodes...)
		s.restart(0, 0, 1, 2, 3, 4, 5)
		return s.setBack
	}
	return func() { s.setClocks(0, s.nodes...) }
}

func (s *sortie) setBack() {
	s.ahead = 0
	s.setClocks(0, s.nodes...)
	s.wait(5 * time.Second)
	s.takes[4].Store(0)
	s.amendAt(s.nodes[4], func(c *charter.Charter) { c.TimeSetBackTo = time.Now().UTC() })
}

func (s *sortie) run() {
	endFault, every := func() {}, oneOf(s.rng, 1, 1, 2, 8)
	faultFrom, faultUntil := s.rng.IntN(300), 10+s.rng.IntN(60)
	for step := range 200 {
		s.wait(s.timeOf(time.Millisecond, 1, 250, 250, 1000, 1000, 1000, 3000))
		s.check(step)
		if s.rng.IntN(every) == 0 {
			s.fly()
		}
		switch n, victim := s.rng.IntN(200), s.rng.IntN(6); {
		case step == faultFrom:
			endFault = s.clockFault()
		case step == faultFrom+faultUntil:
			endFault()
		case n < 30 && len(s.reports) > 0:
			s.send(s.reports[max(0, len(s.reports)-1-s.rng.IntN(oneOf(s.rng, 2, 30)))])
		case n < 42:
			s.replan()
		case n < 66:
			state := oneOf(s.rng, index.Activated, index.Activated, index.Activated, index.Activated, index.Activated, index.Nonconforming)
			s.later(s.nodes[:2], func(p *provider.Provider) { _, _ = p.Declare(s.ctx(), operator, "f", state, nil) })
		case n < 72:
			s.takes[victim].Store(int64(oneOf(s.rng, 0, 0, 300*time.Millisecond, 2*time.Second)))
		case n < 75 && victim < 4: // It lags, and misses reports.
			log := s.nodes[victim].IndexLog
			log.Lag(true)
			s.calls.Go(func() { time.Sleep(10 * time.Second); log.Lag(false) })
		case n < 78:
			s.restart(0, victim)
		case n < 81: // It falls silent.
			s.wait(oneOf(s.rng, 10*time.Second, 30*time.Second, 100*time.Second))
		case n == 81 && step > 120:
			s.later(s.nodes[:2], func(p *provider.Provider) { _, _ = p.Cancel(s.ctx(), operator, "f", "") })
		case n > 180:
			s.intrude(step)
		}
		s.wait(0)
		s.check(step)
	}
}

func TestADroneKeepsItsPlaceUntilItReportsFromLater(t *testing.T) {
	seeds, all := uint64(effort.Pick(4, 40, 600)), new(tally)
	effort.EachSeed(t, seeds, func(t *testing.T, seed uint64) {
		inPool(t, twoNodes, func(w world) {
			s := &sortie{world: w, rng: rand.New(rand.NewPCG(seed, 33)), lng: inBravo - 0.03, made: map[int64]time.Time{}, tally: all}
			s.skew, s.tick = oneOf(s.rng, 0, 0, 4*time.Second, -3*time.Second), oneOf(s.rng, time.Microsecond, time.Second, 2*time.Second)
			for n, name := range []string{"alpha-1", "alpha-2", "bravo-1", "bravo-2", "charlie-1", "charlie-2"} {
				s.nodes = append(s.nodes, w.Node(name))
				s.watchLog(n)
			}
			s.flight = w.launch(s.nodes[0], w.plan(0, time.Minute, s.lng))
			s.replan()
			defer s.calls.Wait()
			s.run()
		})
	})
	t.Logf("%+v", *all)
	if effort.Replaying() {
		return
	}
	require.Greater(t, min(all.answered-all.logged, all.logged, 5*all.changes, all.asked), int(10*seeds), "the runs cover too little")
}
