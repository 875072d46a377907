package provider_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestABackupWithNoPoolHasTheFlightsThatItsNodeHasYetToApply(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, restarted := w.Node("alpha-1"), w.Node("alpha-2")
		restarted.Reconfigure(w, func(c *provider.Config) { c.StoredIndex = func() (*index.Index, error) { return a.Index, nil } })
		w.file(a, operator, "first", w.request(0.01))
		w.wait(time.Second)
		restarted.IndexLog.Cut(true)
		last := w.file(a, operator, "last", w.request(0.02)).Entry
		require.Nil(w, restarted.Index.Get(last.ID))
		require.True(w, bytes.Contains(w.backUp(restarted), last.Append(nil)))
	})
}

// withSeat is a log whose status names one seat.
type withSeat struct {
	provider.Log
	seat replica.Peer
}

func (l withSeat) Status() replica.Status {
	status := l.Log.Status()
	status.Peers = []replica.Peer{l.seat}
	return status
}

func TestABackupWithNoPoolComesFromTheSeatIfThatRuns(t *testing.T) {
	for seat, defers := range map[replica.Peer]bool{
		{Party: "alpha", Node: "alpha-1", Heard: true, Commit: 1}: true,
		{Party: "alpha", Node: "alpha-1", Commit: 1}:              false,
		{Party: "alpha", Node: "alpha-1", Heard: true}:            false, // Its disk is empty.
		{Party: "alpha", Node: "alpha-2", Heard: true, Commit: 1}: false,
		{Party: "bravo", Node: "bravo-1", Heard: true, Commit: 1}: false,
	} {
		inPool(t, options{Nodes: 2}, func(w world) {
			n := w.Node("alpha-2")
			n.Reconfigure(w, func(c *provider.Config) {
				c.Log, c.StoredIndex = withSeat{c.Log, seat}, func() (*index.Index, error) { return nil, errors.New("damaged") }
			})
			w.file(w.Node("alpha-1"), operator, "f", w.request(0.01))
			w.wait(time.Second)
			w.backUp(n)
			n.IndexLog.Cut(true)
			if defers {
				w.fails(http.StatusServiceUnavailable, n.Backups.Save(w.ctx(), "test", io.Discard))
			} else {
				w.backUp(n)
			}
		})
	}
}
