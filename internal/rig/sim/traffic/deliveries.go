package traffic

// This file draws the orders of a delivery hub, as the routes that a dispatcher would file.

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/paulmach/orb"

	"github.com/airpact/airpact/client"
)

// DeliveryWindow is how long an order will wait for its departure.
const DeliveryWindow = 10 * time.Minute

// Layout is a hub of pads on a ring, and what each of its orders may choose from.
type Layout struct {
	Pads    int
	RadiusM float64
	// Nearest is how many pads an order offers: the one that faces its customer, and then its neighbours.
	Nearest int
	// LayersM are pairs of heights above the pads, out and back.
	LayersM [][]float64
	// MarginM, VerticalM, TimeS and Tolerance are a route's margins.
	MarginM, VerticalM, TimeS, Tolerance float64
}

// DeliveryHub is the layout that the benchmark flies.
var DeliveryHub = Layout{24, 300, 3, [][]float64{{40, 55}, {70, 85}, {100, 115}}, 10, 5, 10, 0.03}

// Order draws a round trip to a customer 1 to 5 km from the site, who takes 40 s to get a
// parcel lowered. It would leave so long after the first departure time.
func (s Site) Order(rng *rand.Rand, l Layout, after time.Duration) client.FlightRequest {
	position := func(p orb.Point, heightM ...float64) []float64 {
		at := s.metro.round(p)
		return append([]float64{at.Lng, at.Lat}, heightM...)
	}
	toward, apart := anyHeading(rng), 2*math.Pi/float64(l.Pads)
	customer := step(s.centre, toward, between(rng, 1000, 5000))
	request := client.FlightRequest{DelayUpToS: DeliveryWindow.Seconds()}
	for n := range l.Nearest {
		beside := (n + 1) / 2 * (n%2*2 - 1) // 0, 1, -1, 2, -2
		pad := step(s.centre, (math.Round(toward/apart)+float64(beside))*apart, l.RadiusM)
		route := &client.Route{
			Waypoints: [][]float64{position(pad, 0), position(pad), position(customer), position(pad), position(pad, 0)},
			Stops:     []client.Stop{{Waypoint: 2, HoverS: 40, LowerToM: new(0.0)}}, CruiseHeightsM: l.LayersM,
			Above: client.AboveTakeoff, HomeAltitudeM: new(float64(groundM)), Depart: time.UnixMicro(s.metro.first).Add(after).UTC(),
			Aircraft: "timetable", SpeedMS: new(cityBand.speedMS), ClimbMS: new(3.0),
			MarginM: &l.MarginM, VerticalMarginM: &l.VerticalM, TimeMarginS: &l.TimeS, SpeedTolerance: &l.Tolerance,
		}
		if n == 0 {
			request.Route = route
		} else {
			request.Alternatives = append(request.Alternatives, client.Alternative{Route: route})
		}
	}
	return request
}
