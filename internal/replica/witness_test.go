package replica_test

import (
	"bytes"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/disk"
)

// namings counts the lines in which a book's leader says that the pool has named its holders.
type namings struct{ atomic.Int64 }

func (n *namings) Write(line []byte) (int, error) {
	n.Add(int64(bytes.Count(line, []byte("the pool has logged the holders"))))
	return len(line), nil
}

// The pool forgets the holders of a provider that it removes, whose nodes may run on until it is admitted again.
func TestABookNamesItsHoldersAgainUnderANewRoster(t *testing.T) {
	pool := newGroup(t, 1, 1).members["a0"]
	t.Run("book", func(t *testing.T) {
		witness, named := &replica.Witness{}, &namings{}
		book := newGroup(t, 1, 1, func(c *replica.Config) {
			c.Trusted, c.Witness, c.Logger = true, witness, slog.New(slog.NewTextHandler(named, nil))
		}).members["a0"]
		var serving sync.WaitGroup
		serving.Go(func() { witness.Serve(t.Context(), pool.Replica, book.Replica) })
		t.Cleanup(serving.Wait)
		require.Eventually(t, func() bool { return named.Load() > 0 }, time.Minute, 10*time.Millisecond)

		before := named.Load()
		pool.SetSaved(&replica.Roster{Version: 3, Parties: pool.g.roster.Parties})
		require.Eventually(t, func() bool { return named.Load() > before }, time.Minute, 10*time.Millisecond)
	})
}

func TestASiblingCarriesThePetitionOfARebootedNodeThatHasNoPool(t *testing.T) {
	pool := newGroup(t, 1, 1).members["a0"]
	t.Run("book", func(t *testing.T) {
		witnesses := map[string]*replica.Witness{"a0": {}, "b0": {}, "c0": {}}
		g := newGroup(t, 3, 1, func(c *replica.Config) { c.Trusted, c.Witness = true, witnesses[c.Node] })
		a, b, c := g.members["a0"], g.members["b0"], g.members["c0"]
		var serving sync.WaitGroup
		serving.Go(func() { witnesses["a0"].Serve(t.Context(), pool.Replica, a.Replica) })
		t.Cleanup(serving.Wait)
		b.SetFit(false) // Only a0 can name holders, so the others must not lead.
		c.SetFit(false)
		for _, m := range g.members {
			m.await("the pool names it", func(s replica.Status) bool { return s.Holder })
		}

		require.NoError(t, c.Close())
		a.write([]byte("before"))
		require.NoError(t, b.Close())
		require.NoError(t, disk.RemoveMark(b.dir))
		b.start()
		b.SetFit(false)
		a.write([]byte("after"))
		b.requireSees("before", "after")
		c.start()
	})
}
