package detour_test

// This file draws routes, ground, heights and aircraft, and demands that a drone stays inside what it was granted: on the route, on
// a detour of it, on the files that come back of either, and on a way out of any of those.
// The product may refuse a route or a file, but must serve most.

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rules/detour"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/route"
)

// outing is a route as its operator writes it, and the truth.
type outing struct {
	t     *testing.T
	seed  uint64
	route *client.Route
	means intent
	drone drone
	// flown counts the flights of each kind, over all outings.
	flown map[string]int
}

func drawOuting(rng *rand.Rand) *outing {
	between := func(low, high float64) float64 { return math.Round(low + (high-low)*rng.Float64()) }
	lowM := between(-40, 900)
	ground := hillside{lowM, lowM + oneOf(rng, 0.0, 20, 100, 250), town.Lng + 0.015, oneOf(rng, -1.0, 1) * between(3000, 30_000)}
	pads := []place{{town.Lng, town.Lat}, {town.Lng + 0.015, town.Lat + between(-5, 5)/1000}, {town.Lng + 0.03, town.Lat}}
	o := &outing{drone: drone{
		ground: ground, homeM: ground.under(pads[0]), speed: between(8, 20), climb: between(2, 4), descent: between(2, 3), pace: oneOf(rng, 0.97, 1.03),
	}}
	d := &o.drone
	r := &client.Route{
		Above: oneOf(rng, "takeoff", "sea_level", "ellipsoid", "ground"), GeoidM: new(float64(seaM)), Depart: first,
		SpeedMS: new(d.speed), ClimbMS: new(d.climb), DescentMS: new(d.descent), VerticalMarginM: new(oneOf(rng, 3.0, 10, 40)),
	}
	if rng.IntN(5) > 0 {
		r.GroundElevationM = []float64{ground.lowM - seaM, ground.highM - seaM}
	} else if r.Above == "ellipsoid" {
		r.GeoidM = nil
	}
	if r.Above == "takeoff" {
		r.TakeoffElevationM = new(d.homeM - seaM)
	}
	switch kind := oneOf(rng, "copter", "timetable", "ardupilot", "px4"); kind {
	case "ardupilot", "px4":
		r.Autopilot = kind
	default:
		r.Aircraft, d.halts = kind, kind == "copter"
	}

	written := func(p place, altitudeM float64) []float64 {
		return []float64{p[0], p[1], altitudeM - d.altitudeOf(p.at(0), r.Above)}
	}
	cruiseM := ground.highM + between(50, 120)
	aloft := func(p place) []float64 {
		if r.Above == "ground" {
			return []float64{p[0], p[1], cruiseM - ground.highM}
		}
		return written(p, cruiseM)
	}
	// An operator knows the take-off, and puts any other pad at its level, or somewhere in the range.
	foot := func(p place) []float64 {
		w := written(p, between(ground.lowM, ground.highM))
		if r.Above == "ground" || r.Above == "takeoff" {
			w[2] = 0
		}
		o.means.feet = append(o.means.feet, place(w))
		return w
	}
	// An end says true, says nothing, or is drawn. One that says false is in the air.
	end := func(p place) (says *bool, isMeant bool, drawn [][]float64) {
		switch rng.IntN(4) {
		case 0:
			return new(false), false, nil
		case 1:
			return new(true), true, nil
		case 2:
			return nil, true, nil
		}
		return nil, true, [][]float64{foot(p)}
	}
	r.TakesOff, o.means.takesOff, r.Waypoints = end(pads[0])
	if r.Waypoints != nil && rng.IntN(3) == 0 {
		r.Stops = append(r.Stops, client.Stop{HoverS: 150})
	}
	r.Waypoints = append(r.Waypoints, aloft(pads[0]), aloft(pads[1]))
	if rng.IntN(3) == 0 {
		r.Waypoints = append(r.Waypoints, foot(pads[1]), aloft(pads[1]))
		r.Stops = append(r.Stops, client.Stop{Waypoint: len(r.Waypoints) - 2, HoverS: oneOf(rng, 5.0, 150)})
	}
	last := oneOf(rng, pads[0], pads[2], pads[2])
	var drawn [][]float64
	r.Lands, o.means.lands, drawn = end(last)
	r.Waypoints = append(append(r.Waypoints, aloft(last)), drawn...)
	o.route = r
	return o
}

// grant returns the plan of a route, or nil if it is refused. The operator gives a duration if it is asked for one.
func (o *outing) grant(r *client.Route) *geo.Plan {
	flights, err := route.Fly((*route.Request)(r), nil)
	if err == nil {
		err = flights[0].Doubt
	}
	if missing, lacks := errors.AsType[*route.Missing](err); lacks && missing.Needs[0].Option == "duration_s" && r.DurationS == nil {
		r.DurationS = new(3600.0)
		return o.grant(r)
	} else if err != nil {
		return nil
	}
	return flights[0].Plan
}

func (o *outing) requireInside(what string, d *drone, plan *geo.Plan, r *client.Route) {
	o.t.Helper()
	require.NotEmpty(o.t, d.seen, "seed %d, %s", o.seed, what)
	for _, s := range d.seen {
		if !plan.Contains(geo.LngLat{Lng: s.place[0], Lat: s.place[1]}, s.place[2], r.Depart.UnixMicro()+int64(1e6*s.seconds)) {
			text, _ := json.Marshal(r)
			o.t.Fatalf("seed %d: on %s over %+v, the drone is outside its plan at %.5f after %.0f s\n%s", o.seed, what, d.ground, s.place, s.seconds, text)
		}
	}
	o.flown[what]++
}

