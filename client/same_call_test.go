package client_test

import (
	"context"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/compact"
)

// heard is what a node is sent, apart from any basis.
type heard struct{ call, encoding, body string }

func hearing(tries chan<- heard, then http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		tries <- heard{r.Header.Get(client.CallHeader), r.Header.Get("Content-Type"), string(body)}
		then(w, r)
	}
}

func TestTheSameReportKeepsItsTimeAndItsName(t *testing.T) {
	for _, withPass := range []bool{false, true} {
		tries := make(chan heard, 4)
		c := script(t, client.Config{NoRetry: true},
			hearing(tries, hangUp), hearing(tries, answer(503, problem)), hearing(tries, answer(200, "{}")), hearing(tries, answer(200, "{}")))
		report := func(ctx context.Context, altitudeM float64) (err error) {
			if at := (client.Position{AltitudeM: altitudeM}); withPass {
				_, err = c.ReportPositionWithPass(ctx, "r", "pass", at)
			} else {
				_, err = c.ReportPosition(ctx, "f", at)
			}
			return err
		}
		err := report(client.SameCall(t.Context(), report(t.Context(), 1)), 1)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown, "the repeat had no verdict either")
		again := client.SameCall(t.Context(), err)
		require.NoError(t, report(again, 1))
		require.NoError(t, report(again, 2))

		first := <-tries
		require.Contains(t, first.body, `"time":`)
		require.Equal(t, first, <-tries)
		require.Equal(t, first, <-tries)
		other := <-tries
		require.NotEqual(t, first.call, other.call)
		require.NotEqual(t, gjson.Get(first.body, "time").Str, gjson.Get(other.body, "time").Str, "another report has its own time")
	}
}

func TestTheSameReportEndsOnceItIsTooOldAndTheNextIsNew(t *testing.T) {
	tries := make(chan heard, 3)
	c := script(t, client.Config{NoRetry: true},
		hearing(tries, hangUp), answer(400, "a proxy's page"), hearing(tries, answer(400, problem)), hearing(tries, answer(200, "{}")))
	ctx := t.Context()
	for range 2 {
		_, err := c.ReportPosition(ctx, "f", client.Position{})
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		ctx = client.SameCall(ctx, err)
	}
	_, err := c.ReportPosition(ctx, "f", client.Position{})
	require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
	require.Equal(t, http.StatusBadRequest, client.StatusOf(err))
	_, err = c.ReportPosition(client.SameCall(ctx, err), "f", client.Position{})
	require.NoError(t, err)

	first, repeat, next := <-tries, <-tries, <-tries
	require.Equal(t, first, repeat)
	require.NotEqual(t, first.call, next.call)
	require.NotEqual(t, first.body, next.body, "it has its own time")
}

func TestTheSameChangeKeepsItsNameOnceTheClientPacksPlans(t *testing.T) {
	tries, now := make(chan heard, 4), time.Now()
	packed := hearing(tries, answer(200, string(compact.AppendText([]byte{compact.Format}, ""))+"{}"))
	c := script(t, client.Config{NoRetry: true}, hearing(tries, hangUp), packed, packed, packed)
	volume := client.Volume{Circle: &client.Circle{RadiusM: 9}, CeilingM: 9, Start: now, End: now.Add(time.Hour)}
	plan := client.FlightRequest{Volumes: slices.Repeat([]client.Volume{volume}, compact.LeastVolumes)}

	_, err := c.Change(t.Context(), "f", "*", plan)
	again := client.SameCall(t.Context(), err)
	_, err = c.File(t.Context(), "g", plan)
	require.NoError(t, err)
	_, err = c.Change(again, "f", "*", plan)
	require.NoError(t, err)
	plan.Priority++
	_, err = c.Change(again, "f", "*", plan)
	require.NoError(t, err)

	first, _ := <-tries, <-tries
	require.Equal(t, first, <-tries)
	other := <-tries
	require.NotEqual(t, first.call, other.call)
	require.Equal(t, compact.MediaType, other.encoding)
}

func TestARepeatThatIsTurnedAwayShowsWhyAndCanStillLearnItsOutcome(t *testing.T) {
	for _, status := range []int{http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden} {
		tries := make(chan heard, 3)
		c := script(t, client.Config{NoRetry: true}, hearing(tries, hangUp), hearing(tries, answer(status, problem)), hearing(tries, answer(200, "{}")))
		change := client.Request{Method: http.MethodPut, Path: "/v1/flights/f", IfMatch: "*", Body: []byte("{}")}
		err := c.Do(client.SameCall(t.Context(), c.Do(t.Context(), change, nil)), change, nil)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown, "the first try may have taken effect")
		require.Equal(t, status, client.StatusOf(err))
		require.NoError(t, c.Do(client.SameCall(t.Context(), err), change, nil))
		first := <-tries
		require.Equal(t, []heard{first, first}, []heard{<-tries, <-tries})
	}
}
