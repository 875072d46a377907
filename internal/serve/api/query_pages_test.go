package api

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

// Each restriction has so many volumes that a few fill a page.
func TestAPagedQueryShowsSkyThatPassesBetweenRestrictionsAsClosed(t *testing.T) {
	t.Parallel()
	const restrictions, volumes = 12, 2000
	n, ctx := serveOne(t), t.Context()
	idOf := func(number int) string { return fmt.Sprintf("%02x111111-1111-4111-8111-111111111111", number) }
	restrict := func(ctx context.Context, number, place int) {
		request := client.RestrictionRequest{Volumes: make([]client.Volume, volumes)}
		for i := range request.Volumes {
			request.Volumes[i] = pad(place)
		}
		require.NoError(t, errOf(n.owner.PutRestriction(ctx, idOf(number), "", request)))
	}
	for place := range restrictions {
		restrict(ctx, 100+place, place)
	}
	area := pad(0).Area()
	area.Circle.RadiusM = 20_000
	page, err := n.operator.QueryPage(ctx, client.QueryRequest{Area: area})
	require.NoError(t, err)
	require.NotEmpty(t, page.Next)
	still, err := n.operator.Query(ctx, area)
	require.NoError(t, err)
	require.Len(t, still.Reservations, restrictions)

	for place := range restrictions { // The new ids are all below the first page's end.
		restrict(ctx, place, place)
		require.NoError(t, errOf(n.owner.LiftVersion(ctx, idOf(100+place), "")))
	}
	closed := map[client.LngLat]bool{}
	for {
		for _, r := range page.Reservations {
			closed[r.Volumes[0].Circle.Center] = true
		}
		if page.Next == "" {
			break
		}
		page, err = n.operator.QueryPage(ctx, client.QueryRequest{Area: area, Page: page.Next})
		require.NoError(t, err)
	}
	require.Len(t, closed, restrictions)
}
