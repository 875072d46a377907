package provider_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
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

// flagsAfterABackupWithNoPool reports whether a restore into a successor flags a certified flight that the backup's node had not applied.
// stored is given the index of the node that answered, and that of the backup's node.
func flagsAfterABackupWithNoPool(t *testing.T, stored func(whole, own *index.Index) (*index.Index, error)) (flagged bool) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, behind := w.Node("alpha-1"), w.Node("alpha-2")
		behind.Reconfigure(w, func(c *provider.Config) {
			c.StoredIndex = func() (*index.Index, error) { return stored(a.Index, behind.Index) }
		})
		w.file(a, operator, "first", w.request(0.01))
		w.wait(time.Second)
		w.Weaken()
		w.Certify()
		behind.IndexLog.Cut(true)
		last := w.file(a, operator, "last", w.request(0.02)).Entry
		saved := w.backUp(behind)
		w.Undo()
		behind.Kill()
		require.NoError(w, a.Index.Succeed(a.Index.Charter()))
		w.foundBook(a)
		behind.Reconfigure(w, func(c *provider.Config) { c.ReplacesABook = true })
		w.restore(a, saved)
		require.Nil(w, a.Index.Get(last.ID))
		flagged = slices.Contains(w.undoneListed(a, false), "last")
	})
	return flagged
}

func TestABackupWithNoPoolFlagsWhatASuccessorLacks(t *testing.T) {
	require.True(t, flagsAfterABackupWithNoPool(t, func(whole, _ *index.Index) (*index.Index, error) { return whole, nil }))
}

func TestKnownIssueABackupWithNoPoolLacksWhatNoOwnDiskHolds(t *testing.T) {
	flagged := flagsAfterABackupWithNoPool(t, func(_, own *index.Index) (*index.Index, error) { return own, nil })
	known.Issue(t, flagged, "a certified flight is gone, and is not flagged")
}

// A refusal would leave the provider with no backup at all, if the log is damaged for good.
func TestKnownIssueABackupWithNoPoolLacksWhatADamagedLogHides(t *testing.T) {
	flagged := flagsAfterABackupWithNoPool(t, func(_, _ *index.Index) (*index.Index, error) { return nil, errors.New("damaged") })
	known.Issue(t, flagged, "the backup succeeded, and a certified flight is gone and is not flagged")
}
