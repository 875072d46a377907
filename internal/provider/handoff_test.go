package provider_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

const leg = 10 * time.Second

// custody records each custodian that an index has shown.
type custody struct {
	mu      sync.Mutex
	holders []string
}

func (c *custody) Reset(index.Position) {}

func (c *custody) Changed(change index.Change) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if change.Old != nil && change.New != nil && change.Old.Custodian != change.New.Custodian {
		c.holders = append(c.holders, change.New.Custodian)
	}
}

func (c *custody) passed() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.holders
}

func custodyAt(n *node) *custody {
	c := &custody{}
	n.Index.Observe(c)
	return c
}

func TestCustodyFollowsTheLegs(t *testing.T) {
	inPool(t, options{Nodes: 3}, func(w world) {
		a := w.Node("alpha-1")
		var commands atomic.Int64
		for _, member := range w.Charter.Providers {
			for _, n := range member.Nodes {
				w.Node(n.Name).IndexLog.Intercept(on(func(*index.Handoff) providertest.Fate {
					commands.Add(1)
					return providertest.Deliver
				}))
			}
		}
		const nowhere = 0.5
		f := w.launch(a, w.plan(leg, leg, inBravo, inCharlie, nowhere, inCharlie, inBravo, inAlpha))
		watcher, holder := w.watch(a, operator), "alpha"
		require.Len(w, f.Legs, 6)
		for _, next := range f.Legs {
			w.wait(time.Until(time.UnixMicro(next.Start)) - time.Millisecond)
			require.Equal(w, holder, w.read(a, "f").Entry.Custodian)
			w.wait(time.Millisecond)
			news := w.news(watcher)
			holder = news.Entry.Custodian
			require.Equal(w, next.Region, holder)
			require.Equal(w, f.Entry.Token, news.Entry.Token)
		}
		w.wait(leg)
		require.EqualValues(w, 6, commands.Load())
	})
}

func TestNoHandoffOnTheGroundOrAlongABorder(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		history := custodyAt(a)
		w.file(a, operator, "grounded", &provider.Request{Plan: w.plan(0, leg, inAlpha, inBravo)})
		w.launch(a, w.plan(0, leg, 0.09, 0.0997, 0.1003, 0.0997, 0.1003, 0.09))
		w.until(7 * leg)
		require.Empty(w, history.passed())
	})
}

func TestAChangedPlanMovesTheHandoff(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		history := custodyAt(a)
		f := w.launch(a, w.plan(0, leg, inAlpha, inBravo))
		w.file(a, operator, "f", replacing(f, &provider.Request{Plan: w.plan(0, 2*leg, inAlpha, inCharlie)}))
		w.until(2*leg - time.Millisecond)
		require.Empty(w, history.passed())
		w.until(2 * leg)
		require.Equal(w, []string{"charlie"}, history.passed())
	})
}

func TestAStrayIsHandedOverOnlyOnceItHasCrossed(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		history := custodyAt(a)
		w.launch(a, w.plan(0, leg, 0.097, 0.103, 0.12, 0.12, 0.12))
		for range 25 {
			w.report(a, at(0.0995))
			w.wait(time.Second)
		}
		require.Empty(w, history.passed())
		require.Empty(w, w.read(a, "f").HandoffOverdue)
		w.report(a, at(0.1005)) // Its hazard holds this already, so the report makes no change that a node would hear of.
		w.wait(time.Second)
		require.Equal(w, []string{"bravo"}, history.passed())
	})
}

func TestWrongClocksNeitherFlapNorStopAHandoff(t *testing.T) {
	for _, offset := range []time.Duration{-24 * time.Hour, -time.Second, 1500 * time.Millisecond, 24 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			inPool(t, options{}, func(w world) {
				a := w.Node("alpha-1")
				history := custodyAt(a)
				w.Node("bravo-1").SetClock(offset)
				w.launch(a, w.plan(0, leg, inAlpha, inBravo, inCharlie, inBravo))
				w.until(leg - 2*time.Second)
				require.Empty(w, history.passed())
				w.until(leg + 500*time.Millisecond)
				require.Equal(w, []string{"bravo"}, history.passed())
				w.until(4 * leg)
				require.Equal(w, []string{"bravo", "charlie", "bravo"}, history.passed())
			})
		})
	}
}

