package history

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// scatteredMinutes has flights of 11 volumes all over a metro. A tenth of them are replaced in each minute.
func scatteredMinutes(tb testing.TB, flights, count int) (minutes []*minute) {
	const from = 1e15
	rng, cursor := rand.New(rand.NewPCG(1, 0)), uint64(0)
	flight := func() *index.Entry {
		volumes, x, y := make([]geo.Volume, 11), rng.Float64()-0.5, rng.Float64()/2
		for n := range volumes {
			x += 0.002
			volumes[n] = geo.Volume{CeilingM: 100, Start: from - 1, End: from + 1e10}
			volumes[n].Polygon = []geo.LngLat{{Lng: x, Lat: y}, {Lng: x + 0.002, Lat: y}, {Lng: x + 0.002, Lat: y + 0.001}, {Lng: x, Lat: y + 0.001}}
		}
		plan, err := geo.NewPlan(volumes)
		require.NoError(tb, err)
		cursor++
		owner := fmt.Sprint("provider-", cursor%5)
		return &index.Entry{ID: index.ID{1}, Owner: owner, Custodian: owner, Cursor: cursor, Plan: plan}
	}
	open := make([]*index.Entry, flights)
	for i := range open {
		open[i] = flight()
	}
	for n := range int64(count) {
		m := newMinute(from+n*60e6, cursor)
		m.until, m.whole, m.byPlace = m.from+60e6, n == 0, true
		for _, i := range rng.Perm(flights)[:flights/10] {
			next := flight()
			m.take(change{next.Cursor, m.from + 1 + rng.Int64N(59e6), open[i], next}, index.Settlement{}, true)
			open[i] = next
		}
		m.open, minutes = slices.Values(slices.Clone(open)), append(minutes, m)
	}
	return minutes
}

func areaAt(tb testing.TB, lng, lat float64, at int64) *geo.Plan {
	area, err := geo.NewArea(geo.Volume{Center: geo.LngLat{Lng: lng, Lat: lat}, RadiusM: 1500, CeilingM: 100, Start: at, End: at + 1})
	require.NoError(tb, err)
	return area
}

// shelved saves the minutes' pages, and returns their labels.
func shelved(tb testing.TB, minutes []*minute) (*shelf, []label) {
	s := &shelf{dir: tb.TempDir()}
	for _, m := range minutes {
		require.NoError(tb, s.put(m.page("pool", false), false))
	}
	labels, err := s.list()
	require.NoError(tb, err)
	return s, labels
}

func openWhole(tb testing.TB, s *shelf, chain []label) *opened {
	pages := make([]*page, len(chain))
	for n, l := range chain {
		var err error
		pages[n], err = s.read(l)
		require.NoError(tb, err)
	}
	o, err := openLast(pages)
	require.NoError(tb, err)
	return o
}

func TestAFewBlocksGiveTheSameHoldingsAndProofsAsTheWholePage(t *testing.T) {
	const flights = 5000
	minutes := scatteredMinutes(t, flights, 4)
	s, chain := shelved(t, minutes)
	whole, found := openWhole(t, s, chain), 0
	for n := range 11 {
		area := areaAt(t, float64(n-5)/10, float64(n)/22, minutes[3].from)
		near, _ := openNear(t.Context(), chain, func(label) *shelf { return s }, area)
		require.NotNil(t, near)
		opened := 0
		for leaf, want := range whole.all {
			got := near.all[leaf]
			if got.entry != nil {
				opened++
			}
			if want.isIn(area) {
				found++
				require.Equal(t, want.public(), got.public())
				require.Equal(t, whole.tree.path(int64(leaf)), near.tree.path(int64(leaf)))
			}
		}
		require.Less(t, opened, flights/5)
	}
	require.Greater(t, found, 50)
}

// Nodes of two releases must sign the same page.
func TestAMinuteInOrderOfPlaceGivesAFixedPage(t *testing.T) {
	p := scatteredMinutes(t, 300, 2)[1].page("pool", true)
	require.Equal(t, "cf867279570a6385 619ba0a6471aa745 66239 364000", fmt.Sprintf("%.8x %.8x %d %d", p.Root, p.BodySum, p.BodyBytes, len(p.body)))
}

// signed takes a draft to a shelf, and adds the other providers' signatures one by one.
func signed(tb testing.TB, drafts, s *shelf, l label) label {
	p, err := drafts.head(l)
	require.NoError(tb, err)
	require.NoError(tb, s.put(p, false))
	require.NoError(tb, drafts.remove(l))
	for signers := 2; signers <= 4; signers++ {
		p, err = s.head(l)
		require.NoError(tb, err)
		p.Signatures = append(p.Signatures, client.Signature{Node: fmt.Sprint(signers)})
		require.NoError(tb, s.putHead(l, p, signers == 4))
	}
	l.settled = true
	return l
}

func TestABodyIsWrittenOnce(t *testing.T) {
	drafts, labels := shelved(t, scatteredMinutes(t, 300, 1))
	first, err := os.Stat(drafts.bodyPath(labels[0]))
	require.NoError(t, err)
	s := &shelf{dir: t.TempDir()}
	l := signed(t, drafts, s, labels[0])

	last, err := os.Stat(s.bodyPath(l))
	require.NoError(t, err)
	require.True(t, os.SameFile(first, last))
	head, err := os.Stat(s.path(l))
	require.NoError(t, err)
	require.Less(t, head.Size(), int64(1<<10))
	require.Len(t, openWhole(t, s, []label{l}).all, 330)
	require.NoFileExists(t, drafts.bodyPath(l))
}

func TestAPageWhoseBodyIsLostOrWrongIsSetAside(t *testing.T) {
	for name, harm := range map[string]func(body, other string) error{
		"lost":      func(body, _ string) error { return os.Remove(body) },
		"cut short": func(body, _ string) error { return os.Truncate(body, 2000) },
		"another's": func(body, other string) error { return os.Rename(other, body) },
	} {
		t.Run(name, func(t *testing.T) {
			s, labels := shelved(t, scatteredMinutes(t, 300, 2))
			require.NoError(t, harm(s.bodyPath(labels[0]), s.bodyPath(labels[1])))
			_, err := s.read(labels[0])
			require.ErrorIs(t, err, errDamaged)
			left, err := s.list()
			require.NoError(t, err)
			require.Equal(t, labels[1:], left)
			s.sweepBodies(left)
			require.NoFileExists(t, s.bodyPath(labels[0]))
		})
	}
}

// BenchmarkAMinute has all that a node does for a whole page of 30,000 flights, and a first question at the end of ten pages.
func BenchmarkAMinute(b *testing.B) {
	minutes := scatteredMinutes(b, 30_000, 10)
	b.Run("keep", func(b *testing.B) {
		for b.Loop() {
			drafts, labels := shelved(b, minutes[:1])
			signed(b, drafts, &shelf{dir: b.TempDir()}, labels[0])
		}
	})
	s, chain := shelved(b, minutes)
	b.Run("open-whole", func(b *testing.B) {
		for b.Loop() {
			openWhole(b, s, chain)
		}
	})
	b.Run("open-near", func(b *testing.B) {
		for b.Loop() {
			near, _ := openNear(b.Context(), chain, func(label) *shelf { return s }, areaAt(b, 0.1, 0.2, minutes[9].from))
			require.NotNil(b, near)
		}
	})
}
