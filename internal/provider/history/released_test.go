package history

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/index"
)

// testdata/280435f has two minutes that 280435f cut, with alpha's closure and bravo's flight. Never regenerate it.
func TestPagesOf280435fWithAClosureOpenAndCanBeLeantOnAndThinned(t *testing.T) {
	s := &sharer{History: &History{shelf: shelf{dir: t.TempDir()}}}
	require.NoError(t, os.CopyFS(s.shelf.dir, os.DirFS("testdata/280435f")))
	// openAll also returns the closure's reason as each page proves it.
	openAll := func() (labels []label, last *opened, reasons []string) {
		labels, err := s.shelf.list()
		require.NoError(t, err)
		var pages []*page
		for _, l := range labels {
			p, err := s.read(l)
			require.NoError(t, err)
			pages = append(pages, p)
			last, err = openLast(pages)
			require.NoError(t, err)
			reasons = append(reasons, last.all[0].public().Reason)
		}
		return labels, last, reasons
	}
	labels, last, reasons := openAll()
	require.Equal(t, []string{"", ""}, reasons)

	from := labels[1].until
	next := &minute{from: from, until: from + 60e6, after: 2, open: slices.Values([]*index.Entry{last.all[0].entry, last.all[1].entry})}
	require.NoError(t, s.shelf.put(next.page("pool", false), true))
	labels, _, reasons = openAll()
	require.Equal(t, []string{"", "", "a fire"}, reasons)

	require.NoError(t, s.thin(t.Context(), labels, "bravo"))
	_, last, reasons = openAll()
	require.Equal(t, []string{"bravo"}, last.Dropped)
	require.Equal(t, []string{"", "", "a fire"}, reasons)
}
