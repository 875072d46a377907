package route

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
)

const px4Copter = `"firmwareType": 12, "vehicleType": 2`

// latitudeAt and longitudeAt are so many metres north and east of the fixtures' home.
func latitudeAt(northM float64) float64 { return 45 + northM/111_132 }
func longitudeAt(eastM float64) float64 { return -93 + eastM/78_847 }

// northAt is a sighting 40 m above home's level.
func northAt(northM, seconds float64) sighting {
	return sighting{-93, latitudeAt(northM), 262, seconds}
}

func waypointAt(northM, heightM float64) string {
	return fmt.Sprintf("3 16 0 0 0 0 %.8f -93 %v", latitudeAt(northM), heightM)
}

func atSpeed(speedMS float64) func(*Request) { return func(r *Request) { r.SpeedMS = &speedMS } }

// The mean speeds are those that ArduPilot's own SCurve.cpp (6fb4ba5) gives with its defaults.
func TestArduCopterIsSlowBetweenCloseWaypoints(t *testing.T) {
	for _, c := range []struct{ spacingM, speedMS, meanMS float64 }{
		{100, 10, 9.6}, {50, 10, 8}, {30, 10, 5.7}, {20, 10, 4.4}, {15, 10, 3.6}, {10, 10, 2.7}, {100, 15, 12.3}, {50, 15, 8},
	} {
		items, line := []string{takeOff}, "-93,45,290"
		for k := 1.0; k <= 100; k++ {
			items, line = append(items, waypointAt(k*c.spacingM, 40)), line+fmt.Sprintf(" -93,%.8f,290", latitudeAt(k*c.spacingM))
		}
		alongM := 90 * c.spacingM
		checkSightings(t, with(plan(arduCopter, "", append(items, landHere)...), atSpeed(c.speedMS)),
			[]sighting{northAt(alongM, 20+alongM/c.meanMS), northAt(alongM, 20+alongM/c.speedMS)},
			[]sighting{northAt(alongM, 5+alongM/c.speedMS), northAt(alongM, 40+alongM/c.speedMS+90*10)})
		// A drawing is flown once a ground station has made a mission of it.
		drawn := request("<kml><LineString><altitudeMode>absolute</altitudeMode><coordinates>" + line + "</coordinates></LineString></kml>")
		checkSightings(t, with(drawn, atSpeed(c.speedMS)), []sighting{northAt(alongM, alongM/c.meanMS), northAt(alongM, alongM/c.speedMS)}, nil)
	}
}

func TestAListOfWaypointsHaltsUnlessItIsATimetable(t *testing.T) {
	r := request("")
	for k := range 101 {
		r.Waypoints = append(r.Waypoints, []float64{-93, latitudeAt(15 * float64(k)), 262})
	}
	r.GroundM = []float64{112, 112}
	for _, r.Aircraft = range []string{"", "copter"} {
		checkSightings(t, r, []sighting{northAt(1350, 135), northAt(1350, 375)}, nil)
	}
	r.Aircraft = timetable
	checkSightings(t, r, []sighting{northAt(1350, 135)}, []sighting{northAt(1350, 375)})

	r = plan(arduCopter, "", landHere)
	r.Aircraft = timetable
	_, err := planOf(r)
	require.ErrorContains(t, err, "only for a line")
}

// With a jerk of 1 m/s³ and no other limit, a move from rest to rest takes four times the cube root of half its length.
func TestShortVerticalLegsTakeTime(t *testing.T) {
	for _, stepM := range []float64{1, 2, 6} {
		items := []string{takeOff}
		for k := range 60 {
			items = append(items, waypointAt(0, 40+stepM*float64((k+1)%2)))
		}
		checkSightings(t, plan(arduCopter, "", append(items, north, landHere)...), []sighting{northAt(500, 70+60*4*math.Cbrt(stepM/2))}, nil)
	}
}

