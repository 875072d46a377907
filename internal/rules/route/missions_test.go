package route_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/route"
)

// The model's home is on the equator, 100 m above the ellipsoid.
func onEarth(at complex128) geo.LngLat {
	if at == 0 {
		return geo.LngLat{Lng: 10}
	}
	return geo.LngLat{Lng: 10 + real(at)/111_319.49, Lat: imag(at) / 110_574.28}
}

func randomMission(r *rand.Rand, px4, plane, vtol bool) (mission []command) {
	between := func(low, high float64) float64 { return math.Round(low + (high-low)*r.Float64()) }
	maybe := func(low, high float64) float64 { return between(low, high) * float64(r.IntN(2)) }
	var last complex128
	placed := func(id int, p ...float64) command {
		last += cmplx.Rect(between(60, 1200), 7*r.Float64())
		return command{id, [3]float64(append(p, 0, 0, 0)), last, between(20, 120)}
	}
	takeOff := placed(22)
	takeOff.at = scaled(takeOff.at, 0.3*float64(r.IntN(2)))
	mission = []command{takeOff, placed(16)}
	for range r.IntN(7) {
		choices := []command{
			placed(16), placed(16, maybe(1, 40), maybe(5, 50)), placed(19, between(1, 60), 0, maybe(90, 200)), placed(31, 0, maybe(90, 200)),
			{id: 93, p: [3]float64{between(1, 60)}}, {id: 206},
			{id: 178, p: [3]float64{float64(r.IntN(2)), []float64{-2, -1, 4, 12, 20, 26}[r.IntN(6)]}},
		}
		if !px4 {
			choices = append(choices, placed(18, between(1, 3), 0, between(90, 200)))
		}
		if !plane {
			choices = append(choices, command{id: 178, p: [3]float64{between(2, 3), between(2, 5)}})
		}
		if !px4 && !plane {
			choices = append(choices, placed(82), placed(82), placed(82, maybe(1, 9)), placed(94, between(5, 60)))
		}
		mission = append(mission, choices[r.IntN(len(choices))])
		last = mission[1].at
	}
	if r.IntN(3) == 0 { // Close waypoints in a line, a zigzag or a staircase.
		spacingM, bend, stairM := between(3, 80), maybe(30, 170)*math.Pi/180, maybe(1, 8)
		if plane {
			spacingM = between(150, 400)
		}
		for k := range int(between(10, 40)) {
			last += cmplx.Rect(spacingM, bend*float64(k%2))
			mission = append(mission, command{id: 16, at: last, heightM: 60 + stairM*float64(k%2)})
		}
	}
	if r.IntN(4) == 0 {
		mission = append(mission, placed(16), command{id: 177, p: [3]float64{2, []float64{1, 2, -1}[r.IntN(3)]}})
	}
	landing := placed(21)
	landing.heightM = 0
	if vtol && (px4 || r.IntN(2) == 0) {
		mission[0].id, landing.id = 84, 85
	}
	return append(mission, []command{landing, {id: 20}, placed(16), placed(17, 0, 0, maybe(90, 200))}[r.IntN(4)])
}

// saved writes a mission as a .waypoints, which does not say who flies it, or as a .plan, which does.
func saved(t *testing.T, mission []command, a *aircraft, asPlan bool) string {
	var rows strings.Builder
	var items, rally []any
	for k, c := range mission {
		var at geo.LngLat
		if c.at != 0 {
			at = onEarth(c.at)
		}
		fmt.Fprintln(&rows, k+1, 0, 3, c.id, c.p[0], c.p[1], c.p[2], 0, at.Lat, at.Lng, c.heightM, 1)
		items = append(items, map[string]any{"doJumpId": k + 1, "command": c.id, "frame": 3, "params": append(c.p[:], 0, at.Lat, at.Lng, c.heightM)})
	}
	if !asPlan {
		return "QGC WPL 110\n0 1 0 16 0 0 0 0 0 10 100 1\n" + rows.String()
	}
	for _, c := range a.rally {
		rally = append(rally, []float64{onEarth(c.at).Lat, onEarth(c.at).Lng, c.heightM})
	}
	vehicle := map[bool]int{false: 2, true: 1}[a.plane]
	if a.vtol && a.px4 { // A QuadPlane calls itself an aeroplane.
		vehicle = 20
	}
	file, err := json.Marshal(map[string]any{"fileType": "Plan", "rallyPoints": map[string]any{"points": rally}, "mission": map[string]any{
		"firmwareType": map[bool]int{false: 3, true: 12}[a.px4], "vehicleType": vehicle,
		"plannedHomePosition": []float64{0, 10, 100}, "items": items,
	}})
	require.NoError(t, err)
	return string(file)
}

func TestVolumesContainWhatEachAutopilotFlies(t *testing.T) {
	t.Parallel()
	missions, points := 400, 0
	if effort.Long() {
		missions = 20_000
	}
	depart := time.Date(2027, 3, 1, 17, 0, 0, 0, time.UTC)
	for seed := range uint64(missions) {
		r := rand.New(rand.NewPCG(seed, 1))
		a := &aircraft{
			settings: settings{12 + 8*r.Float64(), 2 + 2*r.Float64(), 1.5 + 2*r.Float64(), 30 + 100*r.Float64(), 90 + 60*r.Float64()},
			px4:      seed&1 != 0, plane: seed&2 != 0, vtol: seed&10 == 10, halts: seed&16 != 0, heading: cmplx.Rect(1, 7*r.Float64()),
			pace: 0.95 + 0.1*float64(r.IntN(2)), bankDegrees: 30 + 15*r.Float64(), untilS: math.Inf(1),
		}
		asPlan := seed&4 != 0
		for k := r.IntN(4); asPlan && k > 0; k-- {
			a.rally = append(a.rally, command{at: cmplx.Rect(2000*r.Float64(), 7*r.Float64()), heightM: 20 + 100*r.Float64()})
		}
		mission := randomMission(r, a.px4, a.plane, a.vtol)
		q := &route.Request{
			File: saved(t, mission, a, asPlan), Depart: depart, GeoidM: new(0.0),
			SpeedMS: &a.settings.speed, ClimbMS: &a.climb, DescentMS: &a.descent, ReturnAltitudeM: &a.returnM, LoiterRadiusM: &a.loiterM,
			MarginM: new(15.0), VerticalMarginM: new(1.0), TimeMarginS: new(3.0), SpeedTolerance: new(0.05),
		}
		if slices.ContainsFunc(mission, func(c command) bool { return c.heightM == 100 }) { // That makes home's own height doubtful.
			q.TakeoffElevationM = new(100.0)
		}
		flights, err := route.Fly(q, nil)
		if _, open := errors.AsType[*route.Missing](err); open {
			for q.DurationS, a.untilS = &a.untilS, 2000; a.untilS < 1e5; a.untilS *= 2 { // until it is long enough
				flights, err = route.Fly(q, nil)
				if err == nil {
					break
				}
			}
		}
		require.NoError(t, err, "seed %d", seed)
		steps := 0
		a.see = func(at complex128, heightM, seconds float64) {
			steps++
			if steps%7 != 0 {
				return
			}
			points++
			if !flights[0].Plan.Contains(onEarth(at), 100+heightM, depart.UnixMicro()+int64(seconds*1e6)) {
				t.Fatalf("seed %d (PX4 %v, aeroplane %v) is outside at %.0f, %.1f m up, after %.1f s:\n%v", seed, a.px4, a.plane, at, heightM, seconds, mission)
			}
		}
		a.fly(mission)
	}
	t.Logf("%d missions, %d points", missions, points)
	require.Greater(t, points, 100*missions)
}
