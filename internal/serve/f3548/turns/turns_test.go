package turns

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
)

const roundTrip, turn = 30 * time.Millisecond, turnSlack + turnRoundTrips*30*time.Millisecond

// hub is five providers' lines on one log, on simulated time. Provider 0 leads. Every plan needs every other's token.
type hub struct {
	*testing.T
	lines []*Line
	pad   *geo.Plan

	mu      sync.Mutex
	commits int
}

func atHub(t *testing.T, test func(*hub)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The race detector can crash if two threads run one bubble's timers.
	synctest.Test(t, func(t *testing.T) {
		h := &hub{T: t}
		h.pad = h.circle(0, 100)
		present := func() int64 { return time.Now().UnixMicro() }
		for i := range 5 {
			h.lines = append(h.lines, &Line{provider: fmt.Sprint(i), present: present, roundTrip: func() time.Duration { return roundTrip }})
		}
		test(h)
	})
}

func (h *hub) circle(lng, radiusM float64) *geo.Plan {
	plan, err := geo.NewPlan([]geo.Volume{{Center: geo.LngLat{Lng: lng}, RadiusM: radiusM, CeilingM: 100, Start: 2e15, End: 2e15 + 6e7}})
	require.NoError(h, err)
	return plan
}

func (h *hub) log(r registry.Race) {
	for _, l := range h.lines {
		l.note(r)
	}
}

// loseTwice earns a place.
func (h *hub) loseTwice(manager string, id int, plan *geo.Plan) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for range 2 {
		h.log(registry.Race{Provider: "4", Manager: manager, ID: index.ID{0, byte(id), byte(id >> 8)}, Plan: plan, Lost: true})
	}
}

// commit queries and writes until it succeeds, and returns how many tries that took. It gives up at 11.
func (h *hub) commit(provider int, id index.ID) (tries int) {
	l := h.lines[provider]
	for lost := true; lost && tries < 11; tries++ {
		time.Sleep(roundTrip)
		l.AwaitView(h.Context(), l.provider, "uss", h.pad)
		h.mu.Lock()
		seen := h.commits
		h.mu.Unlock()

		l.GiveWay(h.Context(), id, h.pad)
		time.Sleep(roundTrip + time.Duration(min(provider, 1))*roundTrip/2 + time.Duration(id[0])*time.Microsecond)
		h.mu.Lock()
		if lost = seen != h.commits; !lost {
			h.commits++
		}
		h.log(registry.Race{Provider: l.provider, Manager: "uss", ID: id, Plan: h.pad, Lost: lost, Won: !lost})
		h.mu.Unlock()
		l.AwaitTurn(h.Context(), id)
	}
	return tries
}

func (h *hub) delayOf(plan *geo.Plan) time.Duration {
	began := time.Now()
	h.lines[0].GiveWay(h.Context(), index.ID{99}, plan)
	return time.Since(began)
}

func TestSixteenWritersShareAHubAtTheRateOfTheLog(t *testing.T) {
	for name, providerOf := range map[string]func(int) int{"five managers": func(i int) int { return i % 5 }, "one": func(int) int { return 1 }} {
		t.Run(name, func(t *testing.T) {
			atHub(t, func(h *hub) {
				var writers sync.WaitGroup
				var commits, mostTries [16]int
				began := time.Now()
				for i := range commits {
					writers.Go(func() {
						for ; time.Since(began) < time.Minute; commits[i]++ {
							mostTries[i] = max(mostTries[i], h.commit(providerOf(i), index.ID{byte(1 + i)}))
						}
					})
				}
				writers.Wait()
				require.Greater(h, h.commits, 1300, "a write takes 45 ms, so there is time for 1,333")
				colleagues := map[int]int{}
				for i := range commits {
					colleagues[providerOf(i)]++
				}
				for i := range commits {
					require.LessOrEqual(h, mostTries[i], 5)
					require.InEpsilon(h, h.commits/len(colleagues)/colleagues[providerOf(i)], commits[i], 0.1, "managers have equal shares")
				}
			})
		})
	}
}

func TestOnlyARepeatedLoserNearbyDelaysAWrite(t *testing.T) {
	atHub(t, func(h *hub) {
		h.log(registry.Race{Provider: "4", ID: index.ID{1}, Plan: h.pad, Lost: true})
		require.Zero(h, h.delayOf(h.pad), "a first loss")
		h.loseTwice("uss", 1, h.circle(0, widestM))
		require.Zero(h, h.delayOf(h.pad), "a wide plan")
		h.loseTwice("uss", 2, h.pad)
		require.Zero(h, h.delayOf(h.circle(0.01, 100)), "other sky")
		require.False(h, h.lines[0].AwaitView(h.Context(), "0", "uss", h.pad))
		require.Equal(h, turn, h.delayOf(h.pad), "its writer never comes back")
		require.Zero(h, h.delayOf(h.pad))
	})
}

func TestCollectedTurnsDelayOthersLittle(t *testing.T) {
	for managers, most := range map[int]time.Duration{1: (3 + 20) * turn, 1000: (6 + 40) * turn} {
		atHub(t, func(h *hub) {
			var delayed time.Duration
			for i, began := 0, time.Now(); time.Since(began) < 10*time.Minute; time.Sleep(time.Second) {
				for range 10 {
					i++
					h.loseTwice(fmt.Sprint(i%managers), i, h.pad)
				}
				for delay := turn; delay > 0; delayed += delay {
					delay = h.delayOf(h.pad)
				}
			}
			require.Positive(h, delayed)
			require.LessOrEqual(h, delayed, most)
		})
	}
}

func TestATurnThatIsGivenUpAtItsLastMomentIsWastedToo(t *testing.T) {
	atHub(t, func(h *hub) {
		for range managerWaste {
			h.loseTwice("uss", 1, h.pad)
			require.True(h, h.lines[4].AwaitTurn(h.Context(), index.ID{0, 1}))
			time.Sleep(turn - time.Millisecond)
			h.log(registry.Race{Provider: "4", Manager: "uss", ID: index.ID{0, 1}, Plan: h.pad})
		}
		h.loseTwice("uss", 1, h.pad)
		require.Zero(h, h.delayOf(h.pad))
		h.loseTwice("colleague", 2, h.pad)
		require.Equal(h, turn, h.delayOf(h.pad))
	})
}

func TestAManagerWithManyWritesHasOneTurnInEachRound(t *testing.T) {
	atHub(t, func(h *hub) {
		for i := range 2 * mostContenders {
			h.loseTwice("greedy", i, h.pad)
		}
		l, id := h.lines[0], index.ID{1}
		h.log(registry.Race{Provider: "0", Manager: "uss", ID: id, Plan: h.pad, Lost: true})
		require.Len(h, l.contenders, mostContenders+1)

		began := time.Now()
		ctx, cancel := context.WithTimeout(h.Context(), turn)
		defer cancel()
		require.True(h, l.AwaitTurn(ctx, id))
		require.Equal(h, turn/2, time.Since(began), "a request keeps time for its answer")
		require.True(h, l.AwaitTurn(h.Context(), id))
		require.Equal(h, turn, time.Since(began), "it is next after the second")
	})
}
