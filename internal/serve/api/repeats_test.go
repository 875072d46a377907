package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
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
}

func (d *deaf) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := cmp.Or(d.next, http.DefaultTransport).RoundTrip(r)
	if err != nil || response.StatusCode == http.StatusTooEarly || r.Method == http.MethodGet || d.meanwhile == nil {
		return response, err
	}
	meanwhile := d.meanwhile
	d.meanwhile = nil
	meanwhile()
	return nil, errors.Join(errors.New("the answer was lost"), response.Body.Close())
}

func deafClient(t *testing.T) (near *testNode, c *client.Client, link *deaf) {
	pool := providertest.New(t, providertest.Options{Nodes: 2})
	far := serve(t, pool, "alpha-2")
	near, link = serve(t, pool, "alpha-1"), new(deaf)
	c, err := client.New(client.Config{
		URLs: []string{near.web.URL, far.web.URL}, Token: near.Credentials.Provider, Transport: link, AttemptTimeout: time.Minute, RetryFor: 3 * time.Second,
	})
	require.NoError(t, err)
	return near, c, link
}

func TestARepeatDoesNotUndoWhatAColleagueDidAfterItsFirstTry(t *testing.T) {
	eachReversal(t, nil)
}

func eachReversal(t *testing.T, transport http.RoundTripper) {
	replan := func(number int) try {
		return func(ctx context.Context, c *client.Client) error {
			flight, err := c.Flight(ctx, "g")
			if err != nil {
				return err
			}
			return errOf(c.Change(ctx, "g", flight.Token, plan(pad(number))))
		}
	}
	launch := func(ctx context.Context, c *client.Client) error {
		return errors.Join(send("PUT", "/v1/flights/g", plan(pad(3)))(ctx, c), send("POST", "/v1/flights/g/activate", nil)(ctx, c))
	}
	findingNothing := func(call try) try {
		return func(ctx context.Context, c *client.Client) error {
			err := call(ctx, c)
			if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusNotFound {
				return nil
			}
			return errors.Join(errors.New("the repeat did not get its first try's 404"), err)
		}
	}
	contingent, recovered := declare(client.StateContingent), declare(client.StateActivated)
	for name, c := range map[string]struct {
		before        []try
		call, reverse try
	}{
		"a recovery":      {before: []try{contingent}, call: recovered, reverse: contingent},
		"an alarm":        {call: contingent, reverse: recovered},
		"a restriction":   {call: restrict, reverse: unrestrict},
		"a lift":          {before: []try{restrict}, call: unrestrict, reverse: restrict},
		"a second lift":   {before: []try{restrict, unrestrict}, call: unrestrict, reverse: restrict},
		"an admission":    {before: []try{restrict}, call: admit, reverse: unadmit},
		"terms":           {call: closeRegion(1), reverse: closeRegion(50)},
		"an import":       {call: importZones(3), reverse: importZones(3, 4)},
		"a reinstatement": {call: suspend(false), reverse: suspend(true)},
		"a subscription":  {call: subscribeAt(0), reverse: unsubscribe},
		"its deletion":    {before: []try{subscribeAt(0)}, call: unsubscribe, reverse: subscribeAt(1)},
		"a cancellation of nothing": {
			call:    findingNothing(func(ctx context.Context, c *client.Client) error { return errOf(c.Cancel(ctx, "g")) }),
			reverse: launch,
		},
		"an end of nothing": {
			call:    findingNothing(func(ctx context.Context, c *client.Client) error { return errOf(c.End(ctx, "g")) }),
			reverse: launch,
		},
		"a filing": {call: send("PUT", "/v1/flights/g", plan(pad(3))), reverse: replan(5)},
		"an activation": {
			before: []try{send("PUT", "/v1/flights/g", plan(pad(3)))},
			call: func(ctx context.Context, c *client.Client) error {
				flight, err := c.Flight(ctx, "g")
				if err != nil {
					return err
				}
				return c.Do(ctx, client.Request{Method: "POST", Path: "/v1/flights/g/activate", IfMatch: flight.Token}, nil)
			},
			reverse: replan(5),
		},
		"a change of any version": {
			before:  []try{send("PUT", "/v1/flights/g", plan(pad(3)))},
			call:    func(ctx context.Context, c *client.Client) error { return errOf(c.Change(ctx, "g", "*", plan(pad(4)))) },
			reverse: replan(5),
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			near, caller, link := deafClient(t)
			link.next = transport
			takeOff(t, near.owner)
			for _, step := range c.before {
				require.NoError(t, step(t.Context(), near.owner))
			}
			var reversed []any
			link.meanwhile = func() {
				require.NoError(t, c.reverse(t.Context(), near.owner))
				reversed = near.held(t)
			}
			require.NoError(t, c.call(t.Context(), caller))
			require.Equal(t, reversed, near.held(t))
		})
	}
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
