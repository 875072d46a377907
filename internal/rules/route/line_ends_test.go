package route

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// hop flies 1 km north from ground at 250 m, which is 222 m on the ellipsoid, to ground that may be 40 m lower.
func hop(above string, heightM float64) *Request {
	r := &Request{
		Waypoints: [][]float64{{-93, 45}, {-93, 45.009}}, AltitudeM: &heightM, Above: above, Depart: request("").Depart,
		SpeedMS: new(10.0), ClimbMS: new(2.0), TimeMarginS: new(0.0), GroundElevationM: []float64{210, 250}, TakesOff: new(true), Lands: new(true),
	}
	if above == "takeoff" {
		r.TakeoffElevationM = new(250.0)
	}
	return r
}

func TestALineThatTakesOffAndLandsHoldsItsClimbAndDescent(t *testing.T) {
	climb := []sighting{{-93, 45, 222, 0}, {-93, 45, 252, 15}}
	cruise := []sighting{{-93, 45.0045, 282, 80}}
	descent := []sighting{{-93, 45.009, 242, 150}, {-93, 45.009, 192, 175}, {-93, 45.009, 182, 195}}
	beneath := []sighting{{-93, 45.0045, 222, 80}}
	for above, heightM := range map[string]float64{"takeoff": 60, "sea_level": 310, "ellipsoid": 282} {
		checkSightings(t, hop(above, heightM), append(append(climb, cruise...), descent...), beneath)
	}
	checkSightings(t, hop("ground", 60), append(append(climb, cruise...), sighting{-93, 45.009, 182, 175}), nil)
	checkSightings(t, with(hop("takeoff", 60), func(r *Request) { r.Lands = new(false) }), climb, descent)
	checkSightings(t, with(hop("takeoff", 60), func(r *Request) { r.TakesOff = new(false) }), []sighting{{-93, 45.009, 182, 165}}, climb)
}

func TestALineAsksForTheGroundOnWhichItLands(t *testing.T) {
	r := with(hop("takeoff", 60), func(r *Request) { r.GroundElevationM = nil })
	require.ErrorContains(t, doubtOf(t, r), "set ground_elevation_m")
	_, err := planOf(with(hop("takeoff", 60), func(r *Request) { r.GroundElevationM, r.ClimbMS = nil, nil }))
	require.ErrorContains(t, err, "set ground_elevation_m", "it is listed beside any other need")
	r.Waypoints = append(r.Waypoints, r.Waypoints[0])
	require.NoError(t, doubtOf(t, r), "it lands where it took off")
	checkSightings(t, r, []sighting{{-93, 45, 222, 260}}, nil)
}

func TestEndsThatCannotBeFlownAreRefused(t *testing.T) {
	for why, r := range map[string]*Request{
		"straight up and down": with(hop("takeoff", 60), asAeroplane),
		"has its own take-off": with(request(fixture(t, "survey.plan")), func(r *Request) { r.Lands = new(true) }),
	} {
		_, err := planOf(r)
		require.ErrorContains(t, err, why)
	}
}
