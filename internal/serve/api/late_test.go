package api

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/providertest"
)

// plain sends requests as a client does that knows nothing of bases.
type plain struct{}

func (plain) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Del(client.BasisHeader)
	return http.DefaultTransport.RoundTrip(r)
}

// try is one request, which a test sends twice.
type try func(context.Context, *client.Client) error

// lateOrder is a way in which a try can do harm by coming late. It calls lose
// for the try, which gets no answer, and then makes a later verdict final.
type lateOrder func(t *testing.T, c *client.Client, lose func(try))

var lateOrders = map[string]lateOrder{
	"a filing, after a cancellation that found nothing": func(t *testing.T, c *client.Client, lose func(try)) {
		lose(func(ctx context.Context, c *client.Client) error { return errOf(c.File(ctx, "f", plan(pad(0)))) })
		failure(t, 404, errOf(c.Cancel(t.Context(), "f")))
	},
	"a filing, after its retry was refused": func(t *testing.T, c *client.Client, lose func(try)) {
		refuseRetry(t, c, lose, 0, func(ctx context.Context, c *client.Client) error { return errOf(c.File(ctx, "f", plan(pad(0)))) })
	},
	"a change, after its retry was refused": func(t *testing.T, c *client.Client, lose func(try)) {
		token := file(t, c, "f", plan(pad(1))).Token
		refuseRetry(t, c, lose, 0, func(ctx context.Context, c *client.Client) error {
			return errOf(c.Change(ctx, "f", token, plan(pad(0))))
		})
	},
	"an activation, after its retry was refused": func(t *testing.T, c *client.Client, lose func(try)) {
		file(t, c, "f", plan(pad(0)))
		refuseRetry(t, c, lose, 50, func(ctx context.Context, c *client.Client) error { return errOf(c.Activate(ctx, "f")) })
	},
	"a cancellation, after its retry found nothing and the flight was filed": func(t *testing.T, c *client.Client, lose func(try)) {
		lose(func(ctx context.Context, c *client.Client) error { return errOf(c.Cancel(ctx, "f")) })
		failure(t, 404, errOf(c.Cancel(t.Context(), "f")))
		file(t, c, "f", plan(pad(0)))
	},
	"a recovery, after its retry and a new alarm": func(t *testing.T, c *client.Client, lose func(try)) {
		file(t, c, "f", plan(soon(0)...))
		require.NoError(t, errOf(c.Activate(t.Context(), "f")))
		require.NoError(t, declare(client.StateContingent)(t.Context(), c))
		lose(declare(client.StateActivated))
		require.NoError(t, declare(client.StateActivated)(t.Context(), c))
		require.NoError(t, declare(client.StateContingent)(t.Context(), c))
	},
	"a raw commit, after its retry was accepted and removed": func(t *testing.T, c *client.Client, lose func(try)) {
		id := uuid.NewString()
		lose(commitAt(id, 0))
		require.NoError(t, commitAt(id, 0)(t.Context(), c))
		require.NoError(t, c.DeleteReservation(t.Context(), id))
	},
	"a raw removal, after its retry and a new commit": func(t *testing.T, c *client.Client, lose func(try)) {
		id := uuid.NewString()
		require.NoError(t, commitAt(id, 0)(t.Context(), c))
		lose(func(ctx context.Context, c *client.Client) error { return c.DeleteReservation(ctx, id) })
		require.NoError(t, c.DeleteReservation(t.Context(), id))
		require.NoError(t, commitAt(id, 1)(t.Context(), c))
	},
}

func declare(state string) try {
	return func(ctx context.Context, c *client.Client) error {
		return errOf(c.Declare(ctx, "f", client.Declaration{State: state}))
	}
}

// lateAlarm needs a basis to stop it, since no alarm is held back to see whether its client has gone.
func lateAlarm(t *testing.T, c *client.Client, lose func(try)) {
	file(t, c, "f", plan(soon(0)...))
	flight, err := c.Activate(t.Context(), "f")
	require.NoError(t, err)
	alarm := func(ctx context.Context, c *client.Client) error {
		return errOf(c.DeclareInCustody(ctx, flight.Reservation, client.Declaration{State: client.StateContingent}))
	}
	lose(alarm)
	require.NoError(t, alarm(t.Context(), c))
	require.NoError(t, declare(client.StateActivated)(t.Context(), c))
}

