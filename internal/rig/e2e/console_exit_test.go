package e2e

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestConsoleGetsACaughtDroneOut(t *testing.T) { atDesks(t, aCaughtDroneLeaves) }

func aCaughtDroneLeaves(d *desk) {
	hover, closure := over(38.70, time.Now()), uuid.NewString()
	hover.Volumes[0].Circle.RadiusM = 30
	flight := d.file(d.own, "caught", hover)
	require.NoError(d.t, errOf(d.own.Activate(patient(d.t), flight.ID)))
	require.NoError(d.t, errOf(d.own.ReportPosition(patient(d.t), flight.ID, client.Position{Point: hover.Volumes[0].Circle.Center, AltitudeM: 875})))
	pointer := over(38.703, time.Now()) // Choosing it will take the authority's map to the closure.
	pointer.Volumes[0].Circle.RadiusM = 30
	d.file(d.provider, "pointer", pointer)
	require.NoError(d.t, errOf(d.provider.PutRestriction(patient(d.t), closure, "", client.RestrictionRequest{Volumes: over(38.70, time.Now()).Volumes})))
	d.pick(flight.ID)
	d.sees("#selected .way-out", "Way out: climb 50 m, fly")
	d.screenshot("way-out")
	d.pressIn("#selected", "Take the exit")
	d.sees("#selected .way-out", "Cleared to climb 50 m, fly")

	d.click("#sign-out")
	d.signIn(d.home.Credentials().Provider)
	d.pick("pointer")
	require.NoError(d.t, errOf(d.provider.Cancel(patient(d.t), "pointer")))
	d.sees("#selected", "cancelled")
	d.clickAt("#map", 0, 0)
	d.sees("#selected .inside", "activated · leaving")
	d.screenshot("inside")
}