func TestDJIHaltsAtWaypoints(t *testing.T) {
	for _, c := range []struct{ spacingM, speedMS, accelMS2 float64 }{{25, 10, 4}, {25, 10, 2}, {5, 3, 2}, {100, 15, 2}, {400, 5, 2}} {
		var points [][3]float64
		for k := range 81 {
			points = append(points, [3]float64{0, c.spacingM * float64(k), 40})
		}
		peakMS := min(c.speedMS, math.Sqrt(c.spacingM*c.accelMS2))
		there := northAt(70*c.spacingM, 20+70*(c.spacingM/peakMS+peakMS/c.accelMS2))
		stops := wayline(0, c.speedMS, "toPointAndStopWithDiscontinuityCurvature", points...)
		checkSightings(t, with(request(wpml("autoLand", stops)), fromHome), []sighting{there}, nil)
		checkSightings(t, with(litchi(0, points...), atSpeed(c.speedMS)), []sighting{there}, nil)
	}
}

func TestASpeedBeyondTheAutopilotsLimitsMayNotBeFlown(t *testing.T) {
	for _, c := range []struct {
		flyer                      string
		ownMS, askedMS, mayFlyAtMS float64
	}{
		{px4Copter, 5, 18, 12}, {px4Copter, 5, 14, 12}, {px4Copter, 5, 18, 18},
		{px4Plane, 15, 30, 20}, {px4Plane, 15, 5, 10}, {px4Plane, 28, 15, 24},
		{arduPlane, 12, 30, 12}, {arduPlane, 18, 5, 18}, {arduPlane, 28, 15, 28},
	} {
		r := plan(c.flyer, "", takeOff, fmt.Sprintf("2 178 0 %v -1 0 0 0 0", c.askedMS), waypointAt(20_000, 40), landHere)
		checkSightings(t, with(r, atSpeed(c.ownMS)), []sighting{northAt(18_000, 20+18_000/c.mayFlyAtMS)}, nil)
	}
	within := plan(px4Copter, "", takeOff, "2 178 1 11 -1 0 0 0 0", waypointAt(20_000, 40), landHere)
	checkSightings(t, within, []sighting{northAt(11_000, 1020)}, []sighting{northAt(11_000, 1100), northAt(11_000, 940)})
}

// In the standard atmosphere the air has 0.781 of its density at 2,500 m, and 0.669 at 4,000 m.
func TestAnAirspeedIsFasterInThinAir(t *testing.T) {
	for elevationM, density := range map[float64]float64{2500: 0.781, 4000: 0.669} {
		r := plan(arduPlane, "", takeOff, "2 178 0 20 -1 0 0 0 0", waypointAt(20_000, 40), landHere)
		r.TakeoffElevationM, r.Aircraft = new(elevationM-40), "aeroplane"
		checkSightings(t, r, []sighting{{-93, latitudeAt(18_000), elevationM - 28, 20 + 18_000*math.Sqrt(density)/20}}, nil)
	}
}

// Braking from 20 to 2 m/s at 2.5 m/s² takes 7.2 s and 79 m.
func TestACopterTakesRoomToSlowDown(t *testing.T) {
	r := with(plan(arduCopter, "", takeOff, north, "2 178 1 2 -1 0 0 0 0", further, landHere), atSpeed(20))
	checkSightings(t, r, []sighting{northAt(1079, 77.2), northAt(1879, 477.2)}, []sighting{northAt(1879, 400)})
}

func TestAQuadPlaneIsSavedAsAnAeroplane(t *testing.T) {
	const upward, toCopter, downward = "3 84 0 0 0 0 0 0 40", "2 3000 3 0 0 0 0 0 0", "3 85 0 0 0 0 0 0 0"
	for _, hoverMS := range []float64{2, 5} {
		r := plan(arduPlane, "", upward, north, toCopter, beyond, downward)
		requireNeeds(t, r, "hover_speed_m_s")
		r.HoverSpeedMS = &hoverMS
		checkSightings(t, r, []sighting{northAt(2900, 120+1900/hoverMS)}, nil)
		r.Aircraft = "aeroplane"
		requireRefusal(t, r, "route.aircraft: must be vtol")
	}
	requireRefusal(t, plan(px4Plane, "", upward, north, downward), "route.aircraft: must be vtol")
	// It climbs by a plain take-off's altitude, whatever the frame.
	items := func() []string { return []string{"0 22 0 0 0 0 0 0 290", north, landHere} }
	for _, r := range []*Request{plan(arduPlane, "", items()...), with(request(rows(items()...)), func(r *Request) { r.LoiterRadiusM = new(60.0) })} {
		checkSightings(t, r, []sighting{{-93, 45, 222 + 280, 140}}, nil)
	}
}

