package provider_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

func dated(lng float64, when time.Time) provider.Position {
	position := at(lng)
	position.Time = when.UnixMicro()
	return position
}

// sortie is one drone in a rival's custody, whose requests reach four nodes late, twice and out of order.
type sortie struct {
	world
	rng    *rand.Rand
	flight *provider.Flight
	nodes  []*node // the owner's, and then the custodian's
	lng    float64
	calls  sync.WaitGroup

	mu sync.Mutex
	// sent holds every report, the oldest first. newest is the number of the newest that has been answered.
	sent   []provider.Position
	newest int
	// declared are the custodian's volumes, once they have been answered. It makes one declaration at a time.
	declared         []geo.Volume
	declaring        bool
	changes, refused int
}

func (s *sortie) upTo(d time.Duration) time.Duration {
	return time.Duration(s.rng.Int64N(int64(d)) >> (3 * s.rng.IntN(3)))
}

// later makes a call at one of some nodes after a delay. The node may have been restarted by then, or may be as it answers.
func (s *sortie) later(within time.Duration, nodes []*node, call func(*provider.Provider)) {
	delay, p := s.upTo(within), nodes[s.rng.IntN(len(nodes))].Provider
	s.calls.Go(func() {
		time.Sleep(delay)
		call(p)
	})
}

// send reports report number n, within a time.
func (s *sortie) send(n int, within time.Duration) {
	position := s.sent[n]
	s.later(within, s.nodes, func(p *provider.Provider) {
		var err error
		if p.ID() == "alpha" {
			_, err = p.Report(s.ctx(), operator, "f", position)
		} else {
			_, err = p.ReportWithPass(s.ctx(), s.flight.Entry.ID, s.flight.Pass, position)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if err == nil {
			s.newest = max(s.newest, n)
		}
	})
}

func (s *sortie) move() {
	s.lng = min(max(s.lng+[]float64{0.0004, 0.002, 0.008}[s.rng.IntN(3)]*(2*s.rng.Float64()-1), inBravo-0.015), inBravo+0.015)
	s.sent = append(s.sent, dated(s.lng, time.Now()))
	s.send(len(s.sent)-1, []time.Duration{time.Millisecond, time.Second, 40 * time.Second}[s.rng.IntN(3)])
}

// replan asks for a circle round a recent place, which may end soon, and may pause.
func (s *sortie) replan() {
	center := s.sent[max(0, len(s.sent)-1-s.rng.IntN(2))].Point
	v := geo.Volume{Center: center, RadiusM: []float64{20, 150, 900}[s.rng.IntN(3)], FloorM: 100, CeilingM: 150}
	v.Start = time.Now().Add(s.upTo(4*time.Second) - time.Second).UnixMicro()
	v.End = v.Start + (3*time.Second + s.upTo(5*time.Minute)).Microseconds()
	next := v
	next.Start = v.End + s.upTo(time.Minute).Microseconds()*s.rng.Int64N(2)
	next.End = next.Start + time.Minute.Microseconds()
	plan, err := geo.NewPlan([]geo.Volume{v, next})
	require.NoError(s, err)
	s.later(time.Second, s.nodes[:2], func(p *provider.Provider) {
		_, _, err := p.File(s.ctx(), operator, "f", &provider.Request{Plan: plan, IfMatch: "*"})
		s.mu.Lock()
		defer s.mu.Unlock()
		if err == nil {
			s.changes++
		} else {
			s.refused++
		}
	})
}

func (s *sortie) declare() {
	state := []index.State{index.Nonconforming, index.Nonconforming, index.Contingent}[s.rng.IntN(3)]
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rng.IntN(2) == 0 || s.declaring {
		s.later(5*time.Second, s.nodes[:2], func(p *provider.Provider) { _, _ = p.Declare(s.ctx(), operator, "f", state, nil) })
		return
	}
	s.declared, s.declaring = nil, true
	volumes := s.plan(time.Since(s.start), 20*time.Second, s.lng+0.01)
	s.later(5*time.Second, s.nodes[2:], func(p *provider.Provider) {
		_, err := p.DeclareInCustody(s.ctx(), admin, s.flight.Entry.ID, state, volumes)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.declaring = false; err == nil {
			s.declared = volumes.Volumes()
		}
	})
}

// recover has the operator say that all is well, which it does only when that is so and nothing is on its way.
func (s *sortie) recover() {
	s.calls.Wait()
	position := at(s.lng) // It has no time.
	if t, err := s.nodes[0].Report(s.ctx(), operator, "f", position); err == nil {
		s.sent = append(s.sent, dated(s.lng, time.Now()))
		s.newest = len(s.sent) - 1
		if t.Conforming && errorOf(s.nodes[1].Declare(s.ctx(), operator, "f", index.Activated, nil)) == nil {
			s.declared = nil
		}
	}
}

// check demands sky for the newest answered position, or for a newer one that may have landed unanswered.
func (s *sortie) check(step int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	x, id := s.Node("charlie-1").Index, s.flight.Entry.ID
	kept := func(entries []*index.Entry, point geo.LngLat) bool {
		return slices.ContainsFunc(entries, func(e *index.Entry) bool { return e.Plan.Contains(point, 120, time.Now().UnixMicro()) })
	}
	sky := append(x.Hazards(id), x.Get(id))
	require.True(s, slices.ContainsFunc(s.sent[s.newest:], func(p provider.Position) bool { return kept(sky, p.Point) }),
		"step %d: the drone has no sky at %v", step, s.sent[s.newest])
	for _, v := range s.declared {
		require.True(s, v.End <= time.Now().UnixMicro() || kept(x.Hazards(id), v.Center), "step %d: a declared volume has gone", step)
	}
}

func TestTheNewestAnsweredPositionAlwaysHasSky(t *testing.T) {
	const seeds = 8
	changes, refused := 0, 0
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inPool(t, twoNodes, func(w world) {
				s := &sortie{world: w, rng: rand.New(rand.NewPCG(seed, 33)), lng: inBravo}
				for _, name := range []string{"alpha-1", "alpha-2", "bravo-1", "bravo-2"} {
					s.nodes = append(s.nodes, w.Node(name))
				}
				s.flight = w.launch(s.nodes[0], w.plan(0, time.Minute, inBravo))
				w.wait(time.Second)
				s.sent = append(s.sent, dated(s.lng, time.Now()))
				w.report(s.nodes[0], s.sent[0])
				defer s.calls.Wait()
				for step := range 150 {
					w.wait(time.Microsecond + s.upTo(4*time.Second))
					s.check(step)
					switch n, victim := s.rng.IntN(100), s.nodes[s.rng.IntN(4)]; {
					case n < 40:
						s.move()
					case n < 50:
						s.send(max(0, len(s.sent)-1-s.rng.IntN(8)), time.Second)
					case n < 72:
						s.replan()
					case n < 77:
						s.declare()
					case n < 82:
						s.recover()
					case n < 92: // Its commands take a while to be ordered.
						takes := s.upTo(2 * time.Second)
						victim.IndexLog.Intercept(func(data []byte) providertest.Fate {
							if c, _ := index.Decode(data, false, nil); !isReading(c) {
								time.Sleep(takes)
							}
							return providertest.Deliver
						})
					case n < 96: // It misses reports.
						victim.IndexLog.Cut(true)
						s.calls.Go(func() { time.Sleep(3 * time.Second); victim.IndexLog.Cut(false) })
					default:
						victim.Kill()
						victim.Restart(w)
					}
					w.wait(0)
					s.check(step)
				}
				s.calls.Wait()
				changes, refused = changes+s.changes, refused+s.refused
			})
		})
	}
	require.Greater(t, min(changes, refused), seeds, "plans were both changed and refused")
}

