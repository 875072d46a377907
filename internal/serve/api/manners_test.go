package api

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/replica"
)

// These tests hold the API to what ordinary HTTP clients and tools expect of it.

func TestNothingIsNamedWithDotsThatAClientWouldRemove(t *testing.T) {
	n := serveOne(t)
	for _, id := range []string{".", "..", "%2E", "%2e%2E"} {
		for path, body := range map[string]any{"/v1/flights/": plan(pad(0)), "/v1/subscriptions/": client.SubscriptionRequest{Area: pad(0).Area()}} {
			err := n.operator.Do(t.Context(), client.Request{Method: "PUT", Path: path + id, Body: body}, nil)
			require.Equal(t, "id", failure(t, 400, err).Field)
		}
	}
	file(t, n.operator, "...", plan(pad(0)))
	// One that an earlier release accepted can still be looked up.
	failure(t, 404, n.operator.Do(t.Context(), client.Request{Method: "DELETE", Path: "/v1/flights/%2E%2E"}, nil))
}

// anyVersion sends If-Match: *, which the Go client would put in quotes.
type anyVersion struct{}

func (anyVersion) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set("If-Match", "*")
	return http.DefaultTransport.RoundTrip(r)
}

func TestIfMatchStarMatchesAnyVersion(t *testing.T) {
	n, ctx := serveOne(t), t.Context()
	star, err := client.New(client.Config{URLs: []string{n.web.URL}, Token: n.Credentials.Provider, NoRetry: true, Transport: anyVersion{}})
	require.NoError(t, err)
	failure(t, 404, errOf(star.File(ctx, "f", plan(pad(0)))))
	first := file(t, n.owner, "f", plan(pad(0)))
	changed := file(t, star, "f", plan(pad(1)))
	require.NotEqual(t, first.Token, changed.Token)
	require.Equal(t, changed.Token, file(t, star, "f", plan(pad(1))).Token, "a repeat changes nothing")
	require.NoError(t, errOf(star.Activate(ctx, "f")))
	require.NoError(t, errOf(star.End(ctx, "f")))

	id := uuid.NewString()
	require.NoError(t, commitAt(id, 2)(ctx, n.owner))
	require.NoError(t, commitAt(id, 3)(ctx, star))
	require.NoError(t, star.DeleteReservation(ctx, id))
}

func TestDetailsNestNoDeeperThanCommonParsersRead(t *testing.T) {
	n := serveOne(t)
	nested := func(depth int) client.FlightRequest {
		details := `{"a":` + strings.Repeat("[", depth-1) + `"[[[["` + strings.Repeat("]", depth-1) + "}"
		return client.FlightRequest{Volumes: []client.Volume{pad(0)}, Details: json.RawMessage(details)}
	}
	for _, depth := range []int{33, 9998} {
		require.Equal(t, "details", failure(t, 400, errOf(n.operator.File(t.Context(), "f", nested(depth)))).Field)
	}
	file(t, n.operator, "f", nested(32))
}

func TestHealthChecksTakeTheMethodsOfLoadBalancers(t *testing.T) {
	n := serveOne(t)
	for _, method := range []string{"OPTIONS", "HEAD"} {
		n.IndexLog.Cut(false)
		require.NoError(t, n.operator.Do(t.Context(), client.Request{Method: method, Path: "/readyz"}, nil))
		n.IndexLog.Cut(true)
		failure(t, 503, n.operator.Do(t.Context(), client.Request{Method: method, Path: "/readyz"}, nil))
		require.NoError(t, n.operator.Do(t.Context(), client.Request{Method: method, Path: "/healthz"}, nil))
	}
}

