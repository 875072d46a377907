package api

import (
	"fmt"
	"net/http"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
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
	grounded := file(t, n.operator, "grounded", plan(soon(20)...))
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
	for event, err := stream.Next(); err == nil; event, err = stream.Next() {
		if event.Custody == nil {
			continue
		}
		if streamed = append(streamed, event.Custody.ID); len(streamed) == len(want) {
			require.NoError(t, n.owner.RevokeCredential(ctx, issued.ID)) // Only this ends the loop.
		}
	}
	require.ElementsMatch(t, want, streamed)
}

// soon is a pad for the next minute.
func soon(number int) []client.Volume {
	v := pad(number)
	v.Start, v.End = time.Now(), time.Now().Add(time.Minute)
	return []client.Volume{v}
}

func TestADeskCannotWithdrawWhatItsOwnProvidersOperatorDeclared(t *testing.T) {
	t.Parallel()
	n, ctx := serveOne(t), t.Context()
	repeated := soon(5)
	issued, err := n.owner.IssueCredential(ctx, client.CredentialRequest{Operator: "desk", Custody: true})
	require.NoError(t, err)
	desk := n.owner.WithToken(issued.Token)
	file(t, n.operator, "f", plan(soon(0)...))
	flight, err := n.operator.Activate(ctx, "f")
	require.NoError(t, err)
	declare := func(volumes ...client.Volume) error {
		return errOf(desk.DeclareInCustody(ctx, flight.Reservation, client.Declaration{State: client.StateNonconforming, Volumes: volumes}))
	}

	require.NoError(t, errOf(n.operator.Declare(ctx, "f", client.Declaration{State: client.StateNonconforming, Volumes: soon(3)})))
	for range 20 { // A repeat takes no more room.
		require.NoError(t, declare(repeated...))
	}
	var many []client.Volume
	for number := range 15 {
		many = append(many, soon(number-8)...)
		many[number].CeilingM++
	}
	failure(t, 400, declare(many...))
	failure(t, 409, errOf(n.emergency.File(ctx, "operators", plan(soon(3)...))))
	failure(t, 409, errOf(n.emergency.File(ctx, "desks", plan(soon(5)...))))

	require.NoError(t, errOf(n.operator.Declare(ctx, "f", client.Declaration{State: client.StateNonconforming, Volumes: soon(4)})))
	file(t, n.emergency, "freed", plan(soon(3)...))
}

func TestAHazardThatWasOvertakenKeepsWhatWasDeclaredMeanwhile(t *testing.T) {
	for name, overtaken := range map[string]func(n *testNode, reservation string) error{
		"a report": func(n *testNode, _ string) error {
			return errOf(n.operator.ReportPosition(t.Context(), "f", client.Position{Point: pad(-1).Circle.Center, AltitudeM: 220}))
		},
		"a desk's declaration": func(n *testNode, reservation string) error {
			return errOf(n.owner.DeclareInCustody(t.Context(), reservation, client.Declaration{State: client.StateNonconforming, Volumes: soon(-1)}))
		},
	} {
		pool := providertest.New(t, providertest.Options{Nodes: 2})
		near, far := serve(t, pool, "alpha-1"), serve(t, pool, "alpha-2")
		file(t, near.operator, "f", plan(soon(0)...))
		flight, err := near.operator.Activate(t.Context(), "f")
		require.NoError(t, err)
		var once sync.Once
		far.IndexLog.Intercept(func(command []byte) providertest.Fate {
			if c, _ := index.Decode(command, false, nil); reflect.TypeOf(c) == reflect.TypeFor[*index.Stray]() || reflect.TypeOf(c) == reflect.TypeFor[*index.Sight]() {
				once.Do(func() {
					assert.NoError(t, errOf(near.operator.Declare(t.Context(), "f", client.Declaration{State: client.StateNonconforming, Volumes: soon(7)})))
				})
			}
			return providertest.Deliver
		})
		require.NoError(t, overtaken(far, flight.Reservation), name)
		assert.NotNil(t, client.Refusal(errOf(near.emergency.File(t.Context(), "into-it", plan(soon(7)...)))), name)
	}
}

func TestUnderCertifiedOnlyACustodyStreamShowsNothingUncertified(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{Charter: func(c *charter.Charter) { c.CertifiedOnly = true }})
	n, ctx := serve(t, pool, "alpha-1"), t.Context()
	flight := file(t, n.operator, "f", plan(soon(0)...))
	stream, err := n.owner.WatchCustody(ctx)
	require.NoError(t, err)
	defer stream.Close()
	told := make(chan string, 1)
	go func() {
		defer close(told)
		for event, err := stream.Next(); err == nil; event, err = stream.Next() {
			if event.Custody != nil {
				told <- event.Custody.ID
				return
			}
		}
	}()

	pool.Weaken()
	var activating sync.WaitGroup
	defer activating.Wait()
	activating.Go(func() { _, _ = n.operator.Activate(ctx, "f") })
	require.Eventually(t, func() bool { return len(n.InCustody()) > 0 }, time.Minute, time.Millisecond)
	require.Never(t, func() bool { return len(told) > 0 }, time.Second, 10*time.Millisecond)
	pool.Certify()
	if id, isOpen := <-told; isOpen { // On a slow machine, the stream may have given up waiting.
		require.Equal(t, flight.Reservation, id)
	}
}