// fly flies a route that has been granted, and each file that comes back of it. It returns the route of its .plan, or nil.
func (o *outing) fly(what string, r *client.Route, plan *geo.Plan) (asPlan *client.Route) {
	if d := o.drone; r.Waypoints != nil && r.Autopilot == "" {
		d.flyLine(r, o.means)
		o.requireInside(what, &d, plan, r)
		o.leave(what, &d, r, plan)
	}
	g, err := route.Grant(o.t.Context(), (*route.Request)(r), plan, 0, nil)
	require.NoError(o.t, err, "seed %d", o.seed)
	for _, format := range []string{client.FormatWaypoints, client.FormatPlan} {
		write := g.AsPlan
		if format == client.FormatWaypoints {
			write = g.AsWaypoints
		}
		back, err := write(o.t.Context())
		if _, refused := errors.AsType[route.Unfit](err); refused {
			return nil
		}
		require.NoError(o.t, err, "seed %d", o.seed)
		items, err := itemsOf(back.File)
		require.NoError(o.t, err)
		for _, isPX4 := range []bool{false, true} {
			if d := o.drone; back.Autopilot == "" || isPX4 == (back.Autopilot == "px4") {
				d.pace = 1 // The file may have used up the margins.
				d.flyMission(items, isPX4, 5)
				o.requireInside(fmt.Sprintf("the %s of %s", format, what), &d, plan, (*client.Route)(back))
				if format == client.FormatPlan {
					o.leave("a mission", &d, r, plan)
				}
			}
		}
		asPlan = (*client.Route)(back)
	}
	return asPlan
}

// leave closes the sky round a drone on its first leg, and flies the best exit and the best landing that it is offered.
func (o *outing) leave(what string, flew *drone, r *client.Route, plan *geo.Plan) {
	start := flew.seen[0]
	caught := flew.seen[slices.IndexFunc(flew.seen, func(s sighting) bool { return start.metresTo(s.place) > 300 })]
	at, now := geo.LngLat{Lng: caught.place[0], Lat: caught.place[1]}, r.Depart.Add(time.Duration(caught.seconds*float64(time.Second)))
	closure, err := geo.NewPlan([]geo.Volume{{Center: at, RadiusM: 200, FloorM: -1000, CeilingM: 3000, Start: after(0), End: after(2 * time.Hour)}})
	require.NoError(o.t, err)
	seen := map[string]bool{}
	for way := range (&detour.Caught{At: at, AltitudeM: caught.place[2], Now: now, Plan: plan, Route: r, Closures: []*geo.Plan{closure}}).WaysOut(geo.NewMeter(1 << 40)) {
		if seen[way.Kind] || slices.Contains(way.Breaks, client.BreaksDescent) {
			continue
		}
		d := *flew
		seen[way.Kind], d.now, d.seen, d.speed = true, caught, nil, way.SpeedMS
		for _, w := range way.Waypoints[1:] {
			d.flyTo(place(w))
			require.Greater(o.t, w[2], d.ground.under(place(w)), "seed %d", o.seed)
		}
		if d.wait(way.HoverS); way.Kind == client.WayLanding {
			d.comeDown(10)
		}
		o.requireInside(fmt.Sprintf("the %s from %s", way.Kind, what), &d, way.Plan, r)
	}
}

// goRound flies a detour of a route, round a closure on its first leg.
func (o *outing) goRound(what string, r *client.Route, w *world) {
	if found := w.find(trip{route: r, limits: client.DetourRequest{ExtraM: 2000}}); found != nil {
		require.NotEmpty(o.t, found.Changes, "seed %d", o.seed)
		o.fly(what, found.Route, found.Plan)
	}
}

func TestADroneStaysInsideWhatItWasGranted(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.close(geo.Volume{Polygon: ring(town, 600, -330, 700, -330, 700, 330, 600, 330), FloorM: -1000, CeilingM: 3000})
	outings, flown := effort.Pick(60, 300, 10_000), map[string]int{}
	for seed := range uint64(outings) {
		o := drawOuting(rand.New(rand.NewPCG(seed, 0)))
		o.t, o.seed, o.flown = t, seed, flown
		plan := o.grant(o.route)
		if plan == nil {
			o.flyAloft()
			continue
		}
		asPlan := o.fly("a line", o.route, plan)
		o.goRound("a line's detour", o.route, w)
		if asPlan != nil && o.grant(asPlan) != nil {
			o.goRound("a mission's detour", asPlan, w)
		}
	}
	t.Log(flown)
	for _, what := range []string{
		"a line", "a line's detour", "the plan of a line", "the waypoints of a line's detour", "the plan of a mission's detour",
		"the exit from a line", "the landing from a line's detour", "the exit from a mission",
	} {
		require.Greater(t, flown[what], outings/8, what)
	}
	require.Positive(t, flown["a line in the air"])
}

// flyAloft flies a route that was refused on the ground, as the new route of a drone in the air.
func (o *outing) flyAloft() {
	if o.means.takesOff || o.route.Autopilot != "" {
		return
	}
	flights, err := route.FlyAloft((*route.Request)(o.route), nil)
	if o.route.Above == "ground" && o.route.GroundElevationM == nil { // Nothing says where it is.
		return
	}
	require.NoError(o.t, err, "seed %d", o.seed)
	d := o.drone
	d.flyLine(o.route, o.means)
	o.requireInside("a line in the air", &d, flights[0].Plan, o.route)
}
