package index

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rules/geo"
)

// layers are thin and month-long, and 3 m from the pad, inside its box. If they
// are ragged, each has an outline of its own, and so needs a test of its own.
func layers(n int, ragged bool) []geo.Volume {
	volumes := make([]geo.Volume, n)
	for i := range volumes {
		v := disc(1044.6, 1044.6, 30, 0, 30*24*hour)
		v.FloorM, v.CeilingM = 100*float64(i)/float64(n), 100*(float64(i)+0.5)/float64(n)
		if volumes[i] = v; ragged {
			volumes[i].RadiusM -= float64(i) / 1e4
		}
	}
	return volumes
}

// border is one side of a wavy line of many vertices.
func border(vertices int, side float64, start, end int64) geo.Volume {
	v := geo.Volume{Polygon: []geo.LngLat{at(5000+side*1500, 5000-side*1500)}, CeilingM: 100, Start: t0 + start, End: t0 + end}
	for i := range vertices {
		along, across := 3000*(float64(i)/float64(vertices-1)-0.5), side+float64(i%2)
		v.Polygon = append(v.Polygon, at(5000+along+across, 5000+along-across))
	}
	return v
}

func (p pool) drawn(party string) int64 { return p.state.Load().accounts[party].budget.drawn }

// forgive clears every toll, so that a test can fill the sky with no time passing.
func (p pool) forgive() {
	for _, a := range p.state.Load().accounts {
		a.tolls = tolls{}
	}
}

// thicket fills the pad's side with so many ragged layers that no flight there can be judged in line.
func (p pool) thicket() {
	for i := range 8 {
		volumes := layers(geo.MaxVolumes, true)
		for k := range volumes {
			volumes[k].Start, volumes[k].End = t0+int64(i)*hour, t0+int64(i+1)*hour
		}
		p.see(Created, "e", flight(-1-i, volumes...))
	}
}

func TestLayersBesideABusyPadCostNobodyAnything(t *testing.T) {
	p := newPool(t)
	awkward := p.file("a", flight("layers", layers(geo.MaxVolumes, false)...))
	for i := range int64(10_000) {
		p.file("b", flight(i, pad(i*minute, (i+1)*minute)))
		p.forgive()
	}
	require.Zero(t, p.drawn("b"))
	p.must(Done, "a", &Activate{ID: awkward.ID})
	r := p.Reader(t.Context())
	standing, err := r.Standing(awkward)
	require.NoError(t, err)
	require.Empty(t, standing.Flags)
	require.Less(t, r.Cost(), 2*time.Millisecond)
}

func TestALongBorderIsTestedOnce(t *testing.T) {
	p := newPool(t)
	for i := range int64(250) {
		p.file("b", flight(i, border(600, -1, i*minute, (i+1)*minute)))
		p.forgive()
	}
	p.file("a", flight("layers", slices.Repeat([]geo.Volume{border(600, 1, 0, 24*hour)}, 31)...))
	p.file("b", flight("more", border(600, -1, 5*hour, 6*hour)))
	require.Zero(t, p.drawn("a")+p.drawn("b"))
}

func TestAFlightAmongAwkwardPlansIsClearedOutOfLine(t *testing.T) {
	p := newPool(t)
	p.thicket()
	c := flight("f", pad(0, 8*hour))
	p.must(Costly, "b", c)
	require.EqualValues(t, maxDraw, p.drawn("b"))

	c.OutOfLine = true
	p.must(Costly, "b", c)
	p.vouch("b", "b", "b", "c")
	p.must(Costly, "b", c)
	p.vouch("d")
	late := p.file("c", flight("late", disc(980, 980, 5, 0, minute)))
	require.Equal(t, ids(late), ids(p.must(Refused, "b", c).Conflicts...), "what came since the ticket counts")
	p.reload()
	require.Equal(t, ids(late), ids(p.must(Refused, "b", c).Conflicts...), "a node that starts from a snapshot makes the survey itself")
	p.must(Done, "c", &Close{ID: late.ID, State: Cancelled})
	p.must(Costly, "b", flight("other", pad(0, 8*hour)))
	p.file("b", c)
	require.Empty(t, p.state.Load().tickets.open)
	require.NoError(t, p.Verify())
}

