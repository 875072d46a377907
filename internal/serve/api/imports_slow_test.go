package api

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/providertest"
)

// pipedRecorder gives a handler's read deadlines to the pipe that its body comes from.
type pipedRecorder struct {
	*httptest.ResponseRecorder
	body net.Conn
}

func (w pipedRecorder) SetReadDeadline(at time.Time) error { return w.body.SetReadDeadline(at) }

func TestAFileOfZonesMayArriveSlowlyWithinItsLimits(t *testing.T) {
	if testing.Short() {
		t.Skip("most of an hour of a provider's duties is too slow for the race detector")
	}
	for name, c := range map[string]struct {
		pieces, status int
		pause          time.Duration
	}{
		"steady":       {3, http.StatusOK, 100 * time.Second},
		"a long pause": {2, http.StatusTooManyRequests, 130 * time.Second},
		"a trickle":    {25, http.StatusTooManyRequests, 100 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := providertest.New(t, providertest.Options{}).Node("alpha-1")
				server := New(Config{Provider: n.Provider, Index: n.Index, Book: n.Book, Feed: feed.New(feed.Config{Book: n.Book}), IndexLog: n.IndexLog, BookLog: n.BookLog})
				body, sender := net.Pipe()
				go func() {
					defer sender.Close()
					file := zonesOver(0)
					for piece := range slices.Chunk(file, len(file)/c.pieces+1) {
						if _, err := sender.Write(piece); err != nil {
							return
						}
						time.Sleep(c.pause)
					}
				}()
				r, w := httptest.NewRequest(http.MethodPut, "/v1/geozones/land", body), httptest.NewRecorder()
				r.Header.Set("Authorization", "Bearer "+n.Credentials.Provider)
				server.ServeHTTP(pipedRecorder{w, body}, r)
				require.NoError(t, body.Close())
				time.Sleep(c.pause)
				require.Equal(t, c.status, w.Code, w.Body.String())
			})
		})
	}
}

func TestAnImportThatFoundTheNodeBusyLiftsNoNewerZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := providertest.New(t, providertest.Options{}).Node("alpha-1")
		config := Config{Provider: n.Provider, Index: n.Index, Book: n.Book, Feed: feed.New(feed.Config{Book: n.Book}), IndexLog: n.IndexLog, BookLog: n.BookLog}
		busy, free := New(config), New(config)
		basis := "0"
		put := func(at *Server, set, call string, file io.Reader) int {
			r, w := httptest.NewRequest(http.MethodPut, "/v1/geozones/"+set, file), httptest.NewRecorder()
			r.Header = http.Header{"Authorization": {"Bearer " + n.Credentials.Provider}}
			if call != "" {
				r.Header.Set(client.CallHeader, call)
				r.Header.Set(client.BasisHeader, basis)
			}
			if at.ServeHTTP(w, r); w.Code == http.StatusTooEarly {
				basis = w.Header().Get(client.BasisHeader)
			}
			return w.Code
		}
		slow, sender := io.Pipe()
		go put(busy, "other", "", slow)
		time.Sleep(time.Second)
		require.Equal(t, http.StatusTooEarly, put(busy, "land", "older", bytes.NewReader(zonesOver(0))))
		require.Equal(t, http.StatusTooManyRequests, put(busy, "land", "older", bytes.NewReader(zonesOver(0))))
		time.Sleep(time.Second)
		require.Equal(t, http.StatusOK, put(free, "third", "", bytes.NewReader(zonesOver(2))))
		require.Equal(t, http.StatusOK, put(free, "land", "", bytes.NewReader(zonesOver(0, 1))))
		require.NoError(t, sender.Close())
		time.Sleep(5 * time.Second)
		basis = "0"
		require.Equal(t, http.StatusTooEarly, put(busy, "land", "older", bytes.NewReader(zonesOver(0))))
		require.Equal(t, http.StatusPreconditionRequired, put(busy, "land", "older", bytes.NewReader(zonesOver(0))))
	})
}
