package api

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
)

func TestTheOpenAPIFileListsExactlyTheRoutes(t *testing.T) {
	doc, _ := spec()
	described := []string{"/v1/"}
	for path, item := range doc.Paths.Map() {
		for method := range item.Operations() {
			described = append(described, method+" "+path)
		}
	}
	require.ElementsMatch(t, described, slices.Collect(maps.Keys(serveOne(t).server.routes())))
}

func TestBadInputIsRefusedByName(t *testing.T) {
	n := serveOne(t)
	times := `"start":"` + departure.Format(time.RFC3339) + `","end":"` + departure.Add(time.Minute).Format(time.RFC3339) + `"`
	good := `{"volumes":[{"polygon":[[0,0],[0.001,0],[0,0.001]],"floor_m":0,"ceiling_m":9,` + times + `}],"priority":0}`
	put := func(path, body string) error {
		return n.operator.Do(t.Context(), client.Request{Method: "PUT", Path: path, Body: []byte(body)}, nil)
	}
	for _, bad := range []struct{ field, from, to string }{
		{"body", good, ``},
		{"body", good, `[]`},
		{"body", good, good + good},
		{"volumes", good, `{}`},
		{"volumes", good, `{"volumes":{}}`},
		{"volumes", good, `{"volumes":[` + strings.Repeat(`{},`, 1_000_000) + `{}]}`},
		{"volumes[0].polygon", good, `{"volumes":[null]}`},
		{"route", `"priority":0`, `"route":{}`},
		{"route", good, `{"route":{"waypoints":[[0,0],[0.01,0]]}}`},
		{"route.waypoints[1][2]", good, `{"route":{"waypoints":[[0,0,50],[0.01,0,null]]}}`},
		{"route.speed_kt", good, `{"route":{"speed_kt":20}}`},
		{"route.depart", good, `{"route":{"depart":"noon"}}`},
		{"Priority", `"priority"`, `"Priority"`},
		{"priority", `"priority":0`, `"priority":0,"priority":1`},
		{"priority", `"priority":0`, `"priority":"0"`},
		{"priority", `"priority":0`, `"priority":0.5`},
		{"priority", `"priority":0`, `"priority":-1`},
		{"details", `"priority":0`, `"details":"text"`},
		{"delay_up_to_s", `"priority":0`, `"delay_up_to_s":-1`},
		{"delay_up_to_s", `"priority":0`, `"delay_up_to_s":1e300`},
		{"page", `"priority":0`, `"page":"2"`},
		{"volumes[0].floor_ft", `floor_m`, `floor_ft`},
		{"volumes[0].floor_m", `"floor_m":0,`, ``},
		{"volumes[0].floor_m", `"floor_m":0`, `"floor_m":null`},
		{"volumes[0].floor_m", `"floor_m":0`, `"floor_m":1e999`},
		{"volumes[0].ceiling_m", `"ceiling_m":9`, `"ceiling_m":0`},
		{"volumes[0].start", `Z","end"`, `","end"`},
		{"volumes[0].polygon[1]", `[0.001,0]`, `[0.001,null]`},
		{"volumes[0].polygon[1]", `[0.001,0]`, `[0.001,0,30]`},
		{"volumes[0].polygon[1]", `[0.001,0]`, `[0.001]`},
		{"volumes[0].polygon[1]", `[0.001,0]`, `null`},
		{"volumes[0].polygon", `[0.001,0]`, `[0,0]`},
		{"volumes", `[0.001,0]`, strings.Repeat(`[0,0],`, 500_000) + `[0,0]`},
		{"volumes[0].circle", `"floor_m"`, `"circle":{"center":[0,0],"radius_m":1},"floor_m"`},
		{"volumes[0].circle.center", `"polygon":[[0,0],[0.001,0],[0,0.001]]`, `"circle":{"radius_m":1}`},
	} {
		answer := failure(t, 400, put("/v1/flights/f", strings.Replace(good, bad.from, bad.to, 1)))
		require.Equal(t, bad.field, answer.Field, answer.Message)
		require.Contains(t, answer.Message, bad.field)
	}
	require.Equal(t, "dry_run", failure(t, 400, put("/v1/flights/f?dry_run=1", good)).Field)
	require.Equal(t, "id", failure(t, 400, put("/v1/flights/a%20b", good)).Field)
	failure(t, 413, put("/v1/flights/f", strings.Replace(good, `"priority":0`, `"details":{"a":"`+strings.Repeat("x", 64<<10)+`"}`, 1)))
	failure(t, 405, put("/v1/query", good))
	failure(t, 404, put("/v1/flight/f", good))
	require.Zero(t, n.Index.Cursor(), "nothing changed")
	require.NoError(t, put("/v1/flights/f", good+strings.Repeat(" ", MaxBodyBytes-len(good))))
}

