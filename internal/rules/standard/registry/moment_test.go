package registry

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// interrupted runs a function whenever a search looks whether it should stop.
type interrupted struct {
	context.Context //nolint:containedctx // It is a context.
	by              func()
}

func (i interrupted) Err() error { i.by(); return nil }

// midway runs a function once the index has changed, and before the registry has.
type midway func()

func (f midway) Changed(index.Change) { f() }
func (midway) Reset(index.Position)   {}

func diskAt(lng float64) *geo.Plan {
	plan, _ := geo.NewPlan([]geo.Volume{{Center: geo.LngLat{Lng: lng}, RadiusM: 100, CeilingM: 30, Start: epoch, End: epoch + 5*minute}})
	return plan
}

func ovnsOf(f found) string {
	var names []string
	for _, r := range f.sorted() {
		names = append(names, fmt.Sprint(r.ID, " v", r.Revision, " ", r.Token))
	}
	return fmt.Sprint(names)
}

func TestASearchDuringAMoveShowsOnlyAVersionThatWasThere(t *testing.T) {
	for _, lng := range []float64{0, 1} {
		m, id := newMachine(t), index.ID{1}
		put := func(version string, plan *geo.Plan) *Reference {
			result := m.run("a", Encode(&wire.Command{
				Id: id[:], Manager: "uss", Nonce: make([]byte, nonceBytes), Basis: m.Seq(), Version: version,
				Action: &wire.Command_PutReference{PutReference: &wire.PutReference{Plan: plan.AppendBinary(nil), Url: "https://u"}},
			})).(*Result)
			require.Equal(t, Done, result.Outcome, result.Reason)
			return result.Reference
		}
		for _, party := range []string{"a", "b"} {
			m.run(party, index.Encode(&index.Clock{Now: epoch}))
		}
		first := put("", diskAt(0))
		answer, searched := make(chan []*Reference), make(chan struct{})
		m.index.Observe(midway(func() {
			go func() {
				shown, _ := m.Search(interrupted{t.Context(), sync.OnceFunc(func() { close(searched) })}, diskAt(lng), false)
				answer <- shown
			}()
			<-searched
		}))
		put(first.OVN(), diskAt(1))
		for _, r := range <-answer {
			require.True(t, geo.Overlap(diskAt(lng), 0, r.Plan, 0), "version %d was never at %v°", r.Revision, lng)
		}
	}
}

// The probe has several areas, as a key's may.
func TestASearchShowsAllThatWasThereAtOneMoment(t *testing.T) {
	shown := 0
	for seed := range uint64(10) {
		m := newMachine(t)
		w := &traffic{rand.New(rand.NewPCG(seed, 7)), m, epoch}
		for range 100 {
			near, far := w.volume(), w.volume()
			near.RadiusM, far.RadiusM, far.Center.Lng = 300, 300, near.Center.Lng+0.008
			far.Center.Lat = near.Center.Lat - 0.008
			plan, err := geo.NewPlan([]geo.Volume{near, far})
			require.NoError(t, err)
			q, err := newProbe(plan)
			require.NoError(t, err)
			require.Len(t, q.areas, 2)
			search := func(ctx context.Context) string {
				f, err := m.search(ctx, q)
				require.NoError(t, err)
				shown += len(f)
				return ovnsOf(f)
			}
			moments := []string{search(t.Context())}
			got := search(interrupted{t.Context(), func() {
				for range 8 {
					m.run(w.next())
					moments = append(moments, search(t.Context()))
				}
			}})
			require.Contains(t, slices.Compact(moments), got, "seed %d", seed)
		}
	}
	require.NotZero(t, shown)
}
