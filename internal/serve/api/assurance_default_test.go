package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestAWriteThatNotesNothingIsAnsweredOnlyOnceItIsCertified(t *testing.T) {
	for name, c := range map[string]struct {
		onFork    OnFork
		meanwhile func(*providertest.Pool)
		status    int
	}{
		"never certified": {Waits, func(*providertest.Pool) {}, 504},
		"certified":       {Waits, (*providertest.Pool).Certify, 200},
		"undone":          {Waits, (*providertest.Pool).Undo, 504},
		"noted":           {Noted, func(*providertest.Pool) {}, 200},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pool := providertest.New(t, providertest.Options{})
				n := pool.Node("alpha-1")
				s := New(Config{Provider: n.Provider, Index: n.Index, Book: n.Book, Feed: feed.New(feed.Config{}), IndexLog: n.IndexLog, BookLog: n.BookLog})
				s.Handle("PUT /new", Route{Class: Write, OnFork: c.onFork, Serve: func(ctx context.Context, c *Call) error {
					return c.answer(struct{}{}, s.provider.PutTerms(ctx, c.Caller, []index.Closure{{End: 1e18, BelowPriority: 1}}))
				}})
				time.Sleep(2 * time.Second)
				pool.Weaken()
				request, answer, done := httptest.NewRequest(http.MethodPut, "/new", nil), httptest.NewRecorder(), make(chan struct{})
				request.Header.Set("Authorization", "Bearer "+n.Credentials.Provider)
				go func() {
					defer close(done)
					s.ServeHTTP(answer, request)
				}()
				time.Sleep(time.Second)
				require.Len(t, n.Index.Terms("alpha"), 1)
				c.meanwhile(pool)
				<-done
				require.Equal(t, c.status, answer.Code, answer.Body.String())
			})
		})
	}
}