func TestAHalfClosedConnectionIsToldTheTrueReason(t *testing.T) {
	n := serveOne(t)
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	conn, err := net.Dial("tcp", paused.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	body, _ := json.Marshal(plan(pad(0)))
	request := httptest.NewRequest(http.MethodPut, "/v1/flights/f", strings.NewReader(string(body)))
	request.Header.Set("Authorization", "Bearer "+n.Credentials.Operator)
	require.NoError(t, request.Write(conn))
	require.NoError(t, conn.(*net.TCPConn).CloseWrite())
	go func() { _ = n.web.Config.Serve(paused) }()

	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	var answer client.Error
	require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
	require.Equal(t, []any{400, "connection_closed"}, []any{response.StatusCode, answer.Code})
}

func TestARequestThatRunsOutOfTimeInAHealthyPoolIsToldOfOverload(t *testing.T) {
	n := serveOne(t)
	n.server.Handle("GET /slow", Route{Access: Public, Serve: func(ctx context.Context, _ *Call) error {
		<-ctx.Done()
		return replica.ErrNoMajority // A barrier says this when its context ends.
	}})
	ask := func() int {
		ctx, cancel := context.WithTimeout(t.Context(), 0)
		defer cancel()
		answer := httptest.NewRecorder()
		n.server.ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodGet, "/slow", nil))
		return answer.Code
	}
	require.Equal(t, 429, ask())
	n.IndexLog.Cut(true)
	require.Equal(t, 503, ask())
}

// Generators such as openapi-typescript read an object with no properties as one that
// admits none, and ignore "required" unless the property is declared beside it.
func TestTheOpenAPIFileSuitsGenerators(t *testing.T) {
	doc, _ := spec()
	text, err := json.Marshal(doc)
	require.NoError(t, err)
	var whole any
	require.NoError(t, json.Unmarshal(text, &whole))
	var walk func(where string, node any)
	walk = func(where string, node any) {
		switch node := node.(type) {
		case []any:
			for _, child := range node {
				walk(where, child)
			}
		case map[string]any:
			if node["type"] == openapi3.TypeObject && node["properties"] == nil {
				require.Contains(t, node, "additionalProperties", where)
			}
			if node["type"] == openapi3.TypeNumber {
				require.Equal(t, "double", node["format"], "oapi-codegen would round %s to 32 bits", where)
			}
			if ref, ok := node["$ref"].(string); ok {
				require.Regexp(t, `^#/components/\w+/\w+$`, ref, "oapi-codegen follows no reference into a schema")
			}
			required, _ := node["required"].([]any)
			for _, name := range required {
				require.Contains(t, node["properties"], name, where)
			}
			for name, child := range node {
				walk(where+"/"+name, child)
			}
		}
	}
	walk("", whole)
}

func TestAnOperatorNamedWithDotsIsNotIssuedAndCanBeSuspended(t *testing.T) {
	n := serveOne(t)
	for name, escaped := range map[string]string{".": "%2E", "..": "%2E%2E"} {
		require.Equal(t, "operator", failure(t, 400, errOf(n.owner.IssueCredential(t.Context(), client.CredentialRequest{Operator: name}))).Field)
		var set client.Operator
		require.NoError(t, n.owner.Do(t.Context(), client.Request{Method: "PUT", Path: "/v1/operators/" + escaped, Body: client.OperatorSettings{Suspended: true}}, &set))
		require.Equal(t, []any{name, true}, []any{set.Name, set.Suspended})
	}
}

// Every 409 has the lists of a refusal, whichever call it answers.
func TestTheOpenAPIFileAllowsEveryCallsConflict(t *testing.T) {
	var bare any
	require.NoError(t, json.Unmarshal([]byte(`{"error": {"code": "too_recent", "message": "wait"}, "conflicts": [], "missed": []}`), &bare))
	doc, _ := spec()
	for path, item := range doc.Paths.Map() {
		for method, operation := range item.Operations() {
			if answer := cmp.Or(operation.Responses.Status(http.StatusConflict), operation.Responses.Default()); answer != nil {
				require.NoError(t, answer.Value.Content.Get("application/json").Schema.Value.VisitJSON(bare), "%s %s", method, path)
			}
		}
	}
}
