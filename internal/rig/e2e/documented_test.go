package e2e

// This file sends every operation, parameter and enumerated value of the OpenAPI file to a real node.

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

// documented is an operation of the OpenAPI file, with its path's parameters too.
type documented struct {
	*openapi3.Operation
	method, path string
	parameters   openapi3.Parameters
}

// sample is a request.
type sample struct {
	token string
	// ids fill the path's parameters, in order.
	ids  []string
	body object
	// options are parameters in the query or the header.
	options map[string]string
}

// sweep calls one node, and checks each answer against the file.
type sweep struct {
	*testing.T
	url        string
	operations map[string]documented
	// succeeded has each operation that has, and each with a parameter's value, as in "getTrack format=csv".
	succeeded map[string]bool
}

// needKeys are the operations that succeed only with a provider's offline key. Other tests have that.
var needKeys = []string{"rotateCredential", "amendCharter", "updateCharter", "restore"}

func TestEveryDocumentedCallIsAnswered(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	s := newSweep(t, p.Nodes[0].URL)
	x := newSpecimens(s, memberOf(t, filepath.Join(p.Dir, p.Nodes[0].Provider)))
	samples := x.samples()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(s.operations)), func(name string) bool { return name == "readHistory" })
	for _, name := range names {
		s.try(name, samples[name], x)
		x.land()
	}
	for began := time.Now(); !s.succeeded["readHistory"] && time.Since(began) < 3*patience; time.Sleep(time.Second) { // Its minute must end.
		s.send("readHistory", samples["readHistory"]())
	}
	s.try("readHistory", samples["readHistory"], x)
}

func newSweep(t *testing.T, nodeURL string) *sweep {
	s := &sweep{T: t, url: nodeURL, operations: map[string]documented{}, succeeded: map[string]bool{}}
	file, err := openapi3.NewLoader().LoadFromFile("../../serve/api/openapi.yaml")
	require.NoError(t, err)
	for path, item := range file.Paths.Map() {
		for method, operation := range item.Operations() {
			s.operations[operation.OperationID] = documented{operation, method, path, slices.Concat(item.Parameters, operation.Parameters)}
		}
	}
	return s
}

// try sends a fresh sample plainly, with each value of each parameter, and with each enumerated value of its body.
func (s *sweep) try(name string, fresh func() sample, x *specimens) {
	s.send(name, fresh())
	mustSucceed := !slices.Contains(needKeys, name)
	assert.True(s, s.succeeded[name] || !mustSucceed, "%s has never succeeded", name)
	for _, ref := range s.operations[name].parameters {
		parameter := ref.Value
		if parameter.In == openapi3.ParameterInPath || parameter.Required {
			continue
		}
		values, isListed := x.valuesOf(parameter)
		for _, value := range values {
			pair := parameter.Name + "=" + value
			for _, options := range []map[string]string{{}, companions[pair]} {
				if options != nil {
					r := fresh()
					r.options = merged(r.options, options, map[string]string{parameter.Name: value})
					s.send(name, r)
				}
			}
			assert.True(s, s.succeeded[name+" "+pair] || !isListed || !mustSucceed, "%s has never succeeded with %s", name, pair)
		}
	}
	if body := s.operations[name].RequestBody; body != nil && body.Value.Content["application/json"] != nil {
		for path, values := range enumerated(body.Value.Content["application/json"].Schema, "", nil) {
			for _, value := range values {
				r := fresh()
				x.set(r.body, strings.Split(path, ".")[1:], value)
				s.send(name, r)
			}
		}
	}
}

func merged[V any](all ...map[string]V) map[string]V {
	sum := map[string]V{}
	for _, m := range all {
		maps.Copy(sum, m)
	}
	return sum
}

// enumerated returns the values of each member that lists them, by a path such as ".route.finish". A list has the path of its items.
func enumerated(ref *openapi3.SchemaRef, path string, within []*openapi3.Schema) map[string][]any {
	found := map[string][]any{}
	if ref == nil || slices.Contains(within, ref.Value) {
		return found
	}
	schema := ref.Value
	within = append(slices.Clip(within), schema)
	if len(schema.Enum) > 0 {
		found[path] = schema.Enum
	}
	for name, member := range schema.Properties {
		maps.Copy(found, enumerated(member, path+"."+name, within))
	}
	for _, part := range slices.Concat(schema.AllOf, schema.OneOf, schema.AnyOf, openapi3.SchemaRefs{schema.Items}) {
		maps.Copy(found, enumerated(part, path, within))
	}
	return found
}

