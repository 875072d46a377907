// This file flies a drawn line: straight from point to point, with the stops that the operator names.

package route

import (
	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/route/mission"
)

func (f *flight) flyLine() {
	items, stops := f.mission.Items, f.request.Stops
	f.flyers = aircraftNamed[f.request.Aircraft] & mission.Winged // Only an aeroplane cannot keep to a line.
	f.now, f.flying = f.placeOf(&items[0]), true
	for k := range items {
		f.goTo(f.placeOf(&items[k]))
		f.arrive(&items[k])
		if len(stops) > 0 && stops[0].Waypoint == k {
			f.stop(&items[k], stops[0])
			stops = stops[1:]
		}
	}
	if len(f.moves) == 0 {
		f.stay(span{}, span{})
	}
	// The pads are where the line begins by going straight up, and ends by coming straight down.
	isVertical := func(k int) bool {
		return k >= 0 && k < len(f.moves) && f.moves[k].from.at == f.moves[k].to.at && f.moves[k].moving.high > 0
	}
	for k := 0; isVertical(k); k++ {
		f.moves[k].atPad = true
	}
	for k := len(f.moves) - 1; isVertical(k); k-- {
		f.moves[k].atPad = true
	}
}

// stop hovers at a waypoint, with whatever hangs below, and then takes up the next cruising height.
func (f *flight) stop(it *mission.Item, stop client.Stop) {
	column := f.now.altitude
	if stop.LowerToM != nil {
		column = column.with(f.raised(f.now, mission.Unstated, *stop.LowerToM).altitude)
	}
	f.add(move{to: f.now, altitude: column, waiting: exactly(stop.HoverS)})
	f.underWay = false
	if len(f.cruiseM) > 1 {
		f.cruiseM = f.cruiseM[1:]
		f.goTo(f.placeOf(it))
	}
}
