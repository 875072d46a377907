package provider_test

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/provider/providertest"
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