func TestATicketServesOnlyItsOwnPlanAndLapses(t *testing.T) {
	p := newPool(t)
	held := p.file("a", flight("held", disc(3000, 3000, 30, 0, hour)))
	outOfLine := func(c *Commit) { c.OutOfLine = true }
	p.must(Costly, "b", flight("f", pad(0, hour)).with(outOfLine))
	p.vouch(parties...)
	p.must(Refused, "b", flight("f", held.Plan.Volume(0)))
	for i := range 3 * maxTickets {
		p.must(Costly, "b", flight(i, pad(0, hour)).with(outOfLine))
	}
	require.Len(t, p.state.Load().tickets.open, maxTickets)
	p.see(Created, "c", flight("rival", pad(0, hour)))
	p.tick(minute)
	require.Empty(t, p.state.Load().tickets.open)
}

// A dishonest provider asks for no ticket and waits for no budget.
func TestADishonestProposerDrawsNoMoreThanItsBudget(t *testing.T) {
	p := newPool(t)
	p.thicket()
	beside := layers(200, true)
	for i := range beside {
		beside[i].Center, beside[i].FloorM, beside[i].CeilingM = at(1000, 1000), 0, 100
	}
	for i := range 50 {
		p.must(Costly, "d", flight(i, beside...).window(int64(i%2)*hour))
	}
	require.EqualValues(t, budgetWork, p.drawn("d"))
	p.file("d", flight("ordinary", disc(9000, 9000, 30, 0, minute)))
	p.file("c", flight("among them", pad(0, minute)))
	p.must(Costly, "d", flight("not yet", pad(minute, 2*minute)))
	p.file("d", flight("emergency", pad(minute, 2*minute)).priority(100))
	p.tick(second)
	p.file("d", flight("now", pad(2*minute, 3*minute)))
}

func TestAReadStopsAtItsDeadline(t *testing.T) {
	p := newPool(t)
	p.thicket()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	r := p.Reader(ctx)
	_, err := r.Check("a", flight("f", pad(0, 8*hour)))
	require.ErrorIs(t, err, context.Canceled)
	require.Less(t, r.Cost(), time.Millisecond)
	for _, radiusM := range []float64{1, 30_000} { // The second has too many candidates, and takes a scan.
		area := plan(disc(1044.6, 1044.6, radiusM, 0, hour*int64(min(8, radiusM))))
		require.ErrorIs(t, p.QueryInto(ctx, new(Page), area, ID{}, math.MaxInt), context.Canceled)
	}
}

// costlyCommit draws plans whose costs lie on both sides of every limit.
func costlyCommit(r *rand.Rand, id int) *Commit {
	start := r.Int64N(4) * 10 * minute
	volumes := layers(int(math.Pow(1500, r.Float64())), r.IntN(4) > 0)
	centre, tall := pick(r, at(1000, 1000), at(1044.6, 1044.6), at(955.4, 1044.6), at(1000, 1089.2), at(3000, 1000)), r.IntN(2) == 0
	for i := range volumes {
		v := &volumes[i]
		if v.Center, v.Start, v.End = centre, t0+start, t0+start+10*minute; tall {
			v.FloorM, v.CeilingM = 0, 100
		}
	}
	if r.IntN(8) == 0 {
		volumes = []geo.Volume{border(30+r.IntN(900), pick(r, -1.0, 1), start, start+10*minute)}
	}
	c := flight(id, volumes...).window(pick(r, 0, 0, 15*minute, 2*hour)).priority(pick(r, 0, 0, 0, 1, 2))
	c.Nonce, c.Source, c.OutOfLine, c.From = [16]byte{1}, FromRaw, r.IntN(5) == 0, pick(r, 0, 0, c.Window/2)
	return c
}

