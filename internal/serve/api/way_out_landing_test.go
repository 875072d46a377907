package api

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestADroneThatIsLandingIsOfferedNoOtherLandingUntilANewClosureComes(t *testing.T) {
	n, ctx, hover := serveWithRoutes(t), t.Context(), pad(1)
	here := hover.Circle.Center
	hover.Circle, hover.FloorM, hover.CeilingM = &client.Circle{Center: here, RadiusM: 30}, 480, 520
	hover.Start, hover.End = time.Now(), time.Now().Add(10*time.Minute)
	file(t, n.operator, "f", plan(hover))
	require.NoError(t, errOf(n.operator.Activate(ctx, "f")))
	hover.Circle = &client.Circle{Center: here, RadiusM: 500}
	require.NoError(t, errOf(n.owner.PutRestriction(ctx, uuid.NewString(), "", client.RestrictionRequest{Volumes: []client.Volume{hover}})))
	require.NoError(t, errOf(n.operator.ReportPosition(ctx, "f", client.Position{Point: here, AltitudeM: 500, Time: time.Now()})))
	landing, err := n.operator.Exit(ctx, "f")
	require.NoError(t, err)
	require.Equal(t, client.WayLanding, landing.WayOut.Kind)
	read, err := n.operator.Flight(ctx, "f")
	require.NoError(t, err)
	require.NotNil(t, read.Leaving)
	require.Nil(t, read.WayOut)
	repeat, err := n.operator.Exit(ctx, "f")
	require.NoError(t, err)
	require.Equal(t, landing.Token, repeat.Token)

	require.NoError(t, errOf(n.owner.PutRestriction(ctx, uuid.NewString(), "", client.RestrictionRequest{Volumes: []client.Volume{hover}})))
	require.NoError(t, errOf(n.operator.ReportPosition(ctx, "f", client.Position{Point: here, AltitudeM: 500, Time: time.Now()})))
	read, err = n.operator.Flight(ctx, "f")
	require.NoError(t, err)
	require.NotNil(t, read.WayOut)
}
