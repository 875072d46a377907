package provider_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/news"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// stopTrackers ends the nodes' background work, so that no search runs while the swarm is filed.
func (w world) stopTrackers(names ...string) {
	w.wait(time.Second)
	for _, name := range names {
		w.Node(name).Close()
	}
}

// swarm has an operator's drones, which are named by their numbers, all stray within each other's hazards.
func (w world) swarm(n *node, c provider.Caller, drones int) {
	for i := range drones {
		v := w.plan(0, time.Hour, 0.01+float64(i)*1e-5).Volume(0)
		v.RadiusM = 0.4
		plan, err := geo.NewPlan([]geo.Volume{v})
		require.NoError(w, err)
		w.file(n, c, fmt.Sprint(i), &provider.Request{Plan: plan})
		require.NoError(w, errorOf(n.Activate(w.ctx(), c, fmt.Sprint(i), "")))
	}
	for i := range drones {
		require.NoError(w, errorOf(n.Declare(w.ctx(), c, fmt.Sprint(i), index.Nonconforming, nil)))
	}
}

func TestASwarmsFlagsDelayNobodyElses(t *testing.T) {
	const drones = 300
	inPool(t, twoNodes, func(w world) {
		a, b, show := w.Node("alpha-1"), w.Node("alpha-2"), provider.Caller{Operator: "show"}
		w.stopTrackers("alpha-1", "alpha-2", "bravo-1", "bravo-2", "charlie-1", "charlie-2")
		w.swarm(a, show, drones)
		w.file(a, operator, "parcel", w.request(0.08))
		w.file(a, emergency, "urgent", &provider.Request{Plan: w.request(0.08).Plan, Priority: 100})
		ofShow, ofOther, turn := w.watch(b, show), w.watch(b, operator), b.TrackByHand(w.T)

		turn()
		require.Len(w, b.InCustody(), drones)
		require.Len(w, ofOther.Take(), 1)
		told := map[string]int{}
		for turns := 1; len(told) < drones; turns++ {
			for _, news := range ofShow.Take() {
				told[news.Flight] = len(news.Flags)
			}
			require.True(w, turns > 1 || len(told) < drones, "the swarm's work takes more than one turn")
			require.Less(w, turns, 10*drones)
			turn()
		}
		require.Equal(w, drones-1, told["0"])
	})
}

func TestATimelineNotesOnlyAFewHazardsAtATime(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.stopTrackers("alpha-1", "bravo-1", "charlie-1")
		w.swarm(a, operator, 20)
		a.Restart(w.T)
		w.wait(time.Second)
		timeline, err := a.Timeline(w.ctx(), operator, "0", "")
		require.NoError(w, err)
		flagged := 0
		for _, step := range timeline.Steps {
			if step.Flag != nil {
				flagged++
			}
		}
		require.Equal(w, 8, flagged)
	})
}

// turnsUntilFlagged takes turns until a watcher is told that the flight "parcel" has a flag.
func (w world) turnsUntilFlagged(watcher *news.Watcher, turn func()) (turns int) {
	for !slices.ContainsFunc(watcher.Take(), func(n news.News) bool { return n.Flight == "parcel" && len(n.Flags) > 0 }) {
		turn()
		turns++
		require.Less(w, turns, 10_000)
	}
	return turns
}

func TestAStrayIsToldInAFewTurnsWhoeverElseHasASwarm(t *testing.T) {
	const drones = 600
	inPool(t, options{}, func(w world) {
		home, rival, show := w.Node("alpha-1"), w.Node("bravo-1"), provider.Caller{Operator: "show"}
		w.stopTrackers("alpha-1", "bravo-1", "charlie-1")
		w.file(rival, operator, "parcel", w.request(0.08))
		w.file(home, show, "parcel", w.request(0.09))
		homeTurn, rivalTurn := home.TrackByHand(w.T), rival.TrackByHand(w.T)
		homeTurn()
		rivalTurn()
		w.swarm(home, show, drones)
		for _, lng := range []float64{0.08, 0.09} {
			stray := fmt.Sprint("stray-", lng)
			w.file(home, operator, stray, w.request(lng+0.003))
			require.NoError(w, errorOf(home.Activate(w.ctx(), operator, stray, "")))
			require.NoError(w, errorOf(home.Declare(w.ctx(), operator, stray, index.Nonconforming, w.plan(0, 10*time.Minute, lng))))
		}

		assert.LessOrEqual(w, w.turnsUntilFlagged(w.watch(rival, operator), rivalTurn), 2, "a rival")
		assert.LessOrEqual(w, w.turnsUntilFlagged(w.watch(home, show), homeTurn), drones/30, "the swarm's own operator")
	})
}

func TestATimelineWaitsForTheFlagsThatWereAcknowledged(t *testing.T) {
	for _, slow := range []bool{false, true} {
		t.Run(fmt.Sprint("slow searches: ", slow), func(t *testing.T) {
			if slow {
				provider.MissEveryDeadline(t)
			}
			inPool(t, options{}, func(w world) {
				a := w.Node("alpha-1")
				w.stopTrackers("alpha-1")
				w.file(a, operator, "f", w.request(0.01))
				turn := a.TrackByHand(w.T)
				turn()
				w.outrank(w.Node("bravo-1"), 0.01)
				var tracking sync.WaitGroup
				defer tracking.Wait()
				tracking.Go(func() {
					for range 5 {
						time.Sleep(100 * time.Millisecond)
						turn()
					}
				})
				_, events := w.timeline(a)
				require.Equal(w, []string{"filed", "flagged"}, events)
			})
		})
	}
}
