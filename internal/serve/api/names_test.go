package api

// These tests send another request under the Airpact-Call of one that has been carried out.

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
)

// namedTry returns the headers of a try that states the newest basis, of a call that began at first.
func namedTry(t *testing.T, n *providertest.Node, first attempts.Basis, ifMatch string) http.Header {
	header := http.Header{
		client.BasisHeader: {fmt.Sprint(attempts.Newest(t.Context(), n.Index, n.IndexLog))}, client.CallHeader: {"one name"},
		client.RepeatsHeader: {fmt.Sprint(first)}, "Authorization": {"Bearer " + n.Credentials.Provider},
	}
	if ifMatch != "" {
		header.Set("If-Match", ifMatch)
	}
	return header
}

func TestAnotherRequestUnderACallsNameIsRefusedAndChangesNothing(t *testing.T) {
	type body func() any
	planAt := func(number int) body { return func() any { return fromNow(number) } }
	state := func(state string) body { return func() any { return client.Declaration{State: state} } }
	stop := func(lasts time.Duration) body {
		return func() any { return client.GroundStop{End: time.Now().Add(lasts)} }
	}
	for name, test := range map[string]struct {
		method, path, ifMatch string
		first, other          body
	}{
		"a filing":      {"PUT", "/v1/flights/g", "", planAt(1), planAt(2)},
		"a change":      {"PUT", "/v1/flights/f", "*", planAt(1), planAt(2)},
		"a declaration": {"POST", "/v1/flights/f/declare", "", state(client.StateNonconforming), state(client.StateContingent)},
		"a ground stop": {"PUT", "/v1/ground-stops/s", "", stop(time.Minute), stop(time.Hour)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, do := direct(t)
				owner := http.Header{"Authorization": {"Bearer " + n.Credentials.Provider}}
				require.Equal(t, http.StatusCreated, do("PUT", "/v1/flights/f", owner, fromNow(0)).Code)
				require.Equal(t, http.StatusOK, do("POST", "/v1/flights/f/activate", owner, struct{}{}).Code)
				began, first := attempts.Newest(t.Context(), n.Index, n.IndexLog), test.first()
				send := func(body any) (int, string) {
					time.Sleep(time.Second) // The log moves on, as it must for a new basis.
					answer := do(test.method, test.path, namedTry(t, n, began, test.ifMatch), body)
					return answer.Code, answer.Body.String()
				}
				stands := func() string {
					return do("GET", "/v1/flights", owner, nil).Body.String() + do("GET", "/v1/ground-stops", owner, nil).Body.String()
				}
				status, text := send(first)
				require.Less(t, status, 300, text)
				stood := stands()
				status, text = send(test.other())
				require.Equal(t, http.StatusBadRequest, status, text)
				require.Contains(t, text, `"field":"`+client.CallHeader+`"`)
				status, text = send(first)
				require.Less(t, status, 300, text)
				require.Equal(t, stood, stands())
			})
		})
	}
}

func TestACallKeepsItsNameAcrossTheGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, do := directAt(t, providertest.New(t, atVersion(6)))
		owner := http.Header{"Authorization": {"Bearer " + n.Credentials.Provider}}
		began, stop := attempts.Newest(t.Context(), n.Index, n.IndexLog), client.GroundStop{End: time.Now().Add(time.Hour)}
		require.Equal(t, http.StatusCreated, do("PUT", "/v1/ground-stops/s", namedTry(t, n, began, ""), stop).Code)
		time.Sleep(time.Second)
		require.Less(t, do("DELETE", "/v1/ground-stops/s", owner, nil).Code, 300)

		amendment := n.Index.Charter().Propose()
		amendment.Charter.SetInForce(7)
		signAll(amendment)
		require.Equal(t, http.StatusOK, do("POST", "/v1/charter/amendments", owner, amendment).Code)
		time.Sleep(time.Second)
		require.Less(t, do("PUT", "/v1/ground-stops/s", namedTry(t, n, began, ""), stop).Code, 300)
		stops, err := n.Stops.Local()
		require.NoError(t, err)
		require.Empty(t, stops, "the repeat undid the lift")
	})
}

func signAll(amendment *charter.Amendment) {
	for _, p := range amendment.Charter.Providers {
		amendment.Sign(p.ID, providertest.Key(p.ID))
	}
}