// Alpha's flight passes from bravo, the sender, to charlie, the receiver.
func TestADeathAtEachStepOfAHandoff(t *testing.T) {
	steps := []struct {
		name  string
		fate  providertest.Fate // of the receiver's acceptance
		after time.Duration     // when the victim dies, from when the handoff falls due
		late  bool              // a held acceptance is ordered after the death
	}{
		{"before it is due", providertest.Deliver, -time.Second, false},
		{"with the acceptance lost", providertest.Hold, 0, false},
		{"with the acceptance on its way", providertest.Hold, 0, true},
		{"before the verdict is heard", providertest.LoseAnswer, 0, false},
		{"afterwards", providertest.Deliver, time.Second, false},
	}
	for _, victim := range []string{"alpha", "bravo", "charlie"} {
		for _, step := range steps {
			t.Run(fmt.Sprint(victim, " ", step.name), func(t *testing.T) {
				inPool(t, options{Providers: 5}, func(w world) {
					home, receiver, witness := w.Node("alpha-1"), w.Node("charlie-1"), w.Node("echo-1")
					history := custodyAt(witness)
					f := w.launch(home, w.plan(0, leg, inBravo, inCharlie, inCharlie, inCharlie))
					receiver.IndexLog.Intercept(on(always[*index.Handoff](step.fate)))
					w.until(leg + step.after)
					w.Node(victim + "-1").Kill()
					receiver.IndexLog.Intercept(nil)
					if step.late {
						receiver.IndexLog.Release()
					}
					w.until(2 * leg)

					holder, overdue := "charlie", ""
					if victim == "charlie" && (step.after < 0 || step.fate == providertest.Hold && !step.late) {
						holder, overdue = "bravo", "charlie"
					}
					require.Equal(w, holder, witness.Index.Get(f.Entry.ID).Custodian)
					if holder != victim {
						require.NoError(w, errorOf(w.Node(holder+"-1").Reports.ReportWithPass(w.ctx(), f.Entry.ID, f.Pass, at(inCharlie))))
					}
					if victim != "alpha" {
						require.Equal(w, overdue, w.news(w.watch(home, operator)).HandoffOverdue)
						require.Equal(w, overdue, w.read(home, "f").HandoffOverdue)
					}
					w.refused(409, witness, operator, "rival", &provider.Request{Plan: w.plan(3*leg, leg, inCharlie)})

					w.Node(victim + "-1").Restart(w)
					w.wait(500 * time.Millisecond)
					receiver.IndexLog.Release()
					require.Equal(w, []string{"bravo", "charlie"}, history.passed())
					news := w.news(w.watch(home, operator))
					require.Equal(w, "charlie", news.Entry.Custodian)
					require.Empty(w, news.HandoffOverdue)
				})
			})
		}
	}
}

func TestAMirrorAcceptsWhenItsSeatIsDead(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a := w.Node("alpha-1")
		w.launch(a, w.plan(0, leg, inAlpha, inBravo))
		w.Node("bravo-1").Kill()
		w.until(leg + 200*time.Millisecond)
		require.Equal(w, "bravo", w.read(a, "f").Entry.Custodian)
	})
}

func TestTheOperatorIsToldOfADeadNeighbourWhichIsThenSkipped(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		history, watcher := custodyAt(a), w.watch(a, operator)
		w.launch(a, w.plan(0, leg, inAlpha, inBravo, inCharlie))
		w.Node("bravo-1").Kill()
		w.until(leg + 2*time.Second)
		news := w.news(watcher)
		require.Equal(w, "alpha", news.Entry.Custodian)
		require.Equal(w, "bravo", news.HandoffOverdue)
		w.until(2 * leg)
		require.Empty(w, w.news(watcher).HandoffOverdue)
		w.Node("bravo-1").Restart(w)
		w.until(3 * leg)
		require.Equal(w, []string{"charlie"}, history.passed())
	})
}

