package registry

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// BenchmarkNativeStep times the ordered step of native commits that come a
// millisecond apart, each of which concerns every subscription.
func BenchmarkNativeStep(b *testing.B) {
	for _, eager := range []bool{false, true} {
		for _, subscriptions := range []int{0, 10_000} {
			b.Run(fmt.Sprintf("counting_in_order=%v/subscriptions=%d", eager, subscriptions), func(b *testing.B) {
				m := subscribed(b, subscriptions)
				var steps []time.Duration
				for i := int64(1); b.Loop(); i++ {
					plan, err := geo.NewPlan([]geo.Volume{{RadiusM: 50, CeilingM: 30, Start: epoch + i, End: epoch + i + 1}})
					require.NoError(b, err)
					commit := &index.Commit{ID: derive("", le.AppendUint64(nil, uint64(i))), Basis: m.index.Seq(), Source: index.FromRaw, Plan: plan}
					prepared, began := m.Prepare("a", index.Encode(commit)), time.Now()
					result := m.Apply("a", prepared)
					if eager {
						m.Usage(index.ID{})
					}
					steps = append(steps, time.Since(began))
					require.Equal(b, index.Created, result.(*index.Verdict).Outcome)
					time.Sleep(time.Millisecond)
				}
				slices.Sort(steps)
				b.ReportMetric(float64(steps[len(steps)/2]), "p50-ns/step")
				b.ReportMetric(float64(steps[len(steps)*99/100]), "p99-ns/step")
			})
		}
	}
}

func subscribed(b *testing.B, subscriptions int) *Machine {
	m := newMachine(b)
	for _, party := range []string{"a", "b"} {
		m.run(party, index.Encode(&index.Clock{Now: epoch}))
	}
	area, err := geo.NewArea(geo.Volume{RadiusM: 1000, CeilingM: 100, Start: geo.Always, End: geo.Forever})
	require.NoError(b, err)
	put := &wire.PutSubscription{Area: area.AppendBinary(nil), Now: epoch, Url: "https://u", Intents: true}
	for range subscriptions {
		id := derive("", le.AppendUint64(nil, rand.Uint64()))
		c := &wire.Command{Id: id[:], Nonce: id[:], Manager: "u", Basis: m.index.Seq(), Action: &wire.Command_PutSubscription{PutSubscription: put}}
		require.Equal(b, Done, m.run("a", Encode(c)).(*Result).Outcome)
	}
	return m
}
