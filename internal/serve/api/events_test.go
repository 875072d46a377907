package api

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func open(t *testing.T, c *client.Client, options client.EventOptions) *client.Stream {
	stream, err := c.Events(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(stream.Close)
	return stream
}

// next returns the next event, whose data must fit the schema.
func next(t *testing.T, stream *client.Stream, schema string) client.Event {
	t.Helper()
	event, err := stream.Next()
	require.NoError(t, err)
	var data any
	require.NoError(t, json.Unmarshal(event.Data, &data))
	doc, _ := spec()
	require.NoError(t, doc.Components.Schemas[schema].Value.VisitJSON(data))
	return event
}

func TestAStreamFollowsOnFromAQueryAndResumesAtAnotherNode(t *testing.T) {
	pool := providertest.New(t, providertest.Options{Nodes: 2})
	one, two, rival, ctx := serve(t, pool, "alpha-1"), serve(t, pool, "alpha-2"), serve(t, pool, "bravo-1"), t.Context()
	found, err := one.operator.Query(ctx, pad(0).Area())
	require.NoError(t, err)
	filed := file(t, rival.operator, "f", plan(pad(0)))
	require.NoError(t, errOf(one.operator.Subscribe(ctx, "hub", client.SubscriptionRequest{Area: pad(0).Area()})))
	failure(t, 404, errOf(one.emergency.Events(ctx, client.EventOptions{Subscriptions: []string{"hub"}})))
	failure(t, 400, errOf(one.operator.Events(ctx, client.EventOptions{After: "soon"})))

	stream := open(t, one.operator, client.EventOptions{After: found.Cursor})
	change := next(t, stream, "Change").Change
	require.Equal(t, []any{"put", filed.Token, []string{"hub"}}, []any{change.Change, change.Reservation.Token, change.Subscriptions})
	require.NoError(t, one.web.Config.Shutdown(ctx))
	require.ErrorIs(t, errOf(stream.Next()), io.ErrUnexpectedEOF)

	moved, err := rival.operator.Change(ctx, "f", filed.Token, plan(pad(1)))
	require.NoError(t, err)
	change = next(t, open(t, two.operator, client.EventOptions{After: stream.Cursor()}), "Change").Change
	require.Equal(t, []string{"removed", moved.Token}, []string{change.Change, change.Reservation.Token})
}

func TestASubscriptionCountsAtANodeWhoseBookLags(t *testing.T) {
	pool := providertest.New(t, providertest.Options{Nodes: 2})
	one, two := serve(t, pool, "alpha-1"), serve(t, pool, "alpha-2")
	stream := open(t, two.operator, client.EventOptions{})
	two.BookLog.Lag(true)
	made, err := one.operator.Subscribe(t.Context(), "hub", client.SubscriptionRequest{Area: client.Area{Circle: pad(0).Circle}})
	require.NoError(t, err)
	filed := file(t, one.operator, "f", plan(pad(0)))
	require.Equal(t, filed.Token, next(t, stream, "Change").Change.Reservation.Token)

	var listed []client.Subscription
	for subscription, err := range two.operator.Subscriptions(t.Context()) {
		require.NoError(t, err)
		listed = append(listed, subscription)
	}
	require.Equal(t, []client.Subscription{*made}, listed)
}

func TestAStreamEndsWhenItsNodeIsCutOff(t *testing.T) {
	n := serveOne(t)
	stream := open(t, n.operator, client.EventOptions{})
	n.IndexLog.Cut(true)
	require.ErrorIs(t, errOf(stream.Next()), io.ErrUnexpectedEOF)
}

func TestAStreamEndsWhenItsCredentialIsRevoked(t *testing.T) {
	t.Parallel() // It waits for a heartbeat.
	n := serveOne(t)
	issued, err := n.owner.IssueCredential(t.Context(), client.CredentialRequest{Operator: "ann"})
	require.NoError(t, err)
	stream := open(t, n.owner.WithToken(issued.Token), client.EventOptions{})
	require.NoError(t, n.owner.RevokeCredential(t.Context(), issued.ID))
	require.ErrorIs(t, errOf(stream.Next()), io.ErrUnexpectedEOF)
}

func TestAnOutrankedOperatorIsTold(t *testing.T) {
	n := serveOne(t)
	file(t, n.operator, "mine", plan(pad(0)))
	stream := open(t, n.operator, client.EventOptions{Flights: true})
	over := file(t, n.emergency, "urgent", client.FlightRequest{Volumes: []client.Volume{pad(0)}, Priority: 9})
	news := next(t, stream, "FlightNews").Flight
	require.Equal(t, "mine", news.ID)
	require.Equal(t, []client.Flag{{Reason: "outranked", Reservation: over.Reservation}}, news.Flags)
	require.NoError(t, errOf(n.emergency.Cancel(t.Context(), "urgent")))
	require.Empty(t, next(t, stream, "FlightNews").Flight.Flags)
}

func TestAPlainReaderGetsAnIDBeforeItsFirstEvent(t *testing.T) {
	n := serveOne(t)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, n.web.URL+"/v1/events", nil)
	require.NoError(t, err)
	issued, err := n.owner.IssueCredential(t.Context(), client.CredentialRequest{Operator: "ann"})
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+issued.Token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	cursor := response.Header.Get("Airpact-Cursor")
	want := ": cursor " + cursor + "\nid: " + cursor + "\n\n"
	got := make([]byte, len(want))
	require.NoError(t, errOf(io.ReadFull(response.Body, got)))
	require.Equal(t, want, string(got))
}

// The second pool stands for the first, put back from a cold copy that has since gone its own way.
func TestACursorFromAnotherHistoryGetsAResync(t *testing.T) {
	lost, n := serveOne(t), serveOne(t)
	file(t, lost.operator, "gone", plan(pad(0)))
	found, err := lost.operator.Query(t.Context(), pad(0).Area())
	require.NoError(t, err)
	file(t, n.operator, "other", plan(pad(0)))
	file(t, n.operator, "later", plan(pad(1)))
	require.NoError(t, errOf(n.operator.Subscribe(t.Context(), "hub", client.SubscriptionRequest{Area: pad(1).Area()})))
	event, err := open(t, n.operator, client.EventOptions{After: found.Cursor}).Next()
	require.NoError(t, err)
	require.Equal(t, client.EventResync, event.Type)
}
