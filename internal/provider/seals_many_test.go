package provider_test

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

// manyBatches of new seals outlast a duty's step, if each takes slowBatch.
const manyBatches, slowBatch = 5, 1500 * time.Millisecond

// fileBatches returns a function that counts the flights which still have their first seal.
func (w world) fileBatches(n *node) (unchanged func() int) {
	seals := map[index.ID]uint64{}
	for i := range manyBatches * index.MaxReseals {
		plan := w.plan(time.Hour+time.Duration(i)*time.Minute, time.Minute, inAlpha)
		e := w.file(n, operator, fmt.Sprint("f", i), &provider.Request{Plan: plan}).Entry
		seals[e.ID] = e.Seal
	}
	return func() (count int) {
		for id, seal := range seals {
			if n.Index.Get(id).Seal == seal {
				count++
			}
		}
		return count
	}
}

func TestARestoreEndsHoweverLongItsPassesTake(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		unchanged, saved := w.fileBatches(a), w.backUp(a)
		w.foundBook(a)
		a.IndexLog.SlowCommands(slowBatch)
		require.NoError(w, errorOf(a.Backups.RestoreFile(w.Context(), "test", bytes.NewReader(saved))))
		require.Zero(w, unchanged())
	})
}

func TestARestoreThatIsRunAgainKeepsThePassesThatItHasMade(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		unchanged, saved := w.fileBatches(a), w.backUp(a)
		w.foundBook(a)
		for try := 1; try <= manyBatches; try++ {
			var sent atomic.Bool
			a.IndexLog.Intercept(on(func(*index.Reseal) providertest.Fate {
				if sent.Swap(true) {
					return providertest.Hold
				}
				return providertest.Deliver
			}))
			if _, err := w.tryRestore(a, saved); try < manyBatches {
				require.ErrorIs(w, err, backup.ErrCutShort)
			}
			require.Equal(w, (manyBatches-try)*index.MaxReseals, unchanged())
		}
		require.False(w, a.Backups.Closed())
	})
}

func TestALongRotationSaysHowManyPassesAreLeft(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		unchanged := w.fileBatches(a)
		a.IndexLog.SlowCommands(slowBatch)
		_, rotation := access.NewRotation(a.Index.Charter().Pool, "alpha", "operator", []byte("secret"), providertest.Key("alpha"))
		left := w.fails(504, a.Rotate(w.ctx(), rotation, "test")).PassesLeft
		require.Positive(w, left)
		require.Less(w, left, manyBatches*index.MaxReseals)
		w.wait(manyBatches * slowBatch)
		require.Zero(w, unchanged(), "the node goes on with no request")
		require.NoError(w, a.Rotate(w.ctx(), rotation, "test"))
	})
}

func TestPassesLeftFallsWhileAnOrderForEachOfManyOperatorsIsCarriedOut(t *testing.T) {
	inPool(t, options{Charter: func(c *charter.Charter) { c.PoolVersion = 0 }}, func(w world) {
		const users, each = 40, 2
		a := w.Node("alpha-1")
		for i := range users * each {
			plan := w.plan(time.Hour+time.Duration(i)*time.Minute, time.Minute, inAlpha)
			w.file(a, provider.Caller{Operator: fmt.Sprint("user-", i%users)}, fmt.Sprint("f", i), &provider.Request{Plan: plan})
		}
		a.IndexLog.SlowBarriers(100 * time.Millisecond) // So the orders are not all looked at within one request.
		a.IndexLog.SlowCommands(100 * time.Millisecond)
		require.NoError(w, a.Book.Do(w.ctx(), book.Txn{Puts: []book.Put{{Key: "v1l", Value: []byte("nonce")}}}))
		left := w.fails(504, errorOf(a.SetLogins(w.ctx(), admin, client.Logins{}))).PassesLeft
		require.Greater(w, left, users)
		for {
			_, err := a.SetLogins(w.ctx(), admin, client.Logins{})
			if err == nil {
				return
			}
			now := w.fails(504, err).PassesLeft
			require.Positive(w, now)
			require.Less(w, now, left)
			left = now
		}
	})
}