// lateBookOrders are the like for what only the book holds.
var lateBookOrders = map[string]lateOrder{
	"a subscription, after a deletion that found nothing": func(t *testing.T, c *client.Client, lose func(try)) {
		lose(subscribeAt(0))
		require.NoError(t, unsubscribe(t.Context(), c))
	},
	"a subscription, after its retry and a deletion": func(t *testing.T, c *client.Client, lose func(try)) {
		lose(subscribeAt(0))
		require.NoError(t, subscribeAt(0)(t.Context(), c))
		require.NoError(t, unsubscribe(t.Context(), c))
	},
	"a subscription, after its retry and a move": func(t *testing.T, c *client.Client, lose func(try)) {
		lose(subscribeAt(0))
		require.NoError(t, subscribeAt(0)(t.Context(), c))
		require.NoError(t, subscribeAt(1)(t.Context(), c))
	},
	"a subscription that is never tried again, after a move": func(t *testing.T, c *client.Client, lose func(try)) {
		lose(subscribeAt(0))
		require.NoError(t, subscribeAt(1)(t.Context(), c))
	},
	"a subscription's deletion, after its retry and a new subscription": func(t *testing.T, c *client.Client, lose func(try)) {
		require.NoError(t, subscribeAt(0)(t.Context(), c))
		lose(unsubscribe)
		require.NoError(t, unsubscribe(t.Context(), c))
		require.NoError(t, subscribeAt(0)(t.Context(), c))
	},
	"a credential, after its retry was revoked": func(t *testing.T, c *client.Client, lose func(try)) {
		want := client.CredentialRequest{Operator: "acme"}
		lose(func(ctx context.Context, c *client.Client) error { return errOf(c.IssueCredential(ctx, want)) })
		issued, err := c.IssueCredential(t.Context(), want)
		require.NoError(t, err)
		require.NoError(t, c.RevokeCredential(t.Context(), issued.ID))
	},
}

func subscribeAt(number int) try {
	return func(ctx context.Context, c *client.Client) error {
		return errOf(c.Subscribe(ctx, "s", client.SubscriptionRequest{Area: client.Area{Circle: pad(number).Circle}}))
	}
}

func unsubscribe(ctx context.Context, c *client.Client) error { return c.Unsubscribe(ctx, "s") }

// held is all that a late try could change.
func (n *testNode) held(t *testing.T) []any {
	all := []any{n.Index.Cursor()}
	for subscription, err := range n.owner.Subscriptions(t.Context()) {
		all = append(all, subscription, err)
	}
	for credential, err := range n.owner.Credentials(t.Context()) {
		all = append(all, credential, err)
	}
	for operator, err := range n.owner.Operators(t.Context()) {
		all = append(all, operator.Name, operator.Suspended, err)
	}
	stops, err := n.owner.GroundStops(t.Context())
	all = append(all, stops, err)
	logins, err := n.owner.Logins(t.Context())
	settings, _, _ := n.Book.Get("g1s")
	return append(all, logins, err, string(settings), n.Index.Terms("alpha"), n.Index.Pads(), n.Index.Charter().Version)
}

func commitAt(id string, number int) try {
	return func(ctx context.Context, c *client.Client) error {
		return errOf(c.PutReservation(ctx, id, "", client.ReservationRequest{Volumes: []client.Volume{pad(number)}}))
	}
}

// refuseRetry blocks pad 0 for just as long as the retry takes.
func refuseRetry(t *testing.T, c *client.Client, lose func(try), priority int, send try) {
	file(t, c, "in-the-way", client.FlightRequest{Volumes: []client.Volume{pad(0)}, Priority: priority})
	lose(send)
	failure(t, 409, send(t.Context(), c))
	require.NoError(t, errOf(c.Cancel(t.Context(), "in-the-way")))
}

// delayer is a proxy that keeps the next request, for a test to deliver when it likes.
type delayer struct {
	t    *testing.T
	to   *testNode
	conn *net.TCPConn
	kept bytes.Buffer
}

func (d *delayer) deliver() {
	conn, err := net.Dial("tcp", d.to.web.Listener.Addr().String())
	require.NoError(d.t, err)
	d.t.Cleanup(func() { _ = conn.Close() })
	d.conn = conn.(*net.TCPConn)
	_, err = d.kept.WriteTo(conn)
	require.NoError(d.t, err)
}

// awaitAnswer returns once the node has done with the request.
func (d *delayer) awaitAnswer() {
	response, err := http.ReadResponse(bufio.NewReader(d.conn), nil)
	if err != nil {
		require.ErrorIs(d.t, err, io.ErrUnexpectedEOF)
		return
	}
	require.NoError(d.t, response.Body.Close())
}

// eachLateOrder fails if the lost try changes anything. early runs as soon as the
// client has given up on it, and late after the later verdicts.
func eachLateOrder(t *testing.T, transport http.RoundTripper, early, late func(*delayer)) {
	orders := maps.Clone(lateOrders)
	maps.Copy(orders, lateBookOrders)
	maps.Copy(orders, otherLateOrders)
	if transport != (plain{}) {
		maps.Copy(orders, statedLateOrders)
	} else { // The Go client's own restore would first ask for a basis.
		orders["a restore, after another"] = lateRestore(func(backup []byte) try {
			return func(ctx context.Context, c *client.Client) error {
				return c.Do(ctx, client.Request{Method: "POST", Path: "/v1/restore", Body: backup, KeyProof: restoreProof("alpha", backup)}, nil)
			}
		})
	}
	for name, order := range orders {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			effort.Undisturbed(t, func(t *testing.T) {
				pool := providertest.New(t, providertest.Options{Nodes: 2})
				near, d := serve(t, pool, "alpha-1"), &delayer{t: t, to: serve(t, pool, "alpha-2")}
				gaveUp := make(chan context.CancelFunc, 1)
				proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Query().Get("dry_run") == "true" { // An import asks for its basis so.
						httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(near.web.URL, "http://")}).ServeHTTP(w, r)
						return
					}
					if r.Write(&d.kept) == nil {
						(<-gaveUp)()
					}
					<-r.Context().Done()
				}))
				c, err := client.New(client.Config{
					URLs: []string{near.web.URL, proxy.URL}, Token: near.Credentials.Provider, NoRetry: true, Transport: transport, AttemptTimeout: time.Minute,
				})
				require.NoError(t, err)
				file(t, c.At(0), "first", plan(pad(9))) // Its answer gives the client a basis.

				order(t, c.At(0), func(send try) {
					ctx, giveUp := context.WithCancel(t.Context())
					gaveUp <- giveUp
					require.ErrorIs(t, send(ctx, c.At(1)), client.ErrOutcomeUnknown)
					proxy.Close()
					early(d)
				})
				before := near.held(t)
				late(d)
				d.awaitAnswer()
				require.Equal(t, before, near.held(t), "the late try landed")
			})
		})
	}
}

