package book_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/book/booktest"
)

func TestACountIsWhatAScanFinds(t *testing.T) {
	b, _ := booktest.New(t)
	random := rand.New(rand.NewPCG(1, 2))
	key := func() string { return fmt.Sprintf("%b", 1+random.IntN(31)) }
	for range 3000 {
		var txn book.Txn
		for range random.IntN(4) {
			txn.Puts = append(txn.Puts, book.Put{Key: key(), IfAbsent: random.IntN(2) == 0})
			txn.Deletes = append(txn.Deletes, key())
		}
		if random.IntN(100) == 0 {
			txn.DeleteRanges = []book.Range{book.Prefix(key())}
		}
		require.NoError(t, b.Do(t.Context(), txn))

		prefix, scanned := key(), 0
		require.NoError(t, b.Scan(book.Prefix(prefix), func(string, []byte) bool { scanned++; return true }))
		counted, err := b.Count(prefix)
		require.NoError(t, err)
		require.Equal(t, scanned, counted, prefix)
		txn.Conditions = []book.Condition{book.Fewer(prefix, uint32(scanned))}
		require.ErrorIs(t, b.Do(t.Context(), txn), book.ErrCondition)
	}
}

func BenchmarkAdding20000CountedKeys(b *testing.B) {
	for b.Loop() {
		records, _ := booktest.New(b)
		for i := range 20_000 {
			txn := book.Txn{Conditions: []book.Condition{book.Fewer("s", math.MaxUint32)}, Puts: []book.Put{{Key: fmt.Sprint("s", i)}}}
			require.NoError(b, records.Do(b.Context(), txn))
		}
	}
}
