package webhooks_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/book"
)

// fromAhead is the progress of a sender that took over while the pool's time was in 2096.
var fromAhead = book.Txn{Puts: []book.Put{{Key: "w1pacme\x00w", Value: []byte(`{"reserved":4000000000000000}`)}}}

func TestAWebhookThatIsMadeAgainIsHeardAlthoughTimeWasSetBack(t *testing.T) {
	inPool(t, func(w *world) {
		require.NoError(w, w.other.Book.PassGate(w.ctx(), 5))
		require.NoError(w, w.other.Book.Do(w.ctx(), fromAhead))
		w.file(acme, "before", 1)
		w.wait(5 * time.Second)
		w.knows(w.receiver, flights{"before": "accepted"})

		for range 2 {
			require.NoError(w, w.other.Webhooks.Delete(w.ctx(), acme, "w"))
		}
		_, _, err := w.other.Webhooks.Put(w.ctx(), acme, w.credential.Token, "w", "https://w.test/")
		require.NoError(w, err)
		w.file(acme, "after", 2)
		w.wait(5 * time.Second)
		w.knows(w.receiver, flights{"before": "accepted", "after": "accepted"})
	})
}

func TestADeletedWebhookLeavesNoRecordInVersion4(t *testing.T) {
	inPool(t, func(w *world) {
		n := w.other
		require.EqualValues(w, 4, n.Book.PoolVersion())
		require.NoError(w, n.Webhooks.Delete(w.ctx(), acme, "w"))
		require.NoError(w, n.Book.Scan(book.Prefix("w1p"), func(key string, _ []byte) bool {
			t.Errorf("%q is left", key)
			return true
		}))
	})
}
