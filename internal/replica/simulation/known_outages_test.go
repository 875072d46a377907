package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/charter"
)

// These tests show waits that only an administrator ends, and a fault that no node can notice.

// Either mirror may hold a seat, by moves that the disks which answer have forgotten (model/absent.pml).
func TestKnownIssueMirrorsOfTwoProvidersThatStayDownAfterAPowerCutStopThePool(t *testing.T) {
	w, _ := loseASeatForGood(t, "d2 e2")
	served, waiting := w.serves(w.all[0]), w.all[0].status().Waiting
	w.startParty("d")
	w.requireProgress(10*time.Second, w.pick("a"))
	known.Issue(t, served, "13 nodes of 15 waited for %s", waiting)
}

func TestKnownIssueAPowerCutJustAfterTwoRemovalsStopsThePool(t *testing.T) {
	w := newPatientPool(t, 1, five)
	seats := append(w.followers(), w.leader())
	stay := seats[:3]
	w.amend(stay[0], func(c *charter.Charter) {
		c.Providers = slices.DeleteFunc(c.Providers, func(p charter.Provider) bool { return p.ID == seats[3].party || p.ID == seats[4].party })
	})
	require.True(t, w.runUntil(time.Second, func() bool {
		return !slices.ContainsFunc(stay, func(n *node) bool { return !n.hasApplied(w.charter.Version + 1) })
	}))
	w.run(5 * time.Millisecond)
	w.cutPower()
	start(w.members())
	known.Issue(t, w.serves(stay[0]), "every listed node runs, and they wait for %s", stay[0].status().Waiting)
}

// To the other four it looks like a seat that stays down, which may hold the only copy of an answer.
func TestKnownIssueALiarBlocksTheRestartAfterAPowerCut(t *testing.T) {
	w := newPatientPool(t, 1, five)
	for _, n := range w.pick("e") {
		n.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
			if env.Status != nil {
				env.Status.SeatNodes = nil
			}
			return env
		}
	}
	start(w.cutPower())
	known.Issue(t, w.serves(w.all[0]), "four honest providers wait for %s", w.all[0].status().Waiting)
}

// A vacancy takes the word of all four that run.
func TestKnownIssueALiarKeepsASilentRivalsSeatFromBeingVacated(t *testing.T) {
	w := newPool(t, 1, five)
	liar, silent := w.followers()[0], w.followers()[1]
	liar.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		env.Absence = nil
		return env
	}
	w.stopParty(silent.party)
	w.run(longSilence)
	honest := w.leader()
	start(w.cutPower())
	known.Issue(t, w.serves(honest), "after a power cut, four providers wait for %s", honest.status().Waiting)
}

// clearsOneSkyTwiceAfterAResume has a0 help b and c to clear a flight. Its machine then goes back, and reaches only d and e.
func clearsOneSkyTwiceAfterAResume(t *testing.T, keepsMark bool) bool {
	w := newWorld(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	w.startAll()
	w.requireSeated(10 * time.Second)
	w.judge.mayFork = true
	a := w.byName["a0"]
	image, memory := w.copyDisks(), a.mark
	w.groups(w.pick("a b c"))
	w.run(2 * time.Second)
	require.NotNil(t, w.fileOneSky(w.byName["b0"]))
	image.putBack(powerOff(w.pick("a"))...)
	if keepsMark {
		a.mark = memory
	}
	w.groups(w.pick("a d e"))
	a.start()
	w.run(3 * time.Second)
	return w.fileOneSky(w.byName["d0"]) != nil
}

// Every byte that the three can read is as it would be had the machine only been paused.
func TestKnownIssueAMachineThatIsResumedFromASnapshotVotesWithWhatItForgot(t *testing.T) {
	t.Parallel()
	require.False(t, clearsOneSkyTwiceAfterAResume(t, false))
	known.Issue(t, !clearsOneSkyTwiceAfterAResume(t, true), "b0 and d0 were both cleared into one sky")
}

// The pair have snapshots of their own branch, and too much log since to keep a fallback.
// To follow the third they would have to give up their whole disks on its word alone.
func TestKnownIssueALongForkWhoseLiarFallsSilentWaitsForAFourthProvider(t *testing.T) {
	effort.NeedsFull(t)
	x, rest := forkPastSnapshots(t, 1, 0)
	x.groups(rest[:3])
	served := x.serves(rest[0])
	x.requireOneHistory(len(x.copies))
	known.Issue(t, served, "three honest providers reach each other, and clear nothing")
}
