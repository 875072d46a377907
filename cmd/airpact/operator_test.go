package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

// runAt runs a command line against a node, with a text as its input.
func runAt(t *testing.T, node http.HandlerFunc, in string, out io.Writer, args ...string) error {
	server := serveAsNode(node)
	defer server.Close()
	root := rootCommand()
	root.SetArgs(append(args, "--url", server.URL))
	root.SetIn(strings.NewReader(in))
	return execute(t.Context(), root, out)
}

func answering(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}
}

func TestJSONPrintsEachRefusalOnce(t *testing.T) {
	const refusal, plan = `{"error":{"code":"no","message":"no"}`, `{"volumes":[]}`
	for _, status := range []int{400, 403, 409, 428} {
		for command, times := range map[string]int{"activate f": 1, "fly -": 1, "cancel f g": 2} {
			var out strings.Builder
			node := func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != "/v1/check" || status == 400 {
					answering(status, refusal+"}")(w, r)
				}
			}
			require.Error(t, runAt(t, node, plan, &out, strings.Fields(command+" --json")...))
			require.Equal(t, times, strings.Count(out.String(), refusal), "%s: %d", command, status)
		}
	}
}

func TestPublishNamesARestrictionThatMayStand(t *testing.T) {
	var path string
	node := func(w http.ResponseWriter, r *http.Request) {
		status := http.StatusUnauthorized
		if path == "" {
			path, status = r.URL.Path, http.StatusGatewayTimeout
		}
		w.WriteHeader(status)
	}
	var out strings.Builder
	err := runAt(t, node, "", &out, "restrictions", "publish", "--near=1,1", "--permanent", "--json")
	require.ErrorContains(t, err, "--id "+strings.TrimPrefix(path, "/v1/restrictions/"))
	require.Empty(t, out.String(), "it was not refused")
}

func TestATableThatCannotBeWrittenIsAFailure(t *testing.T) {
	_, closed := io.Pipe()
	require.NoError(t, closed.Close())
	require.ErrorIs(t, runAt(t, answering(200, `{"id":"f"}`), "", closed, "flights", "f"), io.ErrClosedPipe)
}

func TestFlyFilesJSONJustWhenTheAPIWould(t *testing.T) {
	const past = `{"error":{"code":"invalid","message":"volumes: the plan is wholly in the past"}}`
	fly := func(plan string, check http.HandlerFunc) (filed string, err error) {
		err = runAt(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/check" {
				check(w, r)
				return
			}
			body, _ := io.ReadAll(r.Body)
			filed = string(body)
			answering(200, "{}")(w, r)
		}, plan, io.Discard, "fly", "-")
		return filed, err
	}
	for _, check := range []http.HandlerFunc{answering(200, "{}"), answering(400, past)} {
		filed, err := fly(`{"volumes":[],"priority":50.0}`, check)
		require.NoError(t, err)
		require.JSONEq(t, `{"priority":50}`, filed)
	}
	filed, err := fly(`{"volumes":[],"page":"2"}`, answering(200, "{}"))
	require.ErrorContains(t, err, "has a page")
	require.Empty(t, filed)
}

func TestCharactersThatShowNothingAreEscaped(t *testing.T) {
	require.Equal(t, `é\u3164\ufe0f\u034f`, plain("é\u3164\ufe0f\u034f"))
}

func TestAQueryInPiecesIsOneQuestion(t *testing.T) {
	var asked []client.QueryRequest
	node := func(w http.ResponseWriter, r *http.Request) {
		asked = append(asked, client.QueryRequest{})
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&asked[len(asked)-1]))
		_ = json.NewEncoder(w).Encode(client.QueryResult{Cursor: fmt.Sprint(len(asked))})
	}
	require.NoError(t, runAt(t, node, "", io.Discard, "query", "--bbox=0,0,27,1", "--show-above", "sea_level"))
	require.Len(t, asked, 1)
	require.Len(t, asked[0].MoreAreas, 2)
}

func TestAWatchEndsOnceItsOutputCannotBeWritten(t *testing.T) {
	_, closed := io.Pipe()
	require.NoError(t, closed.Close())
	var removed, gaveUp atomic.Bool
	node := func(w http.ResponseWriter, r *http.Request) {
		removed.Store(r.Method == http.MethodDelete)
		if r.URL.Path != "/v1/events" {
			answering(200, "{}")(w, r)
			return
		} else if gaveUp.Load() {
			answering(401, "{}")(w, r)
			return
		}
		_, _ = io.WriteString(w, "id: 2-1\nevent: resync\ndata: {}\n\n")
		_ = http.NewResponseController(w).Flush()
		select {
		case <-r.Context().Done():
		case <-time.After(3 * time.Second):
			gaveUp.Store(true)
		}
	}
	require.ErrorContains(t, runAt(t, node, "", closed, "watch", "--near=1,1"), io.ErrClosedPipe.Error())
	require.False(t, gaveUp.Load())
	require.True(t, removed.Load(), "it takes its subscription away")
}

func TestHistoryIsNotShownAboveAnotherSurface(t *testing.T) {
	node, history := answering(http.StatusOK, `{"holdings":[{"id":"a"}]}`), strings.Fields("history --at=-5m --near=1,1")
	require.ErrorContains(t, runAt(t, node, "", io.Discard, append(history, "--show-above=sea_level")...), "above the ellipsoid")
	var out strings.Builder
	require.NoError(t, runAt(t, node, "", &out, append(history, "--above=sea_level", "--ceiling=100")...))
	require.Contains(t, out.String(), "above the ellipsoid")
}
