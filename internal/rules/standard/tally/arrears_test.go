package tally

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// crowdedHub returns one provider's 20,000 subscriptions, whose boxes are under 10 km across and all hold one point, and a change there.
func crowdedHub() (*table, *event) {
	t, rng := newTable(list{}), rand.New(rand.NewPCG(1, 0))
	for i := range 20_000 {
		west := rng.Uint32N(1 << 19)
		box := geo.Box{West: -west, Width: west + rng.Uint32N(1<<19), South: -rng.Int32N(1 << 19), North: rng.Int32N(1 << 19)}
		scope := Scope{Box: box, Start: rng.Int64N(100), End: 100, Topics: Intents}
		t.play(&event{kind: watched, scope: scope, who: &Subscriber{ID: index.ID{byte(i), byte(i >> 8)}}})
	}
	return t, &event{kind: changed, scope: Scope{End: 50, Topics: Intents}}
}

func TestAChangeAtACrowdedHubTouchesFewCounters(t *testing.T) {
	const changes = 4 * mostArrears
	table, change := crowdedHub()
	for range changes {
		table.play(change)
	}
	require.Less(t, table.touched/changes, 400)
	for i, r := range table.rows {
		require.Equal(t, r.scope.Start <= change.scope.End, table.count(i) == changes)
	}
}

// Subscriptions come, change and go among the changes, and one provider's are listed now and then.
func TestArrearsAreCountedAsIfOneByOne(t *testing.T) {
	effort.EachSeed(t, 1, func(t *testing.T, seed uint64) {
		const subscriptions = 3000
		table, rng := newTable(list{}), rand.New(rand.NewPCG(seed, 0))
		scopes, counts := make([]Scope, subscriptions), make([]uint32, subscriptions)
		who := func(n int) *Subscriber {
			return &Subscriber{ID: index.ID{byte(n), byte(n >> 8)}, Provider: "ab"[n%2:][:1]}
		}
		draw := func() Scope {
			scope := drawScope(rng)
			if rng.IntN(20) == 0 {
				scope.Box.Width = []uint32{math.MaxUint32, math.MaxUint32 - 50<<8, -scope.Box.West - 1}[rng.IntN(3)]
			}
			return scope
		}
		watch := func(n int) {
			scopes[n] = draw()
			table.play(&event{kind: watched, scope: scopes[n], who: who(n)})
		}
		for n := range subscriptions {
			watch(n)
		}
		longest := 0
		for range 6 * mostArrears {
			switch n := rng.IntN(subscriptions); rng.IntN(10) {
			case 0:
				table.play(&event{kind: unwatched, who: who(n)})
				counts[n] = 0
				watch(n)
			case 1:
				watch(n)
			case 2:
				require.Equal(t, counts[n], table.count(table.places[who(n).ID]))
			}
			change, audience := &event{kind: changed, scope: draw(), other: draw().Box}, &Audience{Provider: "a"}
			if rng.IntN(100) == 0 {
				change.audience = audience
			}
			table.play(change)
			for n := range scopes {
				if change.concerns(&scopes[n]) {
					counts[n]++
				}
			}
			for _, notice := range audience.notices {
				require.Equal(t, counts[int(notice.ID[0])|int(notice.ID[1])<<8], notice.Count)
			}
			longest = max(longest, len(table.groups["b"].arrears))
		}
		require.Equal(t, mostArrears-1, longest)
		for i, r := range table.freeze().rows {
			id := table.who[i].ID
			require.Equal(t, counts[int(id[0])|int(id[1])<<8], r.count)
		}
	})
}

func BenchmarkAChangeAtACrowdedHub(b *testing.B) {
	table, change := crowdedHub()
	for b.Loop() {
		table.play(change)
	}
}
