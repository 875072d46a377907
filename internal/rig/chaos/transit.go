package chaos

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/serve/api/apitest"
)

// roundTripper makes an http.RoundTripper of a function.
type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// Keys of a request's context, which say how it travels.
type (
	plainKey struct{}
	lateKey  struct{}
	keyedKey struct{}
)

// plainly makes requests as a client does that states no basis.
func plainly(ctx context.Context) context.Context { return context.WithValue(ctx, plainKey{}, true) }

// keyed makes requests as a client does that sends only an Idempotency-Key.
func keyed(ctx context.Context) context.Context {
	return context.WithValue(ctx, keyedKey{}, new(apitest.Keys))
}

// late makes a request arrive so long after ctx has ended, on a connection that stays open.
func late(ctx context.Context, by time.Duration) context.Context {
	return context.WithValue(ctx, lateKey{}, by)
}

// transit is the way from a client to a node.
func transit(next http.RoundTripper) roundTripper {
	return func(r *http.Request) (*http.Response, error) {
		ctx, next := r.Context(), next
		if keys, ok := ctx.Value(keyedKey{}).(*apitest.Keys); ok {
			next = keys.Over(next)
		}
		if ctx.Value(plainKey{}) != nil {
			r = r.Clone(ctx)
			r.Header.Del(client.BasisHeader)
		}
		by, isLate := ctx.Value(lateKey{}).(time.Duration)
		if !isLate || ctx.Err() != nil {
			return next.RoundTrip(r)
		}
		<-ctx.Done()
		time.AfterFunc(by, func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), answerLimit)
			defer cancel()
			if response, err := next.RoundTrip(r.WithContext(ctx)); err == nil {
				_, _ = io.Copy(io.Discard, response.Body)
				_ = response.Body.Close()
			}
		})
		return nil, ctx.Err()
	}
}

// timed tells the journal how long each request took. An attempt that is told to take a newer basis makes several.
func timed(next http.RoundTripper, j *journal, nodeOf func(*http.Request) string) roundTripper {
	return func(r *http.Request) (*http.Response, error) {
		a := client.Attempt{Node: nodeOf(r), Method: r.Method, Path: r.URL.Path, Sent: time.Now()}
		response, err := next.RoundTrip(r)
		if a.Done = time.Now(); err == nil {
			a.Status = response.StatusCode
		}
		j.took(a)
		return response, err
	}
}
