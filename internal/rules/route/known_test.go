package route

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/geo"
)

func TestKnownIssueADroneInTheAirIsAllowedFifteenMinutesAtAStop(t *testing.T) {
	flights, err := FlyAloft(with(plan(arduCopter, "", takeOff, north, landHere, takeOff, landAtHome), level), nil)
	require.NoError(t, err)
	halfWayBack := geo.LngLat{Lng: -93, Lat: 45.0045}
	require.True(t, flights[0].Plan.Contains(halfWayBack, 262, after(900)))
	known.Issue(t, flights[0].Plan.Contains(halfWayBack, 262, after(1800)), "a drone that is armed again after 25 minutes flies back outside its plan")
}

func TestKnownIssueAGlideOverUnknownGroundIsHeldForThreeKilometres(t *testing.T) {
	flights, err := FlyAloft(with(plan(arduCopter, "", takeOff, north, "3 21 0 0 0 0 45.018 -93 0"), asAeroplane), nil)
	require.NoError(t, err)
	holds := func(pastM float64) bool {
		return flights[0].Plan.Contains(geo.LngLat{Lng: -93, Lat: 45.018 + pastM/111_100}, 40, after(600))
	}
	require.True(t, holds(2500))
	known.Issue(t, holds(3500), "an aeroplane that lands over a valley 200 m deep glides out of its plan")
}

func TestKnownIssueADescentWithNoRateIsNoSlowerThanUsual(t *testing.T) {
	flights, err := Fly(with(hop("takeoff", 120), func(r *Request) { r.GroundElevationM = []float64{250, 250} }), nil)
	require.NoError(t, err)
	halfWayDown := func(rateMS float64) bool {
		return flights[0].Plan.Contains(geo.LngLat{Lng: -93, Lat: 45.009}, 222+60, after(160+60/rateMS))
	}
	require.True(t, halfWayDown(1.5))
	known.Issue(t, halfWayDown(0.5), "a copter that comes down at 0.5 m/s, and does not say so, falls behind its plan")
}
