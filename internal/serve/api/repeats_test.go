package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

// deaf loses the first verdict that a client would have heard, and calls meanwhile before the client learns of that.
type deaf struct {
	meanwhile func()
	// next is nil for the default.
	next http.RoundTripper
	// lost is the request whose answer it has lost.
	lost *http.Request
}

func (d *deaf) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := cmp.Or(d.next, http.DefaultTransport).RoundTrip(r)
	if err != nil || r.Method == http.MethodGet || d.meanwhile == nil {
		return response, err
	}
	if response.StatusCode == http.StatusTooEarly || response.StatusCode == http.StatusBadRequest { // It only asked for a basis.
		return response, nil
	}
	if slices.Contains([]int{http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, response.StatusCode) { // That is no verdict.
		return response, nil
	}
	meanwhile := d.meanwhile
	d.meanwhile, d.lost = nil, r
	meanwhile()
	return nil, errors.Join(errors.New("the answer was lost"), response.Body.Close())
}

func deafClient(t *testing.T) (near *testNode, c *client.Client, link *deaf) {
	pool := providertest.New(t, providertest.Options{Nodes: 2})
	far := serve(t, pool, "alpha-2")
	near, link = serve(t, pool, "alpha-1"), new(deaf)
	c, err := client.New(client.Config{
		URLs: []string{near.web.URL, far.web.URL}, Token: near.Credentials.Provider, Transport: link, AttemptTimeout: time.Minute, RetryFor: time.Minute,
	})
	require.NoError(t, err)
	return near, c, link
}

// cuttable can hang up on the latest write.
type cuttable struct{ hangUp atomic.Value }

func (c *cuttable) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodGet {
		ctx, cancel := context.WithCancel(r.Context())
		c.hangUp.Store(cancel)
		r = r.WithContext(ctx)
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestTheRepeatOfAnImportFinishesIt(t *testing.T) {
	t.Parallel()
	near, link := serveOne(t), new(cuttable)
	var cut atomic.Bool
	near.IndexLog.Intercept(func(command []byte) providertest.Fate {
		c, _ := index.Decode(command, false, nil)
		if _, isZone := c.(*index.Stage); !isZone || cut.Swap(true) {
			return providertest.Deliver
		}
		link.hangUp.Load().(context.CancelFunc)()
		return providertest.Hold
	})
	caller, err := client.New(client.Config{URLs: []string{near.web.URL}, Token: near.Credentials.Provider, Transport: link, AttemptTimeout: time.Minute})
	require.NoError(t, err)
	require.NoError(t, importZones(0, 1)(t.Context(), caller))
	require.True(t, cut.Load())
	require.EqualValues(t, 2, near.Index.Usage("alpha").Entries)
}

func TestACallIsRememberedHoweverOftenItsRecordIsWritten(t *testing.T) {
	t.Parallel()
	n, link := serveOne(t), new(deaf)
	caller, err := client.New(client.Config{URLs: []string{n.web.URL}, Token: n.Credentials.Provider, Transport: link, AttemptTimeout: time.Minute, RetryFor: 30 * time.Second})
	require.NoError(t, err)
	var last []any
	link.meanwhile = func() {
		for i := range 10 {
			require.NoError(t, subscribeAt(1+i)(t.Context(), n.owner))
		}
		last = n.held(t)
	}
	require.NoError(t, subscribeAt(0)(t.Context(), caller))
	require.Equal(t, last, n.held(t))
}
