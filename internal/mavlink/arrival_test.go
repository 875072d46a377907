package mavlink

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/route"
)

func TestOfARoutesStopsOnlyTheLastIsAnArrival(t *testing.T) {
	for _, stops := range [][]float64{{0, 900}, {0, 900, 0}, {0, 900, 2000}, {0, 900, 0, -900, 0}, {0, 900, 2000, 900}} {
		for _, marginS := range []float64{5, 30, 900} {
			request := route.Request{
				Depart: start, SpeedMS: new(15.0), ClimbMS: new(3.0), TimeMarginS: &marginS, TakesOff: true, Lands: true,
				Above: client.AboveSeaLevel, GroundElevationM: []float64{padM, padM},
			}
			for i, northM := range stops {
				request.Waypoints = append(request.Waypoints, []float64{north(northM)[0], north(northM)[1], padM + 30})
				if i > 0 && i < len(stops)-1 {
					request.Stops = append(request.Stops, client.Stop{Waypoint: i, HoverS: 90})
				}
			}
			flights, err := route.Fly(&request, nil)
			require.NoError(t, err)
			plan := make([]client.Volume, flights[0].Plan.Len())
			for i := range plan {
				require.NoError(t, json.Unmarshal(flights[0].Plan.AppendVolumeJSON(nil, i), &plan[i]))
			}
			checked := 0
			for _, a := range flights[0].Arrivals {
				if !strings.HasPrefix(a.Name, "waypoint") {
					continue
				}
				at := client.Position{Point: a.Point, Time: a.Expected.Add(20 * time.Second)}
				farthest := north(stops[min(checked, 1)])
				checked++
				last := checked == len(stops)
				if last && len(stops) > 3 && marginS == 900 {
					assert.False(t, arrived(plan, at, farthest), "it could be late for its earlier stop here")
					at.Time = at.Time.Add(850 * time.Second)
				}
				assert.Equal(t, last, arrived(plan, at, farthest), "%s of %v with a margin of %v s", a.Name, stops, marginS)
			}
			require.Len(t, stops, checked)
		}
	}
}