func TestAnOversizedBodyIsRefusedWhetherOrNotItsLengthIsDeclared(t *testing.T) {
	n, body := serveOne(t), strings.Repeat(" ", MaxBodyBytes+1)
	for _, reader := range []io.Reader{strings.NewReader(body), io.MultiReader(strings.NewReader(body))} {
		r, w := httptest.NewRequest(http.MethodPost, "/v1/query", reader), httptest.NewRecorder()
		r.Header.Set("Authorization", "bearer "+n.Credentials.Operator)
		n.server.ServeHTTP(w, r)
		require.Equal(t, 413, w.Code)
	}
	require.Zero(t, n.server.scheduler.InProgress(Read), "its share is given back")
}

func TestAClientThatSendsEverythingFirstStillGetsItsRefusal(t *testing.T) {
	n := serveOne(t)
	conn, err := net.Dial("tcp", n.web.Listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	r, err := http.NewRequest(http.MethodPut, n.web.URL+"/v1/flights/f", bytes.NewReader(make([]byte, 8*MaxBodyBytes)))
	require.NoError(t, err)
	r.Header.Set("Authorization", "Bearer "+n.Credentials.Operator)
	require.NoError(t, r.Write(conn))
	response, err := http.ReadResponse(bufio.NewReader(conn), r)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, 413, response.StatusCode)
}

func TestAWriteWithNoVerdictIs504InTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := providertest.New(t, providertest.Options{}).Node("alpha-1")
		server := New(Config{Provider: n.Provider, Index: n.Index, Feed: feed.New(feed.Config{Book: n.Book}), IndexLog: n.IndexLog, BookLog: n.BookLog})
		n.IndexLog.Intercept(func([]byte) providertest.Fate { return providertest.Hold })
		r, w, began := httptest.NewRequest(http.MethodDelete, "/v1/flights/f", nil), httptest.NewRecorder(), time.Now()
		r.Header.Set("Authorization", "Bearer "+n.Credentials.Operator)
		server.ServeHTTP(w, r)
		require.Equal(t, 504, w.Code)
		require.Less(t, time.Since(began), 5*time.Second)
	})
}

// lateReader has its first byte only after a while.
type lateReader struct{ io.Reader }

func (r lateReader) Read(p []byte) (int, error) {
	time.Sleep(1900 * time.Millisecond)
	return r.Reader.Read(p)
}

func TestASlowBodyAndAQueueTogetherAreAnsweredInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := providertest.New(t, providertest.Options{}).Node("alpha-1")
		server := New(Config{Provider: n.Provider, Index: n.Index, Feed: feed.New(feed.Config{Book: n.Book}), IndexLog: n.IndexLog, BookLog: n.BookLog})
		(&testNode{Node: n, server: server}).exhaust(t, n.Credentials.Operator, (*admission.Ticket).Place)
		r, w, began := httptest.NewRequest(http.MethodPut, "/v1/flights/f", lateReader{strings.NewReader("{}")}), httptest.NewRecorder(), time.Now()
		r.Header.Set("Authorization", "Bearer "+n.Credentials.Operator)
		server.ServeHTTP(w, r)
		require.Equal(t, 429, w.Code)
		require.Less(t, time.Since(began), requestWait)
	})
}

func TestEveryRouteNeedsACredentialButTheListedOnes(t *testing.T) {
	t.Parallel()
	n := serveOne(t)
	open := []string{"/v1/", "GET /v1/status", "GET /v1/openapi.yaml", "GET /healthz", "GET /readyz", "GET /metrics", "POST /v1/rotations"}
	for pattern := range n.server.routes() {
		if method, path, _ := strings.Cut(pattern, " "); !slices.Contains(open, pattern) {
			request := client.Request{Method: method, Path: strings.Replace(path, "{id}", "0b7f4d5e-3c1a-4e8b-9d2f-6a5c4b3a2f10", 1)}
			failure(t, 401, n.operator.WithToken("").Do(t.Context(), request, nil))
		}
	}
}

func TestIssuedCredentials(t *testing.T) {
	n, ctx := serveOne(t), t.Context()
	failure(t, 403, errOf(n.emergency.IssueCredential(ctx, client.CredentialRequest{Operator: "ann"})))
	issued, err := n.owner.IssueCredential(ctx, client.CredentialRequest{Operator: "ann"})
	require.NoError(t, err)
	ann := n.owner.WithToken(issued.Token)
	file(t, ann, "f", plan(pad(0)))
	var listed []client.Credential
	for credential, err := range n.owner.Credentials(ctx) {
		require.NoError(t, err)
		listed = append(listed, credential)
	}
	require.Equal(t, []client.Credential{{ID: issued.ID, Operator: "ann", Issued: issued.Issued}}, listed)
	require.NoError(t, n.owner.RevokeCredential(ctx, issued.ID))
	failure(t, 401, errOf(ann.Flight(ctx, "f")))
}