func isReading(c index.Command) bool {
	_, reading := c.(*index.Clock)
	return reading
}

func TestAPlanIsCheckedAgainstAReportThatOvertakesIt(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		f := w.launch(a, w.plan(0, time.Hour, 0.01))
		w.report(a, at(0.01))
		var once sync.Once
		b.IndexLog.Intercept(on(func(*index.Commit) providertest.Fate {
			once.Do(func() { w.report(a, at(0.0107)) })
			return providertest.Deliver
		}))
		require.Equal(w, "leaves_drone", w.refused(409, b, operator, "f", replacing(f, &provider.Request{Plan: w.plan(0, time.Hour, 0.0095)})).Code)

		// A node that has missed a report does not go by the one before.
		b.IndexLog.Cut(true)
		w.report(a, at(0.0093))
		b.IndexLog.Cut(false)
		require.Equal(w, "leaves_drone", w.refused(409, b, operator, "f", replacing(f, &provider.Request{Plan: w.plan(0, time.Hour, 0.0105)})).Code)
	})
}

func TestADroneThatReportsWithoutPauseCanStillChangeItsPlan(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		f := w.launch(a, w.plan(0, time.Hour, 0.01))
		w.report(a, at(0.01))
		b.IndexLog.Intercept(on(func(*index.Commit) providertest.Fate {
			time.Sleep(200 * time.Millisecond)
			return providertest.Deliver
		}))
		var reporting sync.WaitGroup
		reporting.Go(func() {
			for range 300 {
				time.Sleep(20 * time.Millisecond)
				w.report(a, at(0.01))
			}
		})
		defer reporting.Wait()
		w.file(b, operator, "f", replacing(f, &provider.Request{Plan: w.plan(0, time.Hour, 0.0105)}))
	})
}

