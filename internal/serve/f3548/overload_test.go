package f3548

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/serve/api"
)

// stalledBody says when it is first read, and has nothing until it is let go.
type stalledBody struct{ read, letGo chan struct{} }

func (b stalledBody) Read([]byte) (int, error) {
	b.read <- struct{}{}
	<-b.letGo
	return 0, io.EOF
}

func TestWritesWhoseBodiesStallHoldUpNoOther(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	one, body := r.client("alpha", "one", allScopes), stalledBody{make(chan struct{}), make(chan struct{})}
	var stalled sync.WaitGroup
	defer stalled.Wait()
	defer close(body.letGo)
	for range 600 {
		request := httptest.NewRequest(http.MethodPut, intents+uuid.NewString(), body)
		request.Header.Set("Authorization", "Bearer "+one.bearer)
		stalled.Go(func() { r.nodes["alpha"].api.ServeHTTP(httptest.NewRecorder(), request) })
		<-body.read
	}
	one.create(with(r.intent(spot{eastM: 9000}), "priority", 0))
	one.create(with(r.intent(spot{}), "priority", 1))
	r.client("bravo", "two", allScopes).at("alpha").create(r.intent(spot{eastM: 5000}))
}

// watchedAnswer calls a function as its status is written.
type watchedAnswer struct {
	*httptest.ResponseRecorder
	answering func()
}

func (w watchedAnswer) WriteHeader(status int) {
	w.answering()
	w.ResponseRecorder.WriteHeader(status)
}

// No body here can be decoded, so each is answered in the class in which it was read.
func TestOnlyAnEmergencyIsDecodedAheadOfOthers(t *testing.T) {
	r := newRig(t, func(c *charter.Charter) { c.Standard.Issuers[0].Priorities = map[string]int{"rescue": 100} })
	for _, c := range []struct {
		subject, path, more string
		class               api.Class
	}{
		{"one", intents, `"state":"Accepted"`, api.Write},
		{"one", subscriptions, `"state":"Contingent"`, api.Write},
		{"rescue", intents, `"state":"Activated","priority":0`, api.Write},
		{"one", intents, `"state":"Contingent"`, api.Urgent},
		{"one", intents, `"state":"Accepted","priority":1`, api.Urgent},
		{"rescue", intents, `"state":"Accepted"`, api.Urgent},
	} {
		request := httptest.NewRequest(http.MethodPut, c.path+uuid.NewString(), strings.NewReader(`{"extents":7,`+c.more+`}`))
		request.Header.Set("Authorization", "Bearer "+r.client("alpha", c.subject, allScopes).bearer)
		node, inClass := r.nodes["alpha"].api, 0
		w := watchedAnswer{httptest.NewRecorder(), func() { inClass = node.Scheduler().InProgress(c.class) }}
		node.ServeHTTP(w, request)
		require.Equal(t, http.StatusBadRequest, w.Code)
		require.Equal(t, 1, inClass, c)
	}
}
