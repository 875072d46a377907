package wayout

// This file turns a way out into a route and a plan, and back.

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/route"
)

const (
	second = int64(time.Second / time.Microsecond)
	// hoverS is how long an exit waits outside, in which its operator files the rest of the flight or lands.
	hoverS = 120
	// flyOn is how long the drone may still follow its old plan, while the order to turn reaches it.
	flyOn = 20 * second
	// A way out is flown in haste, so its speed may be off by speedTolerance. Each of its volumes covers sliceS.
	speedTolerance, sliceS = 0.2, 15.0
	// unknownDropM is how far below a drone the ground is taken to be at most, if nothing tells.
	unknownDropM = 150
)

// way is an exit or a landing.
type way struct {
	// waypoints begin at the drone. A landing has one more just under that, since a route is a line.
	waypoints [][]float64
	lands     bool
	// groundM is the lowest and highest that the ground may be, for a landing with no elevation tiles beneath it.
	groundM []float64
	handling
	depart time.Time
	// plan is set by fly.
	plan *geo.Plan
}

// handling is how a drone flies.
type handling struct{ speedMS, climbMS, marginM, verticalMarginM float64 }

func (w *way) route() *client.Route {
	r := &client.Route{
		Waypoints: w.waypoints, Above: client.AboveEllipsoid, Depart: w.depart, Aircraft: "copter", Lands: w.lands, GroundM: w.groundM, SpeedMS: &w.speedMS, ClimbMS: &w.climbMS,
		MarginM: &w.marginM, VerticalMarginM: &w.verticalMarginM, SpeedTolerance: new(speedTolerance), SliceS: new(sliceS),
	}
	if !w.lands {
		r.Stops = []client.Stop{{Waypoint: len(w.waypoints) - 1, HoverS: hoverS}}
	}
	return r
}

// wayOf returns the way whose route r is, or nil if it is any other route or none.
func wayOf(r *client.Route) *way {
	if r == nil || len(r.Waypoints) < 2 || slices.Contains([]*float64{r.SpeedMS, r.ClimbMS, r.MarginM, r.VerticalMarginM}, nil) {
		return nil
	}
	w := &way{waypoints: r.Waypoints, lands: r.Lands, groundM: r.GroundM, depart: r.Depart, handling: handling{*r.SpeedMS, *r.ClimbMS, *r.MarginM, *r.VerticalMarginM}}
	if !reflect.DeepEqual(w.route(), r) {
		return nil
	}
	return w
}

// fly sets the way's plan: the route's volumes, after those of the old plan that the drone may be in until it turns.
func (w *way) fly(old *geo.Plan, terrain *heights.Terrain) error {
	flights, err := route.Fly((*route.Request)(w.route()), terrain)
	if _, missing := errors.AsType[*route.Missing](err); missing && w.lands {
		altitudeM := w.waypoints[1][2]
		w.groundM = []float64{altitudeM - unknownDropM, altitudeM}
		flights, err = route.Fly((*route.Request)(w.route()), terrain)
	}
	if err != nil {
		return err
	}
	var volumes []geo.Volume
	now := w.depart.UnixMicro()
	for i := range old.Len() {
		if start, end := old.Times(i); start < now+flyOn && now < end {
			v := old.Volume(i)
			v.End = min(end, now+flyOn)
			volumes = append(volumes, v)
		}
	}
	w.plan, err = geo.NewPlan(append(volumes, flights[0].Plan.Volumes()...))
	return err
}

func (w *way) kind() string {
	if w.lands {
		return client.WayLanding
	}
	return client.WayExit
}

func (w *way) end() (_ geo.LngLat, altitudeM float64) {
	last := w.waypoints[len(w.waypoints)-1]
	return geo.LngLat{Lng: last[0], Lat: last[1]}, last[2]
}

func (w *way) distanceM() float64 {
	end, _ := w.end()
	return geo.DistanceM(geo.LngLat{Lng: w.waypoints[0][0], Lat: w.waypoints[0][1]}, end)
}

// seconds is how long an exit takes to its last waypoint.
func (w *way) seconds() float64 {
	_, altitudeM := w.end()
	return w.distanceM()/w.speedMS + (altitudeM-w.waypoints[0][2])/w.climbMS
}

func (w *way) shown(taken bool) *client.WayOut {
	shown := &client.WayOut{Kind: w.kind(), Taken: taken, Waypoints: w.waypoints, HoverS: hoverS, SpeedMS: w.speedMS, DistanceM: math.Round(w.distanceM())}
	if w.lands {
		shown.Waypoints, shown.HoverS = w.waypoints[:1], 0
	}
	return shown
}