// Replicas prepare at different moments, start from different snapshots and have
// differently shaped indexes. They must agree on what is Costly, and on every budget.
func TestReplicasAgreeOnCostlyShapes(t *testing.T) {
	t.Parallel()
	effort.NeedsFull(t)
	outcomes := map[Outcome]int{}
	for seed := range uint64(12) {
		first, second, r := newPool(t), newPool(t), rand.New(rand.NewPCG(seed, 15))
		var log []logged
		var want []*Verdict
		var waiting []logged
		send := func(party string, c Command) *Verdict {
			log, want = append(log, logged{party, first.Encode(first.fresh(c))}), append(want, first.send(party, c))
			outcomes[want[len(want)-1].Outcome]++
			return want[len(want)-1]
		}
		for range 150 {
			name := r.IntN(25)
			party, old := parties[name%4], first.Get(idOf(name))
			switch n := r.IntN(10); {
			case n == 0:
				for _, party := range parties {
					send(party, &Clock{Now: first.Now() + 50_000})
				}
			case n == 1 && old != nil:
				send(party, &Close{ID: old.ID, Source: FromRaw, State: Cancelled})
			case n == 2:
				send(party, &Activate{ID: idOf(name), Nonce: [16]byte{1}, OutOfLine: r.IntN(4) == 0})
			case n == 3:
				for _, ticket := range first.state.Load().tickets.open {
					for _, party := range parties[:3] {
						send(party, &Surveyed{ticket.number})
					}
				}
				for _, again := range waiting {
					c, _ := Decode(again.Command, false, nil)
					send(again.Party, c)
				}
				waiting = nil
			default:
				c := costlyCommit(r, name)
				if c.Key = first.Key(c); old != nil {
					c.IfMatch = old.Token
				}
				if send(party, c).Outcome == Costly && c.OutOfLine {
					waiting = append(waiting, log[len(log)-1])
				}
			}
		}
		requireSameVerdicts(t, second, log, want, r, 8)
		require.Equal(t, first.Hash(), second.Hash(), "seed %d", seed)
		require.NoError(t, first.Verify())
	}
	for _, outcome := range []Outcome{Created, Refused, Costly} {
		require.Greater(t, outcomes[outcome], 50, outcome.String())
	}
}

// requireSameVerdicts replays a log, preparing each command up to lead commands early.
func requireSameVerdicts(t require.TestingT, p pool, log []logged, want []*Verdict, r *rand.Rand, lead int) {
	due, prepared := make([][]int, len(log)), make([]any, len(log))
	for i := range log {
		at := max(0, i-r.IntN(lead))
		due[at] = append(due[at], i)
	}
	for i, c := range log {
		for _, j := range due[i] {
			prepared[j] = p.Prepare(log[j].Party, log[j].Command)
		}
		if r.IntN(100) == 0 {
			p.reload()
		}
		require.Equal(t, told(want[i]), told(p.Apply(c.Party, prepared[i]).(*Verdict)), "command %d", i)
	}
}

// The ordered step trusts a survey that was made ahead only because of this.
func TestASurveyMadeAheadNeverCostsLessThanAFreshOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newPool(t)
		g, s := newTraffic(p, rapid.Uint64().Draw(t, "seed")), p.state.Load()
		for range 30 {
			c := pick(g.rng, g.commit("a", idOf("f"), nil), jostler(g.rng, -1))
			ask := func() *survey {
				v := &survey{request: request{self: c.ID, asked: c.Plan, window: c.Window, rivalry: rivalry{priority: c.Priority}}}
				return v.search(s, geo.NewMeter(math.MaxInt64))
			}
			ahead := ask()
			g.record(g.rng.IntN(6))
			p.send("a", p.fresh(jostler(g.rng, 1000+g.sent)))
			if s.sky.settle(); ahead.catchUp() {
				fresh := ask()
				require.GreaterOrEqual(t, ahead.meter.Spent(), fresh.meter.Spent())
				require.Equal(t, []any{fresh.delay, fresh.full, fresh.entries(0)}, []any{ahead.delay, ahead.full, ahead.entries(0)})
			}
		}
	})
}
