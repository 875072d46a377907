package bucket

// This file gives up on work that has stopped moving. A deadline would not do, since an object may take hours.

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// Watchdog ends a context once nothing has been written to it for some time.
// It rests while an S3 bucket has the context, since that times each of its requests.
type Watchdog struct {
	timer *time.Timer
	limit time.Duration
}

type watchdogKey struct{}

// Watch returns a context and its Watchdog. stop ends both.
func Watch(ctx context.Context, limit time.Duration) (_ context.Context, _ *Watchdog, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	w := &Watchdog{limit: limit}
	w.timer = time.AfterFunc(limit, func() { cancel(fmt.Errorf("the store has moved nothing for %v", limit.Round(time.Second))) })
	return context.WithValue(ctx, watchdogKey{}, w), w, func() { w.rest(); cancel(nil) }
}

// watchdogOf may return nil, whose methods do nothing.
func watchdogOf(ctx context.Context) *Watchdog {
	w, _ := ctx.Value(watchdogKey{}).(*Watchdog)
	return w
}

func (w *Watchdog) Write(p []byte) (int, error) {
	w.feed()
	return len(p), nil
}

func (w *Watchdog) feed() {
	if w != nil {
		w.timer.Reset(w.limit)
	}
}

// rest lasts until the next feed.
func (w *Watchdog) rest() {
	if w != nil {
		w.timer.Stop()
	}
}

// watchedTransport feeds a request's Watchdog with all that goes either way, such as the white space of a store that is joining parts.
type watchedTransport struct{ http.RoundTripper }

func (t watchedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	w := watchdogOf(request.Context())
	if request.Body != nil && request.Body != http.NoBody {
		request = request.Clone(request.Context())
		request.Body = watchedBody{io.TeeReader(request.Body, w), request.Body}
	}
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil {
		w.feed()
		response.Body = watchedBody{io.TeeReader(response.Body, w), response.Body}
	}
	return response, err
}

type watchedBody struct {
	io.Reader
	io.Closer
}
