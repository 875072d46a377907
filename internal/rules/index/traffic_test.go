package index

import (
	"math/rand/v2"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

// logged is a command in a log.
type logged struct {
	Party   string
	Command []byte
}

// traffic makes commands of every type, valid or not, in a sky so small that
// they keep meeting. It straddles the border of a and b.
type traffic struct {
	pool
	rng *rand.Rand
	// names is the number of ids in use, which slide along so that flights get replaced.
	names, sent int
	// hasPads adds pads and overlapping regions, and lingers makes some volumes long enough to block their ways.
	hasPads, lingers bool
}

func newTraffic(p pool, seed uint64) *traffic {
	return &traffic{pool: p, rng: rand.New(rand.NewPCG(seed, 1)), names: 24}
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func (g *traffic) volume() geo.Volume {
	r := g.rng
	x, y, size := float64(stripM-300+r.IntN(600)), float64(1000+r.IntN(300)), float64(10+r.IntN(120))
	start := g.Now() - t0 + (r.Int64N(30)-1)*second + pick[int64](r, 0, 0, 1, -1)
	end := start + (1+r.Int64N(8))*second
	v := pick(r, disc(x, y, size, start, end), rectangle(x, y, size, 30, start, end), rectangle(x, y, size, size, start, end))
	if v.Polygon != nil && r.IntN(2) == 0 {
		v.Polygon = v.Polygon[:3]
	}
	v.FloorM = pick(r, 0.0, 0, 50)
	v.CeilingM = v.FloorM + pick(r, 50.0, 100)
	if g.lingers && r.IntN(3) == 0 { // It is too high to enter a pad, but may roof one.
		v.FloorM, v.CeilingM, v.End = MaxPadHeightM, 100, v.End+20*minute
	}
	return v
}

func (g *traffic) plan() *geo.Plan {
	volumes := make([]geo.Volume, pick(g.rng, 1, 1, 2, 3, 11))
	for i := range volumes {
		volumes[i] = g.volume()
	}
	return plan(volumes...)
}

func (g *traffic) commit(party string, id ID, old *Entry) *Commit {
	r := g.rng
	c := &Commit{
		ID: id, Nonce: [16]byte{1}, Source: Source(id[0] % 2), Plan: g.plan(), Priority: pick(r, 0, 0, 0, 50, 100),
		Window: pick(r, 0, 0, 3*second, minute), Fingerprint: Fingerprint{byte(r.IntN(16))},
		ArchivedThrough: g.Forgotten(party), EndHash: Secret{1}.Hash(),
	}
	if old != nil && r.IntN(10) > 0 {
		c = c.over(old)
	}
	if party == "a" && c.Source == FromRaw && r.IntN(3) == 0 {
		c.Kind, c.Authority, c.Window = Restriction, "fire", 0
	}
	if old != nil && old.State.Flying() && old.Plan.Len() < 20 && r.IntN(2) == 0 { // It keeps most of its plan.
		c.Plan = plan(append(old.Plan.Volumes(), g.volume())[r.IntN(2):]...)
	}
	c.Trial = g.sent%11 == 0
	if r.IntN(6) > 0 {
		c.Key = g.Key(c)
	}
	return c
}

func (g *traffic) next() (party string, c Command) {
	r := g.rng
	g.sent++
	party, id := pick(r, parties...), idOf(g.sent/12+r.IntN(g.names))
	old := g.Get(id)
	if old != nil && r.IntN(8) > 0 {
		party = pick(r, old.Owner, old.Owner, old.Custodian)
	}
	switch n := r.IntN(100); {
	case n < 3 && g.hasPads:
		return g.padCommand()
	case n < 45:
		c = g.commit(party, id, old)
	case n < 51 && old != nil:
		v := old.Plan.Volume(0)
		sight, _ := g.Judge(old, Report{Point: append(v.Polygon, v.Center)[0], AltitudeM: v.FloorM, Time: g.Now() - r.Int64N(minute), OnGround: id[1]%8 == 0})
		c = sight
	case n < 62:
		c = &Activate{ID: id, Nonce: [16]byte{1}}
	case n < 68:
		c = &Close{ID: id, Source: Source(id[0] % 2), State: pick(r, Ended, Cancelled), Secret: Secret{byte(r.IntN(2))}}
	case n < 73:
		c = &Stray{ID: id, Nonce: [16]byte{1}, State: pick(r, Nonconforming, Contingent), Plan: plan(g.volume())}
	case n < 76:
		c = &Recover{ID: id}
	case n < 82:
		party, c = pick(r, "a", "b"), &Handoff{ID: id, At: g.Now() + r.Int64N(3*second)}
	default:
		return pick(r, parties...), g.housekeeping()
	}
	if r.IntN(20) > 0 {
		g.fresh(c)
	}
	return party, c
}

func (g *traffic) housekeeping() Command {
	r := g.rng
	switch r.IntN(20) {
	case 0:
		return &Forget{Through: g.Cursor() / 2}
	case 1:
		return g.fresh(&Terms{Closures: []Closure{{g.Now(), g.Now() + 10*second, pick(r, 1, 101)}}})
	case 2:
		return g.amendment(func(c *charter.Charter) {
			c.Providers[0].Region, c.Providers[1].Region = c.Providers[1].Region, c.Providers[0].Region
			if !g.hasPads {
				return
			}
			// Another provider comes to serve a part of this sky too, or leaves it.
			if p := &c.Providers[g.sent%len(parties)]; p.MorePolygons == nil {
				p.MorePolygons = [][][2]float64{outlineOf(rectangle(stripM-200.5, 900.5, 400, 400, 0, 1))}
			} else {
				p.MorePolygons = nil
			}
		})
	}
	now := g.Now() + r.Int64N(4*second)
	return &Clock{Now: now, Elapsed: now} // Its stopwatch vouches for the step.
}

// record makes n commands, and applies each at once.
func (g *traffic) record(n int) (log []logged, verdicts []*Verdict) {
	for range n {
		party, c := g.next()
		log = append(log, logged{party, g.Encode(c)})
		verdicts = append(verdicts, g.send(party, c))
	}
	return log, verdicts
}