func TestAFlightOutlivesItsHomeProvider(t *testing.T) {
	inPool(t, options{}, func(w world) {
		home, custodian, bystander := w.Node("alpha-1"), w.Node("bravo-1"), w.Node("charlie-1")
		f := w.launch(home, w.plan(0, time.Hour, inBravo))
		other := w.file(home, operator, "other", w.request(0.01))
		id := f.Entry.ID
		w.wait(time.Second)

		// Positions reach the owner and the custodian, wherever they are reported.
		w.report(home, at(inBravo))
		position, err := custodian.ReservationPosition(w.ctx(), admin, id)
		require.NoError(w, err)
		require.Equal(w, inBravo, position.Point.Lng)
		require.NoError(w, errorOf(custodian.Reports.ReportWithPass(w.ctx(), id, f.Pass, at(inBravo+0.0001))))
		position, err = home.Reports.Position(w.ctx(), operator, "f")
		require.NoError(w, err)
		require.Equal(w, inBravo+0.0001, position.Point.Lng)
		w.fails(409, errorOf(bystander.ReservationPosition(w.ctx(), admin, id)))

		// A pass ends nothing, even at home.
		w.fails(403, errorOf(home.EndWithSecret(w.ctx(), id, f.Pass, other.EndSecret)))
		home.Kill()
		custodian.BookLog.Cut(true)
		altered := f.Pass[:60] + map[bool]string{true: "B", false: "A"}[f.Pass[60] == 'A'] + f.Pass[61:]
		for _, pass := range []string{"", other.Pass, altered} {
			w.fails(401, errorOf(custodian.Reports.ReportWithPass(w.ctx(), id, pass, at(inBravo))))
		}
		require.NoError(w, errorOf(bystander.Reports.ReportWithPass(w.ctx(), id, f.Pass, at(inBravo))))
		tracking, err := custodian.Reports.ReportWithPass(w.ctx(), id, f.Pass, at(inBravo+0.01))
		require.NoError(w, err)
		require.Equal(w, index.Nonconforming, tracking.Entry.State)
		w.wait(61 * time.Second)
		require.Equal(w, index.Contingent, bystander.Index.Get(id).State)

		w.fails(403, errorOf(custodian.Remove(w.ctx(), admin, id, "")))
		w.fails(403, errorOf(custodian.EndWithSecret(w.ctx(), id, f.Pass, other.EndSecret)))
		for range 2 {
			require.NoError(w, errorOf(bystander.EndWithSecret(w.ctx(), id, f.Pass, f.EndSecret)))
		}
		w.file(bystander, operator, "next", w.request(inBravo))
		home.Restart(w)
		require.Equal(w, index.Ended, w.read(home, "f").Entry.State)
	})
}

func TestTheOwnerEscalatesWhenTheCustodianIsDead(t *testing.T) {
	inPool(t, options{}, func(w world) {
		home, custodian := w.Node("alpha-1"), w.Node("bravo-1")
		f := w.launch(home, w.plan(0, time.Hour, inBravo))
		w.wait(time.Second)
		require.NoError(w, errorOf(custodian.Reports.ReportWithPass(w.ctx(), f.Entry.ID, f.Pass, at(inBravo+0.01))))
		custodian.Kill()
		w.wait(63 * time.Second)
		require.Equal(w, index.Contingent, w.read(home, "f").Entry.State)
	})
}

func TestAHandoffAfterAStallIsNotDatedAtItsStart(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, nodes := w.Node("alpha-1"), []*node{w.Node("bravo-1"), w.Node("alpha-1"), w.Node("charlie-1")}
		w.launch(a, w.plan(0, leg, inAlpha, inBravo, inBravo))
		w.until(leg - 1500*time.Millisecond)
		for _, n := range nodes {
			n.IndexLog.Intercept(func([]byte) providertest.Fate { return providertest.Hold })
		}
		w.wait(4 * time.Second)
		resumed := time.Now()
		for _, n := range nodes {
			n.IndexLog.Intercept(nil)
			n.IndexLog.Release()
		}
		w.wait(3 * time.Second)
		steps, events := w.timeline(a)
		require.Equal(w, []string{"filed", "activated", "handoff"}, events)
		require.WithinDuration(w, resumed, steps[2].At, time.Second)
	})
}

func TestCustodyWaitsWhileTwoOfThreeClocksAreAhead(t *testing.T) {
	inPool(t, options{Providers: 5}, func(w world) {
		a := w.Node("alpha-1")
		w.launch(a, w.plan(0, time.Minute, inAlpha, inBravo, inBravo, inBravo))
		for _, name := range []string{"alpha-1", "bravo-1", "charlie-1", "delta-1", "echo-1"} {
			w.Node(name).Kill()
		}
		w.Node("bravo-1").SetClock(70 * time.Second)
		w.Node("charlie-1").SetClock(70 * time.Second)
		for _, name := range []string{"alpha-1", "bravo-1", "charlie-1"} {
			w.Node(name).Restart(w)
		}
		history := custodyAt(a)
		w.until(57 * time.Second)
		require.Empty(w, history.passed())
		require.Equal(w, "bravo", w.read(a, "f").HandoffOverdue, "the two may be right")
		w.until(62 * time.Second)
		require.Equal(w, []string{"bravo"}, history.passed())
	})
}
