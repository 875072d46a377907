package index

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	routes "github.com/airpact/airpact/internal/rules/route"
)

// courier flies a straight route at an even speed. Times are in seconds after t0.
type courier struct {
	id                        ID
	xM, yM, heading, heightM  float64
	departs, lands, backAt    int64
	offM                      float64
	activated, wasRefusedOnce bool
}

const courierMS = 15

// city is 10 km square. Its couriers fly 2 to 5 km in four layers, with a route's default margins, and report each second.
type city struct {
	*seats
	rng      *rand.Rand
	couriers []*courier
	// strayShare is the share of reports that are up to 30 m outside their plans, in spells of 1 to 9 s.
	strayShare float64

	reports, astray, writes int
	// asked counts filings and first tries at activation, and refused those that only drones' places and hazards stopped.
	asked, refused int
}

func (c *city) count(v *Verdict) bool {
	c.asked++
	if v.Outcome == Refused && !slices.ContainsFunc(v.Conflicts, func(e *Entry) bool { return e.Kind != Hazard }) {
		c.refused++
	}
	return v.Outcome.OK()
}

func (c *city) order(now int64) {
	r := c.rng
	lengthS := 130 + r.Int64N(200)
	d := &courier{
		id: idOf(c.asked), xM: 5000 + 10_000*r.Float64(), yM: 5000 + 10_000*r.Float64(), heading: 2 * math.Pi * r.Float64(),
		heightM: float64(40 + 25*r.IntN(4)), departs: now + 5 + r.Int64N(60),
	}
	d.lands = d.departs + lengthS
	from, to := d.at(d.departs), d.at(d.lands)
	flights, err := routes.Fly(&routes.Request{
		Waypoints: [][]float64{{from.Point.Lng, from.Point.Lat, d.heightM}, {to.Point.Lng, to.Point.Lat, d.heightM}},
		Depart:    time.UnixMicro(t0 + d.departs*second), SpeedMS: new(float64(courierMS)),
	}, nil)
	require.NoError(c.t, err)
	if c.count(c.send("a", c.fresh(&Commit{ID: d.id, Plan: flights[0].Plan}))) {
		c.couriers = append(c.couriers, d)
	}
}

func (d *courier) at(now int64) Report {
	alongM, sin, cos := float64(courierMS*(now-d.departs)), math.Sin(d.heading), math.Cos(d.heading)
	return Report{Point: at(d.xM+alongM*cos-d.offM*sin, d.yM+alongM*sin+d.offM*cos), AltitudeM: d.heightM, Time: t0 + now*second}
}

// step reports whether the courier is done.
func (c *city) step(d *courier, now int64) bool {
	switch {
	case now < d.departs:
		return false
	case now >= d.lands, !d.activated && now > d.departs+20:
		c.must(Done, "a", &Close{ID: d.id, State: Ended})
		return true
	case !d.activated:
		v := c.send("a", c.fresh(&Activate{ID: d.id}))
		if !d.wasRefusedOnce {
			d.wasRefusedOnce = !c.count(v)
		}
		d.activated = v.Outcome.OK()
		return false
	case now < d.backAt:
	case c.rng.Float64() < c.strayShare/5:
		d.backAt, d.offM = now+1+c.rng.Int64N(9), routes.DefaultMarginM+2+28*c.rng.Float64()
	default:
		d.offM = 0
	}
	sight, needed := c.Judge(c.Get(d.id), d.at(now))
	if c.reports++; sight.Course.Astray() {
		c.astray++
	}
	if needed {
		c.writes++
		c.must(Done, "a", sight)
	}
	return false
}

func runCity(t *testing.T, strayShare float64) *city {
	c := &city{seats: newSeats(t), rng: rand.New(rand.NewPCG(1, 47)), strayShare: strayShare}
	seconds := effort.Pick[int64](400, 1500, 6000)
	for now := int64(1); now < seconds; now++ {
		for range 2 {
			c.order(now)
		}
		c.couriers = slices.DeleteFunc(c.couriers, func(d *courier) bool { return c.step(d, now) })
		c.run(second)
	}
	t.Logf("%d drones aloft; %.1f%% of %d reports astray; %.3f writes a report; %d of %d filings and activations refused for a drone",
		c.reports/int(seconds), 100*float64(c.astray)/float64(c.reports), c.reports, float64(c.writes)/float64(c.reports), c.refused, c.asked)
	require.LessOrEqual(t, float64(c.writes), 0.15*float64(c.reports))
	return c
}

func TestPunctualDronesSeldomWriteAndRefuseNobody(t *testing.T) {
	t.Parallel()
	c := runCity(t, 0)
	require.Zero(t, c.astray)
	require.Zero(t, c.refused)
}

func TestSmallExcursionsCloseLittle(t *testing.T) {
	t.Parallel()
	c := runCity(t, 0.055)
	require.GreaterOrEqual(t, 20*c.astray, c.reports, "5% of the reports are outside their plans")
	require.Less(t, 100*c.refused, c.asked)
}