func TestAPlanOrAReportThatIsAheadOfItsTimeLeavesNoGap(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, rival := w.Node("alpha-1"), w.Node("bravo-1")
		f := w.launch(a, w.plan(10*time.Second, time.Hour, 0.01))
		w.until(9700 * time.Millisecond)
		require.Equal(w, index.Activated, w.report(a, dated(0.01, w.start.Add(10*time.Second))).Entry.State)
		w.refused(409, rival, operator, "rival", &provider.Request{Plan: w.plan(time.Since(w.start), time.Millisecond, 0.01)})

		soon := func(d time.Duration) *provider.Request {
			return replacing(f, &provider.Request{Plan: w.plan(time.Since(w.start)+d, time.Hour, 0.01)})
		}
		require.Equal(w, "leaves_drone", w.refused(409, a, operator, "f", soon(1900*time.Millisecond)).Code)
		begins, _ := w.file(a, operator, "f", soon(500*time.Millisecond)).Entry.Plan.Span()
		require.LessOrEqual(w, begins, time.Now().UnixMicro())
		require.True(w, w.report(a, dated(0.01, w.start.Add(10100*time.Millisecond))).Conforming, "it was sent under the plan before")
	})
}

func TestAReportThatAHandoffOvertakesNamesTheNewCustodian(t *testing.T) {
	inPool(t, options{}, func(w world) {
		f, leaving := w.launch(w.Node("alpha-1"), w.plan(0, 5*time.Second, inBravo, inCharlie)), w.Node("bravo-1")
		w.until(4 * time.Second)
		leaving.IndexLog.Intercept(on(func(*index.Sight) providertest.Fate {
			time.Sleep(2 * time.Second)
			return providertest.Deliver
		}))
		require.Equal(w, "not_custodian", w.fails(409, errorOf(leaving.ReportWithPass(w.ctx(), f.Entry.ID, f.Pass, at(inBravo)))).Code)
	})
}

func TestAFastClockHidesNoEarlyDrone(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.launch(a, w.plan(58*time.Minute, 2*time.Minute, 0.03, 0.01))
		a.SetClock(time.Hour)
		w.wait(2 * time.Second)
		require.False(w, w.report(a, dated(0.01, time.Now().Add(time.Hour))).Conforming)
		w.refused(409, w.Node("bravo-1"), operator, "rival", w.here(0.01))
	})
}

func TestARestartedNodeSeesAnEarlyTakeOff(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.launch(a, w.plan(10*time.Minute, time.Minute, 0.01, 0.02))
		onPad := at(0.01)
		onPad.AltitudeM = 95
		require.True(w, w.report(a, onPad).Conforming)
		a.Kill()
		a.Restart(w)
		require.Equal(w, index.Nonconforming, w.report(a, at(0.01)).Entry.State)
	})
}

func TestNothingIsGivenBackForAReportThatWasOvertaken(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		volumes := w.plan(0, time.Minute, 0.01, 0.02).Volumes()
		volumes[1].Start = volumes[0].Start + 1
		plan, err := geo.NewPlan(volumes)
		require.NoError(t, err)
		f := w.launch(a, plan)
		w.wait(time.Second)
		ahead := w.report(a, at(0.02))
		w.report(a, at(0.01)) // It has turned back.
		e, err := a.GiveBack(w.ctx(), ahead, 0)
		require.NoError(w, err)
		require.Equal(w, f.Entry.Token, e.Token)
	})
}

func TestADeclarationIsCertifiedOnlyOnceFourProvidersHoldIt(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a := w.Node("alpha-1")
		declare := func() *provider.Flight {
			f, err := a.Declare(w.ctx(), operator, "f", index.Contingent, nil)
			require.NoError(w, err)
			return f
		}
		require.True(w, w.launch(a, w.plan(0, time.Hour, 0.01)).Certified)
		w.Weaken()
		require.False(w, declare().Certified)
		w.Undo()
		w.wait(5 * time.Second)
		after := w.read(w.Node("alpha-2"), "f")
		require.Equal(w, index.Activated, after.Entry.State)
		require.True(w, after.Undone)

		w.Certify()
		require.True(w, declare().Certified)
	})
}

func TestADryRunAtANodeThatLagsGoesByTheLastReport(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		w.launch(a, w.plan(0, time.Hour, 0.01))
		b.IndexLog.Lag(true)
		w.report(a, at(0.0107))
		e := w.fails(409, errorOf(b.Check(w.ctx(), operator, "f", &provider.Request{Plan: w.plan(0, time.Hour, 0.0095)})))
		require.Equal(w, "leaves_drone", e.Code)
		require.NoError(w, errorOf(b.Check(w.ctx(), operator, "f", &provider.Request{Plan: w.plan(0, time.Hour, 0.0105)})))
	})
}
