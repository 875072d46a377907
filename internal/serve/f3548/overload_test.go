package f3548

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/google/uuid"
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
