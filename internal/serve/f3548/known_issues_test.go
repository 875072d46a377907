package f3548

// These tests show bugs that are still open. Each has an entry under "Known issues" in the README.

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestKnownIssueAWithdrawalBetweenTwoNotifiersIsNeverPosted(t *testing.T) {
	r, uss := newSubscriber(t)
	close(uss.next)
	r.nodes["alpha"].book.gated.Store(true)
	one, two := twoRivals(r)
	one.subscribe(r.watch(spot{}, uss.url))
	f := two.create(r.intent(spot{}))
	id, _ := index.ParseID(f.id)
	r.betweenNotifiers(func() {
		require.NoError(t, r.nodes["bravo"].server.Cancel(attempts.AsDuty(t.Context()), id, f.token()))
	})
	r.awaitProgress(0)
	known.Issue(t, len(uss.posts) > 0, "a subscriber was never told that an intent had been cancelled")
}

func TestKnownIssueALongCorridorGetsNoTurnAtAHub(t *testing.T) {
	getsTurn := func(lengthM float64) (rivalWaits bool) {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, plainOverlap)
			slow, quick := twoRivals(r)
			key, path := []string{quick.create(r.intent(spot{})).ovn()}, intents+uuid.NewString()
			for range 2 {
				slow.call(http.StatusConflict, http.MethodPut, path, with(r.intent(spot{}, spot{eastM: lengthM}), "key", []string{uuid.NewString()}))
			}
			overtaking := meanwhile(func() gjson.Result {
				return quick.call(http.StatusCreated, http.MethodPut, intents+uuid.NewString(), with(r.intent(spot{}), "key", key))
			})
			rivalWaits = len(overtaking) == 0
			<-overtaking
		})
		return rivalWaits
	}
	require.True(t, getsTurn(1000))
	known.Issue(t, getsTurn(15_000), "a corridor that had lost two races was overtaken again")
}

func TestKnownIssueTheFirstWriteRelayedOverASlowLinkGets503(t *testing.T) {
	first := httptest.NewRecorder()
	synctest.Test(t, func(t *testing.T) {
		const roundTripMS = 1400
		r := newRig(t, func(c *charter.Charter) { c.RoundTripMS = roundTripMS })
		one, _ := twoRivals(r)
		r.nodes["bravo"].dialing = func() { time.Sleep(3 * roundTripMS * time.Millisecond) } // TCP, TLS and the greeting
		body, err := json.Marshal(r.intent(spot{}))
		require.NoError(t, err)
		request := httptest.NewRequest(http.MethodPut, intents+uuid.NewString(), bytes.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+one.bearer)
		r.nodes["bravo"].api.ServeHTTP(first, request)
		time.Sleep(roundTripMS * time.Millisecond)
		one.at("bravo").create(r.intent(spot{eastM: 5000}))
	})
	known.Issue(t, first.Code != http.StatusServiceUnavailable, "a write at a rival's node got 503, although every node was ready")
}
