package tally

import (
	"math/rand/v2"
	"testing"

	"github.com/airpact/airpact/internal/base/known"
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

func TestKnownIssueManySmallSubscriptionsMakeEachChangeAtAHubCostly(t *testing.T) {
	table, change := crowdedHub()
	table.play(change)
	touched := 0
	for i, r := range table.rows {
		if own := table.memberships[i]; r.count > 0 || own.at == 0 && own.crowd.visited == table.round {
			touched++
		}
	}
	known.Issue(t, touched <= 2000, "one change touched %d counters, where wide areas are held to 2,000", touched)
}

func BenchmarkAChangeAtACrowdedHub(b *testing.B) {
	table, change := crowdedHub()
	for b.Loop() {
		table.play(change)
	}
}
