package tally

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// drawScope gives boxes that fall into a few crowds, across the place where longitudes wrap.
func drawScope(rng *rand.Rand) Scope {
	south, start := rng.Int32N(100)<<8, rng.Int64N(100)
	return Scope{
		Box:   geo.Box{West: (rng.Uint32N(100) - 50) << 8, Width: rng.Uint32N(100) << 8, South: south, North: south + rng.Int32N(50)<<8},
		Start: start, End: start + rng.Int64N(80), Topics: Topics(1 + rng.IntN(3)),
	}
}

func restored(t *testing.T, from *Tally) *Tally {
	var saved bytes.Buffer
	require.NoError(t, from.Snapshot()(&saved))
	for _, cut := range []int{0, saved.Len() / 2, saved.Len() - 1} {
		_, err := Read(bytes.NewReader(saved.Bytes()[:cut]))
		require.Error(t, err)
	}
	to, err := Read(&saved)
	require.NoError(t, err)
	require.Zero(t, saved.Len())
	return to
}

// One copy is asked about every change. The other is never asked, and is now
// and then rebuilt from its snapshot. Both must match plain counting.
func TestCountsDoNotDependOnWhenTheyAreTaken(t *testing.T) {
	effort.EachSeed(t, 1, checkCounts)
}

func checkCounts(t *testing.T, seed uint64) {
	rng, asked, left := rand.New(rand.NewPCG(seed, 0)), New(), New()
	scopes, counts := map[index.ID]Scope{}, map[index.ID]uint32{}
	for n := 1; n <= 3*epochEvents+100; n++ {
		id, scope, other := index.ID{byte(rng.IntN(20))}, drawScope(rng), drawScope(rng).Box
		switch roll := rng.IntN(1000); {
		case roll < 10:
			scopes[id] = scope
			asked.Watch(Subscriber{ID: id, URL: "u"}, scope)
			left.Watch(Subscriber{ID: id, URL: "u"}, scope)
		case roll < 11:
			left.Unwatch(id)
			for _, last := range asked.Unwatch(id).Notices() {
				require.Equal(t, counts[id], last.Count)
			}
			delete(scopes, id)
			delete(counts, id)
		default:
			audience, concerned := new(Audience), 0
			asked.Change(scope, other, audience)
			left.Change(scope, other, nil)
			for id, s := range scopes {
				if (s.Box.Meets(scope.Box) || s.Box.Meets(other)) && s.Start <= scope.End && scope.Start <= s.End && s.Topics&scope.Topics != 0 {
					counts[id]++
					concerned++
				}
			}
			require.Len(t, audience.Notices(), concerned)
			for _, notice := range audience.Notices() {
				require.Equal(t, counts[notice.ID], notice.Count)
			}
		}
		if n%(epochEvents/2) <= 1 {
			before := left.Hash()
			left = restored(t, left)
			require.Equal(t, before, left.Hash())
			require.Equal(t, asked.Hash(), left.Hash())
		}
	}
	for id := range scopes {
		count, ok := left.Count(id)
		require.True(t, ok)
		require.Equal(t, counts[id], count)
	}
}

func TestTheOrderedStepDoesNotWaitForCounting(t *testing.T) {
	counts, everything := New(), Scope{Topics: Intents}
	counts.Watch(Subscriber{}, everything)
	counts.mu.Lock() // as a slow player would hold it
	for range 2*epochEvents - 2 {
		counts.Change(everything, geo.Box{}, nil)
	}
	copied := restored(t, counts)
	require.Equal(t, counts.Hash(), copied.Hash())
	counts.mu.Unlock()
	count, _ := copied.Count(index.ID{})
	require.EqualValues(t, 2*epochEvents-2, count)
}