// hills makes the tile under the fixtures' home, whose ground changes from south to north.
func hills(t *testing.T, elevationM func(northM float64) float64) *heights.Terrain {
	dir, samples := t.TempDir(), make([]byte, 0, 2*1201*1201)
	for row := range 1201 {
		m := uint16(elevationM(float64(1200-row) / 1200 * 111_132))
		for range 1201 {
			samples = binary.BigEndian.AppendUint16(samples, m)
		}
	}
	for _, name := range []string{"N45W093", "N45W094", "N44W093", "N44W094"} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name+".hgt"), samples, 0o600))
	}
	terrain, err := heights.OpenTerrain(dir, 0)
	require.NoError(t, err)
	return terrain
}

// A copter keeps its height over the ground, at no more than its speeds of climb and descent.
func TestALegThatFollowsTheGroundClimbsEveryHill(t *testing.T) {
	const lengthM, cellM = 4000, 111_132.0 / 1200
	for _, c := range []struct{ hillM, cells, speedMS float64 }{{200, 5, 15}, {60, 1, 10}, {90, 3, 20}, {0, 1, 10}} {
		ground := func(northM float64) float64 {
			if northM < 2*cellM || northM > 32*cellM {
				return 250
			}
			return 250 + c.hillM*math.Abs(math.Remainder((northM/cellM-2)/c.cells, 2))
		}
		mission := plan(arduCopter, "", "10 22 0 0 0 0 0 0 40", fmt.Sprintf("10 16 0 0 0 0 %v -93 40", latitudeAt(lengthM)), landHere)
		line := with(request(""), func(r *Request) {
			r.Waypoints, r.Above, r.GeoidM = [][]float64{{-93, 45, 40}, {-93, latitudeAt(lengthM), 40}}, "ground", new(-28.0)
		})
		terrain := hills(t, ground)
		for r, startS := range map[*Request]float64{mission: 20, line: 0} {
			for _, given := range [][]float64{nil, {250, 250 + c.hillM}} {
				r.SpeedMS, r.DescentMS, r.GroundElevationM, r.VerticalMarginM = &c.speedMS, new(1.5), given, new(2.0)
				flights, err := Fly(r, terrain)
				require.NoError(t, err)
				seconds := startS
				for northM := 0.0; northM < lengthM; northM++ {
					require.True(t, flights[0].Plan.Contains(geo.LngLat{Lng: -93, Lat: latitudeAt(northM)}, ground(northM)-28+40, after(seconds)), "%v at %v m", c, northM)
					riseM := ground(northM+1) - ground(northM)
					seconds += max(1/c.speedMS, riseM/2, -riseM/1.5)
				}
				if _, end := flights[0].Plan.Span(); given == nil {
					require.Less(t, end, after(3*seconds), "the tiles keep it tight")
				}
			}
		}
	}
}

func TestRoughGroundNeedsASpeedOfClimb(t *testing.T) {
	r := request(strings.Replace(fixture(t, "line.kml"), "absolute", "relativeToGround", 1))
	r.ClimbMS, r.GroundElevationM = nil, []float64{250, 260}
	checkSightings(t, r, nil, nil)
	r.GroundElevationM = []float64{250, 350}
	requireNeeds(t, r, "climb_m_s")
}

// The parallel is half as long again as the great circle over the pole.
func TestALineNearAPoleMayGoTheLongWay(t *testing.T) {
	for _, east := range []float64{90, 170} {
		roundM := 11_169 * east * math.Pi / 180
		checkSightings(t, request(fmt.Sprintf(`{"type": "LineString", "coordinates": [[0, 89.9, 100], [%v, 89.9, 100]]}`, east)),
			[]sighting{{east / 2, 89.9, 100, roundM / 20}, {east, 89.9, 100, roundM / 10}}, nil)
	}
}
