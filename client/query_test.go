package client_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/compact"
)

const roundTrip = 30 * time.Millisecond

var somewhere = client.Area{Circle: &client.Circle{RadiusM: 5}}

// emptySky answers compact queries after a round trip. The cursor names the node, and the node "seat" says that it is one.
type emptySky struct {
	requests atomic.Int32
	down     string
	frozen   atomic.Bool
	loads    map[string]string
}

func (s *emptySky) RoundTrip(r *http.Request) (*http.Response, error) {
	s.requests.Add(1)
	var body []byte
	if r.Body != nil {
		body, _ = io.ReadAll(r.Body)
	}
	wait := roundTrip
	if r.Host == "seat" && s.frozen.Load() {
		wait = time.Hour
	}
	select {
	case <-time.After(wait):
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
	if r.Host == s.down {
		return nil, io.ErrUnexpectedEOF
	}
	answer := []byte{compact.Format}
	for in := compact.Open(body); len(in.Rest) > 0; {
		var pen compact.Pen
		in.Head(&pen)
		in.Position(&pen)
		answer = append(compact.AppendText(answer, r.Host+r.Header.Get("Authorization")), 0, 0, 0, 0, 0)
	}
	header := http.Header{client.LoadHeader: {s.loads[r.Host]}}
	if r.Host == "seat" {
		header.Set(client.SeatHeader, "1")
	}
	return asNodes(&http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(strings.NewReader(string(answer)))}), nil
}

func (s *emptySky) client(t *testing.T, nodes ...string) *client.Client {
	config := client.Config{Transport: s}
	for _, node := range nodes {
		config.URLs = append(config.URLs, "https://"+node)
	}
	c, err := client.New(config)
	require.NoError(t, err)
	return c
}

// ask makes a query, and returns its cursor and how long it took.
func ask(t *testing.T, c *client.Client) (string, time.Duration) {
	began := time.Now()
	found, err := c.Query(t.Context(), somewhere)
	if !assert.NoError(t, err) {
		return "", 0
	}
	return found.Cursor, time.Since(began)
}

func TestALoneQueryNeverWaitsAndOthersAMillisecondAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sky := new(emptySky)
		c := sky.client(t, "a")
		for range 3 {
			_, took := ask(t, c)
			require.Equal(t, roundTrip, took)
		}
		var all sync.WaitGroup
		for range 1000 {
			all.Go(func() {
				_, took := ask(t, c)
				assert.LessOrEqual(t, took, roundTrip+time.Millisecond)
			})
			time.Sleep(10 * time.Microsecond)
		}
		all.Wait()
		require.Less(t, sky.requests.Load(), int32(60))
	})
}

func TestQueriesShareNeitherCredentialsNorFates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := (&emptySky{down: "b"}).client(t, "a", "b")
		var all sync.WaitGroup
		for i := range 200 {
			token := []string{"x", "y"}[i/2%2]
			all.Go(func() {
				if i%7 == 2 {
					ctx, cancel := context.WithTimeout(t.Context(), roundTrip/2)
					defer cancel()
					_, err := c.WithToken(token).Query(ctx, somewhere)
					assert.ErrorIs(t, err, context.DeadlineExceeded)
					return
				}
				cursor, _ := ask(t, c.WithToken(token))
				assert.Equal(t, "aBearer "+token, cursor)
			})
			time.Sleep(50 * time.Microsecond)
		}
		all.Wait()
	})
}

func TestTheSeatIsFilledFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(emptySky).client(t, "mirror", "seat")
		ask(t, c)
		ask(t, c)
		for calls, want := range map[int]int32{252: 0, 356: 50} {
			var atMirror atomic.Int32
			var all sync.WaitGroup
			for range calls {
				all.Go(func() {
					if node, _ := ask(t, c); node == "mirror" {
						atMirror.Add(1)
					}
				})
				synctest.Wait()
			}
			all.Wait()
			require.Equal(t, want, atMirror.Load())
		}
	})
}

func TestASeatThatIsBusierThanAMirrorAtWorkIsSpared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for mirrorsLoad, want := range map[string]int{"60": 528, "50": 160} {
			c := (&emptySky{loads: map[string]string{"seat": "60", "mirror": mirrorsLoad}}).client(t, "mirror", "seat")
			var atSeat atomic.Int32
			var all sync.WaitGroup
			for i := range 4000 { // About 800 are in progress, and the last 800 are counted.
				all.Go(func() {
					if node, _ := ask(t, c); node == "seat" && i >= 3200 {
						atSeat.Add(1)
					}
				})
				time.Sleep(roundTrip / 800)
			}
			all.Wait()
			require.InDelta(t, want, atSeat.Load(), 30, "with a mirror at %s", mirrorsLoad)
		}
	})
}

func TestStreamsAreSpreadOverTheNodesThatHoldNoSeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var opened []string
		c, err := client.New(client.Config{URLs: []string{"https://a", "https://seat", "https://b"}, Transport: new(emptySky),
			OnAttempt: func(_ context.Context, a client.Attempt) {
				opened = append(opened, strings.TrimPrefix(a.Node, "https://"))
			}})
		require.NoError(t, err)
		ask(t, c)
		opened = nil
		for range 6 {
			stream, err := c.Events(t.Context(), client.EventOptions{})
			require.NoError(t, err)
			defer stream.Close()
		}
		require.ElementsMatch(t, []string{"a", "a", "a", "b", "b", "b"}, opened)
	})
}

func TestAFrozenSeatSoonLosesItsPreference(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // A probe may outlast its call.
		sky := new(emptySky)
		c := sky.client(t, "mirror", "seat")
		ask(t, c)
		ask(t, c)
		sky.frozen.Store(true)
		var heldUp atomic.Int32
		var all sync.WaitGroup
		for range 200 {
			all.Go(func() {
				if _, took := ask(t, c); took > time.Second {
					heldUp.Add(1)
				}
			})
			time.Sleep(60 * time.Millisecond)
		}
		all.Wait()
		require.LessOrEqual(t, heldUp.Load(), int32(3), "two at first, and one that tries it again")
	})
}