func TestANodeThatIsCutOffSaysSo(t *testing.T) {
	n, ctx := serveOne(t), t.Context()
	ready := client.Request{Method: "GET", Path: "/readyz"}
	require.NoError(t, n.operator.Do(ctx, ready, nil))
	n.IndexLog.Cut(true)
	for _, err := range []error{
		errOf(n.operator.File(ctx, "f", plan(pad(0)))), errOf(n.operator.Query(ctx, pad(0).Area())),
		errOf(n.operator.Events(ctx, client.EventOptions{})), n.operator.Do(ctx, ready, nil),
	} {
		require.Equal(t, time.Second, failure(t, 503, err).RetryAfter)
	}
	status, err := n.operator.Status(ctx)
	require.NoError(t, err)
	require.Equal(t, []any{"alpha-1", "alpha", false}, []any{status.Node, status.Provider, status.Ready})
}

func TestMetricsHoldNoFlightID(t *testing.T) {
	n := serveOne(t)
	file(t, n.operator, "private-id", plan(pad(0)))
	var text []byte
	require.NoError(t, n.operator.Do(t.Context(), client.Request{Method: "GET", Path: "/metrics"}, &text))
	require.Contains(t, string(text), `airpact_http_answers_total{route="PUT /v1/flights/{id}",status="201"} 1`)
	require.Regexp(t, `airpact_filings_total\{up_to_ms="[0-9.]+"\} 1\n`, string(text))
	require.Contains(t, string(text), `airpact_filing_stage_seconds_total{stage="leader",up_to_ms=`)
	require.NotContains(t, string(text), "private-id")
}

func TestTheCharterIsAmendedByAMajority(t *testing.T) {
	n, ctx := serveOne(t), t.Context()
	var text []byte
	require.NoError(t, n.operator.Do(ctx, client.Request{Method: "GET", Path: "/v1/charter"}, &text))
	pact, err := charter.Parse(text)
	require.NoError(t, err)
	amendment := pact.Propose()
	amendment.Charter.RoundTripMS = 77
	submit := client.Request{Method: "POST", Path: "/v1/charter/amendments", Body: amendment}
	amendment.Sign("alpha", providertest.Key("alpha"))
	failure(t, 400, n.owner.Do(ctx, submit, nil))
	amendment.Sign("bravo", providertest.Key("bravo"))
	require.NoError(t, n.owner.Do(ctx, submit, pact))
	require.Equal(t, 77, pact.RoundTripMS)
}

func TestABackupRestoresOnlyAtItsOwnProvider(t *testing.T) {
	pool := providertest.New(t, providertest.Options{})
	alpha, bravo, ctx := serve(t, pool, "alpha-1"), serve(t, pool, "bravo-1"), t.Context()
	require.NoError(t, errOf(alpha.operator.Subscribe(ctx, "s", client.SubscriptionRequest{Area: pad(0).Area()})))
	var backup bytes.Buffer
	failure(t, 403, alpha.operator.Backup(ctx, &backup))
	require.NoError(t, alpha.owner.Backup(ctx, &backup))
	alpha = alpha.foundBook(t, pool)

	failure(t, 400, errOf(bravo.owner.Restore(ctx, io.MultiReader(bytes.NewReader(backup.Bytes())), restoreProof("bravo", backup.Bytes()))))
	alpha.restore(t, backup.Bytes())
	require.NoError(t, send("GET", "/v1/subscriptions/s", nil)(ctx, alpha.operator))
	require.NoError(t, alpha.operator.Unsubscribe(ctx, "s"))
}

// distantLog takes far longer to prove a read than the charter expects.
type distantLog struct{ Log }

func (l distantLog) Barrier(ctx context.Context) error {
	time.Sleep(400 * time.Millisecond)
	return l.Log.Barrier(ctx)
}

func TestQueriesAreNotShedBecauseThePoolIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := providertest.New(t, providertest.Options{}).Node("alpha-1")
		server := New(Config{Provider: n.Provider, Index: n.Index, Feed: feed.New(feed.Config{Book: n.Book}), IndexLog: distantLog{n.IndexLog}, BookLog: n.BookLog})
		var all sync.WaitGroup
		var failed atomic.Int32
		for range 5000 {
			time.Sleep(time.Millisecond)
			all.Go(func() {
				body := strings.NewReader(`{"area": {"circle": {"center": [0.05, 0], "radius_m": 30}}}`)
				r, w := httptest.NewRequest(http.MethodPost, "/v1/query", body), httptest.NewRecorder()
				r.Header.Set("Authorization", "Bearer "+n.Credentials.Operator)
				if server.ServeHTTP(w, r); w.Code != http.StatusOK {
					failed.Add(1)
				}
			})
		}
		all.Wait()
		require.Zero(t, failed.Load())
	})
}
