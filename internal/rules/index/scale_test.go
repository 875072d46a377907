package index

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

const crowd = 25_000

// crowded holds 125 discs at a time, in slots of a minute.
func crowded(t *testing.T) pool {
	p := newPool(t, func(c *charter.Charter) { c.Quotas.OutrankingMinutes = 300 })
	for i := range crowd {
		slot := int64(i / 125)
		c := flight(i, disc(1000+100*float64(i%125), 1000, 30, slot*minute, (slot+1)*minute))
		require.Equal(t, Created, p.send(parties[i%5], c).Outcome)
	}
	return p
}

func TestCrowd(t *testing.T) {
	t.Parallel()
	p := crowded(t)
	all := rectangle(0, 0, 20_000, 2000, 0, 5*hour)

	t.Run("a query is paged and whole", func(t *testing.T) {
		var found []ID
		for after, pages := (ID{}), 0; pages == 0 || after != (ID{}); pages++ {
			page := p.Query(everywhere(t), after, 7000)
			require.LessOrEqual(t, len(page.Matches), 7000)
			for _, m := range page.Matches {
				found = append(found, m.Entry.ID)
			}
			after = page.Next
		}
		require.True(t, slices.IsSortedFunc(found, ID.Compare))
		require.Len(t, found, crowd)
		require.Len(t, slices.Compact(found), crowd)
	})
	t.Run("a commit is checked against all", func(t *testing.T) {
		urgent := flight("urgent", all).priority(100)
		urgent.Key = p.Key(urgent)[1:]
		v := p.see(Refused, "a", urgent)
		require.Len(t, v.Missed, 1)
		urgent.Key = append(urgent.Key, v.Missed[0].Token)
		require.Len(t, p.see(Created, "a", urgent).Outranks, crowd)
		p.must(Done, "a", &Close{ID: urgent.ID, State: Cancelled})
	})
	t.Run("thousands of layers are one search", func(t *testing.T) {
		require.Len(t, p.see(Refused, "a", flight("huge", slices.Repeat([]geo.Volume{all}, geo.MaxVolumes)...)).Conflicts, crowd)
	})
	t.Run("they expire together, a few at a time", func(t *testing.T) {
		for left := int64(crowd); left > 0; {
			before := p.Cursor()
			p.tick(24 * hour)
			gone := int64(p.Cursor() - before)
			require.Positive(t, gone)
			require.LessOrEqual(t, gone, int64(5*expiryBudget/entryWork))
			left -= gone
		}
		require.Empty(t, p.Query(everywhere(t), ID{}, 1).Matches)
		require.NoError(t, p.Verify())
	})
}

func TestPrepareFromLongAgo(t *testing.T) {
	for _, since := range []int{recentMoves - 1, recentMoves} {
		p := newPool(t)
		prepared := p.Prepare("b", Encode(flight("f", pad(0, minute))))
		for i := range int64(since + 1) {
			require.Equal(t, Created, p.send("a", flight(i, pad(i*minute, (i+1)*minute))).Outcome)
		}
		require.Equal(t, []ID{idOf(0)}, ids(p.Apply("b", prepared).(*Verdict).Conflicts...))
	}
}

func TestCorridorConflictInTheLastVolume(t *testing.T) {
	var volumes []geo.Volume
	for i := range int64(2000) {
		volumes = append(volumes, rectangle(float64(i)*45, 1000, 50, 50, i*2*second, (i+2)*2*second))
	}
	p := newPool(t)
	prepared := p.Prepare("a", Encode(flight("corridor", volumes...)))
	last := p.file("e", flight("last", disc(90_003, 1020, 1, 0, 2*hour)))
	require.Equal(t, []*Entry{last}, p.Apply("a", prepared).(*Verdict).Conflicts)
	require.Equal(t, Usage{}, p.Usage("a"))
}

// A corridor enters and leaves the spatial index a part at a time.
func TestACorridorIsSeenWholeOrNotAtAll(t *testing.T) {
	const volumes = 1500
	corridor := func(yM float64) *Commit { return flight("c", route(0, yM, 0, 20, 0, t0, volumes)...) }
	p, area := newPool(t), plan(rectangle(-100, 0, 40_000, 3000, 0, hour))
	e, ways := p.file("a", corridor(1000)), []*Commit{corridor(2000), corridor(1000)}
	var reader sync.WaitGroup
	var done atomic.Bool
	reader.Go(func() {
		for !done.Load() {
			if m := p.Query(area, ID{}, volumes).Matches; len(m) != 1 || len(m[0].Volumes) != volumes {
				t.Error("a query saw a part of the corridor, or two of them")
				return
			}
		}
	})
	defer reader.Wait()
	defer done.Store(true)
	for i := range 100 {
		e = p.must(Done, "a", ways[i%2].over(e)).Entry
		last := ways[i%2].Plan.Volume(volumes - 1)
		require.Equal(t, []*Entry{e}, p.must(Refused, "b", flight(i, last)).Conflicts)
	}
}
