package client_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

// fromGateway answers as a gateway does that copies the shape of a node's errors, and names requests itself.
func fromGateway(status int) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Del(client.AnswerHeader)
		w.Header().Set(client.RequestIDHeader, "444535f9378a3dfa1b8604bc9e05a303")
		answer(status, problem)(w, r)
	}
}

func TestAGatewaysAnswerIsNoVerdict(t *testing.T) {
	for _, status := range []int{200, 204, 302, 401, 404, 409, 412, 429, 503} {
		err := script(t, client.Config{NoRetry: true}, fromGateway(status)).Do(t.Context(), putTerms, nil)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown, status)
		require.GreaterOrEqual(t, client.StatusOf(err), http.StatusTooManyRequests)
	}
}

func TestAGatewaysRefusalSendsACallToTheNextNode(t *testing.T) {
	for _, status := range []int{302, 401, 404, 413} {
		refuse := fromGateway(status)
		require.NoError(t, script(t, client.Config{}, refuse, answer(http.StatusOK, "{}")).Do(t.Context(), putTerms, nil))

		err := script(t, client.Config{}, refuse, refuse, refuse, refuse).Do(t.Context(), putTerms, nil)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown, "the call ends once every node's gateway has refused it")
	}
}

func TestAStreamWaitsOutItsGatewaysRefusals(t *testing.T) {
	resync := func(cursor string) http.HandlerFunc {
		return answer(http.StatusOK, "id: "+cursor+"\nevent: resync\ndata: {}\n\n")
	}
	refuse := fromGateway(http.StatusNotFound)
	c := script(t, client.Config{}, resync("1"), refuse, refuse, refuse, refuse, refuse, resync("2"))
	stream, err := c.Events(t.Context(), client.EventOptions{})
	require.NoError(t, err)
	defer stream.Close()
	for _, cursor := range []string{"1", "2"} {
		event, err := stream.Next()
		require.NoError(t, err)
		require.Equal(t, cursor, event.ID)
	}
}

func TestANodeThatIsUnavailableSpeaksOnlyForItself(t *testing.T) {
	for _, status := range []int{429, 503} {
		err := script(t, client.Config{NoRetry: true}, answer(status, problem)).Do(t.Context(), putTerms, nil)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		require.Equal(t, status, client.StatusOf(err))
	}
}

func TestEveryTryThatCanLandBearsTheFirstBasis(t *testing.T) {
	var calls, firsts []string
	step := func(status int, basis string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			calls, firsts = append(calls, r.Header.Get(client.CallHeader)), append(firsts, r.Header.Get(client.RepeatsHeader))
			w.Header().Set(client.BasisHeader, basis)
			answer(status, problem)(w, r)
		}
	}
	err := script(t, client.Config{NoRetry: true}, step(425, "7"), step(425, "8"), step(503, "9")).Do(t.Context(), putTerms, nil)
	ctx, err := client.Repeating(t.Context(), client.CallNames(err)...)
	require.NoError(t, err)
	require.NoError(t, script(t, client.Config{}, step(425, "10"), step(200, "11")).Do(ctx, putTerms, nil))
	require.Equal(t, []string{"", "7", "7", "7", "7"}, firsts)
	require.Equal(t, calls[0], calls[4])
}

func TestAnAnswerWithNoMarkCountsOnlyWhereTheNodeSetsNone(t *testing.T) {
	const status = `{"node":"alpha-1","provider":"alpha"}`
	unmarked := func(body string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			w.Header().Del(client.AnswerHeader)
			w.Header().Set(client.RequestIDHeader, "0123456789abcdef")
			answer(http.StatusOK, body)(w, r)
		}
	}
	page, config := unmarked("{}"), client.Config{NoRetry: true}
	for name, asked := range map[string]http.HandlerFunc{"a node behind it": answer(http.StatusOK, status), "only its page": page, "nothing": hangUp} {
		require.ErrorIs(t, script(t, config, page, asked).Do(t.Context(), putTerms, nil), client.ErrOutcomeUnknown, name)
	}
	require.NoError(t, script(t, config, page, unmarked(status)).Do(t.Context(), putTerms, nil))
}

func TestAWriteThatIsTurnedAwayJustAfterItsCallerHadAccessMayHaveLanded(t *testing.T) {
	withBasis := func(status int) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(client.BasisHeader, "7")
			answer(status, problem)(w, r)
		}
	}
	for _, status := range []int{http.StatusUnauthorized, http.StatusForbidden} {
		end := func(steps ...http.HandlerFunc) error {
			err := script(t, client.Config{}, steps...).Do(t.Context(), putTerms, nil)
			require.Equal(t, status, client.StatusOf(err))
			return err
		}
		require.ErrorIs(t, end(withBasis(425), answer(status, problem)), client.ErrOutcomeUnknown)
		require.NotErrorIs(t, end(answer(status, problem)), client.ErrOutcomeUnknown, "a try with no basis cannot land")
		require.NotErrorIs(t, end(withBasis(425), withBasis(status)), client.ErrOutcomeUnknown, "the node has looked at the call")
	}
}

func TestARepeatThatAsksForSomethingElseIsNotSent(t *testing.T) {
	declare := func(state string) client.Request {
		return client.Request{Method: http.MethodPost, Path: "/v1/flights/f/declare", Body: client.Declaration{State: state}}
	}
	err := script(t, client.Config{NoRetry: true}, answer(504, problem)).Do(t.Context(), declare(client.StateNonconforming), nil)
	ctx, err := client.Repeating(t.Context(), client.CallNames(err)...)
	require.NoError(t, err)
	c := script(t, client.Config{}, answer(200, "{}"))
	require.ErrorContains(t, c.Do(ctx, declare(client.StateContingent), nil), "differs")
	require.NoError(t, c.Do(ctx, declare(client.StateNonconforming), nil))
}
