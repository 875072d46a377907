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
