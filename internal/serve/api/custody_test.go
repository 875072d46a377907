package api

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestALongCustodyIsPagedAndStreamedWholeUntilItsCredentialIsRevoked(t *testing.T) {
	t.Parallel()
	n, ctx := serveOne(t), t.Context()
	var want []string
	for number := range 16 {
		volumes := make([]client.Volume, 2000)
		for i := range volumes {
			volumes[i] = pad(number)
			volumes[i].Start = departure.Add(time.Duration(i) * time.Second)
			volumes[i].End = volumes[i].Start.Add(time.Second)
		}
		file(t, n.operator, fmt.Sprint(number), plan(volumes...))
		flight, err := n.operator.Activate(ctx, fmt.Sprint(number))
		require.NoError(t, err)
		want = append(want, flight.Reservation)
	}
	grounded := file(t, n.operator, "grounded", plan(pad(20)))
	issued, err := n.owner.IssueCredential(ctx, client.CredentialRequest{Operator: "desk", Custody: true})
	require.NoError(t, err)
	desk := n.owner.WithToken(issued.Token)
	failure(t, 409, errOf(desk.DeclareInCustody(ctx, grounded.Reservation, client.Declaration{State: client.StateContingent})))

	var first client.CustodyList
	failure(t, 403, n.emergency.Do(ctx, client.Request{Method: http.MethodGet, Path: "/v1/custody"}, nil))
	failure(t, 400, desk.Do(ctx, client.Request{Method: http.MethodGet, Path: "/v1/custody?page=2"}, nil))
	require.NoError(t, desk.Do(ctx, client.Request{Method: http.MethodGet, Path: "/v1/custody"}, &first))
	require.NotEmpty(t, first.Next)
	var listed, streamed []string
	for r, err := range desk.Custody(ctx) {
		require.NoError(t, err)
		listed = append(listed, r.ID)
	}
	require.ElementsMatch(t, want, listed)

	stream, err := desk.WatchCustody(ctx)
	require.NoError(t, err)
	defer stream.Close()
	require.NoError(t, n.owner.RevokeCredential(ctx, issued.ID))
	for event, err := stream.Next(); err == nil; event, err = stream.Next() {
		if event.Custody != nil {
			streamed = append(streamed, event.Custody.ID)
		}
	}
	require.ElementsMatch(t, want, streamed)
}