var pathParameter = regexp.MustCompile(`\{\w+\}`)

func (s *sweep) request(ctx context.Context, operation documented, r sample) *http.Request {
	ids := slices.Clone(r.ids)
	path := pathParameter.ReplaceAllStringFunc(operation.path, func(string) string {
		require.NotEmpty(s, ids, "%s needs a sample", operation.OperationID)
		id := ids[0]
		ids = ids[1:]
		return url.PathEscape(id)
	})
	var body []byte
	if r.body != nil {
		body, _ = json.Marshal(r.body) // It holds only plain values.
	}
	request, err := http.NewRequestWithContext(ctx, operation.method, s.url+path, bytes.NewReader(body))
	require.NoError(s, err)
	request.Header.Set("Authorization", "Bearer "+r.token)
	request.Header.Set("Content-Type", "application/json")
	query := url.Values{}
	for name, value := range r.options {
		if value = strings.ReplaceAll(value, "UUID", uuid.NewString()); operation.parameters.GetByInAndName(openapi3.ParameterInHeader, name) != nil {
			request.Header.Set(name, value)
		} else {
			query.Set(name, value)
		}
	}
	request.URL.RawQuery = query.Encode()
	return request
}

// send repeats a call for as long as the node is busy. It returns the answer's status and body.
func (s *sweep) send(name string, r sample) (status int, answer gjson.Result) {
	busy := []int{0, http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout}
	for began := time.Now(); slices.Contains(busy, status) && time.Since(began) < patience; {
		if status != 0 {
			time.Sleep(200 * time.Millisecond)
		}
		status, answer = s.sendOnce(s.operations[name], r)
	}
	if status < http.StatusMultipleChoices {
		s.succeeded[name] = true
		for parameter, value := range r.options {
			s.succeeded[name+" "+parameter+"="+value] = true
		}
	} else if !s.succeeded[name] && !slices.Contains(needKeys, name) || testing.Verbose() {
		s.Logf("%s %v: %d %.200s", name, r.options, status, answer.Raw)
	}
	return status, answer
}

func (s *sweep) sendOnce(operation documented, r sample) (int, gjson.Result) {
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	defer cancel()
	request := s.request(ctx, operation, r)
	call := request.Method + " " + request.URL.String()
	response, err := http.DefaultClient.Do(request)
	require.NoError(s, err, call)
	defer response.Body.Close()
	kind, _, _ := strings.Cut(response.Header.Get("Content-Type"), ";")
	var text []byte
	if isStream := strings.HasSuffix(operation.path, "/events") && response.StatusCode == http.StatusOK; !isStream {
		text, err = io.ReadAll(response.Body)
		require.NoError(s, err, call)
		assert.NotEmpty(s, text, call)
	}
	assert.NotEqual(s, http.StatusInternalServerError, response.StatusCode, "%s: %s", call, text)
	listed := operation.Responses.Status(response.StatusCode)
	if listed == nil && response.StatusCode >= http.StatusBadRequest {
		listed = operation.Responses.Default()
	}
	require.NotNil(s, listed, "%s: the status %d is not listed", call, response.StatusCode)
	content := listed.Value.Content.Get(kind)
	if assert.NotNil(s, content, "%s: %s is not listed", call, kind) && strings.HasSuffix(kind, "json") && content.Schema != nil {
		assert.NoError(s, content.Schema.Value.VisitJSON(gjson.ParseBytes(text).Value()), call)
	}
	return response.StatusCode, gjson.ParseBytes(text)
}

// must sends a call that has to succeed.
func (s *sweep) must(name, token string, body object, ids ...string) gjson.Result {
	status, answer := s.send(name, sample{token: token, ids: ids, body: body})
	require.Less(s, status, http.StatusMultipleChoices, "%s: %s", name, answer.Raw)
	return answer
}
