package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/book"
)

func TestRememberedMarksFollowEveryKindOfChangeToTheBook(t *testing.T) {
	b := newRig(t, 0).config.Book
	var remembered, direct markNames
	defer remembered.watch(b)()
	ann, restore := mark{name: 7}.of("ann"), NoteRestore(never)
	for i, change := range []book.Txn{
		{Puts: []book.Put{mark{name: 3}.of("bob")}},
		{Puts: []book.Put{ann}},
		{Puts: []book.Put{mark{name: 9}.of("ann"), restore}},
		{Deletes: []string{ann.Key}},
		{Puts: []book.Put{ann}},
		{DeleteRanges: []book.Range{book.Prefix(keyPrefix)}},
	} {
		require.NoError(t, b.Do(t.Context(), change))
		for _, key := range []string{ann.Key, restore.Key} {
			require.Equal(t, direct.at(b, key), remembered.at(b, key), "after change %d", i)
		}
	}
}