func TestALateTryOfTheGoClientNeverLands(t *testing.T) {
	eachLateOrder(t, heldToSpec{t}, func(*delayer) {}, (*delayer).deliver)
}

func TestALateTryDoesNotLandIfItsCloseIsJustBehind(t *testing.T) {
	eachLateOrder(t, plain{}, func(*delayer) {}, func(d *delayer) {
		sent := time.Now()
		d.deliver()
		time.Sleep(20 * time.Millisecond)
		require.NoError(d.t, d.conn.CloseWrite())
		if behind := time.Since(sent); behind >= 250*time.Millisecond { // the shortest hold
			effort.Stalled(d.t, "the machine stalled, so the close was not just behind the try, but %v", behind)
		}
	})
}

func TestATryThatWaitedInTheBooksLogNeverLands(t *testing.T) {
	for name, order := range lateBookOrders {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pool := providertest.New(t, providertest.Options{Nodes: 2})
			near, far := serve(t, pool, "alpha-1"), serve(t, pool, "alpha-2")
			order(t, near.owner, func(send try) {
				ctx, giveUp := context.WithCancel(t.Context())
				far.BookLog.Intercept(func([]byte) providertest.Fate { giveUp(); return providertest.Hold })
				require.ErrorIs(t, send(ctx, far.owner), client.ErrOutcomeUnknown)
			})
			before := near.held(t)
			far.BookLog.Intercept(nil)
			far.BookLog.Release()
			require.NoError(t, far.web.Config.Shutdown(t.Context())) // It waits for the request to end.
			require.Equal(t, before, near.held(t), "the late try landed")
		})
	}
}

func TestAPlainClientMayMeanWhatLooksLate(t *testing.T) {
	t.Parallel()
	n := serveOne(t)
	c, err := client.New(client.Config{URLs: []string{n.web.URL}, Token: n.Credentials.Provider, NoRetry: true, Transport: plain{}})
	require.NoError(t, err)
	failure(t, 404, errOf(c.Cancel(t.Context(), "f")))
	refuseRetry(t, c, func(try) {}, 0, func(ctx context.Context, c *client.Client) error { return errOf(c.File(ctx, "f", plan(pad(0)))) })
	require.Equal(t, client.StateAccepted, file(t, c, "f", plan(pad(0))).State)
	for _, order := range lateBookOrders {
		var lost try
		order(t, c, func(send try) { lost = send })
		before := n.held(t)
		require.NoError(t, lost(t.Context(), c))
		require.NotEqual(t, before, n.held(t))
	}
}

func TestARepeatIsHeldOnlyIfItWouldNowSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := providertest.New(t, providertest.Options{}).Node("alpha-1")
		server := New(Config{Provider: n.Provider, Index: n.Index, Feed: feed.New(feed.Config{}), IndexLog: n.IndexLog, BookLog: n.BookLog})
		volume := pad(0)
		volume.Start, volume.End = time.Now().Add(time.Minute), time.Now().Add(time.Hour)
		send := func(status int, wait time.Duration, method, path string, priority int) {
			t.Helper()
			var body []byte
			if method == http.MethodPut {
				body, _ = json.Marshal(client.FlightRequest{Volumes: []client.Volume{volume}, Priority: priority})
			}
			r, w, began := httptest.NewRequest(method, "/v1/flights/"+path, bytes.NewReader(body)), httptest.NewRecorder(), time.Now()
			r.Header.Set("Authorization", "Bearer "+n.Credentials.Emergency)
			server.ServeHTTP(w, r)
			require.Equal(t, []any{status, wait}, []any{w.Code, time.Since(began)}, w.Body.String())
		}
		send(201, 0, "PUT", "outranked", 0)
		send(201, 0, "PUT", "in-the-way", 50)
		for range 3 {
			send(409, 0, "PUT", "refused", 1)
			send(409, 0, "POST", "outranked/activate", 0)
		}
		send(200, 0, "DELETE", "in-the-way", 0)
		send(200, 250*time.Millisecond, "POST", "outranked/activate", 0)
		send(201, 250*time.Millisecond, "PUT", "refused", 1)
	})
}
