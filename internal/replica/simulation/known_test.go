package simulation

// These tests show the bugs that are still open. Each has a row in the manual.

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// serves reports whether a node has a write answered within a time that outlasts every timeout.
func (w *world) serves(n *node) bool {
	for range 15 {
		if f := n.write(); w.runUntil(time.Second, func() bool { return f.took > 0 }) {
			return true
		}
	}
	return false
}

// groups leaves only the links between nodes that share a group.
func (w *world) groups(groups ...[]*node) {
	for _, from := range w.all {
		for _, to := range w.all {
			w.cut[[2]*node{from, to}] = !slices.ContainsFunc(groups, func(g []*node) bool { return slices.Contains(g, from) && slices.Contains(g, to) })
		}
	}
}

// fileOneSky has a node ask for the sky that every call asks for, and returns the clearance, or nil.
func (w *world) fileOneSky(n *node) *fate {
	const start = firstMicros + 5*3600e6
	plan, err := geo.NewPlan([]geo.Volume{{Center: geo.LngLat{Lng: 2, Lat: 2}, RadiusM: 30, CeilingM: 50, Start: start, End: start + 60e6}})
	require.NoError(w.t, err)
	commit := n.commit(index.NewID(append(make([]byte, 14), n.party[0], 0xff)))
	commit.Plan = plan
	if f := n.submit(commit); w.runUntil(3*time.Second, func() bool { return f.took > 0 }) && f.outcome.OK() {
		return f
	}
	return nil
}

// The leader runs twice, and the honest providers are cut into two pairs.
func TestKnownIssueALiarAndACutClearOneSkyTwiceAsMajority(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	rest := w.followers()
	x := newTwins(w, w.leader().party, 2)
	x.groups(slices.Concat(x.copies[0], rest[:2]), slices.Concat(x.copies[1], rest[2:]))
	w.startAll()
	w.run(3 * time.Second)
	first, second := w.fileOneSky(rest[0]), w.fileOneSky(rest[2])
	require.NotNil(t, first)
	require.False(t, first.certified || second != nil && second.certified)
	known.Issue(t, second == nil, "%s and %s were both cleared into one sky", rest[0].name, rest[2].name)
}

func newCertifiedOnlyPool(t *testing.T) *world {
	s := fifteen
	s.certifiedOnly = true
	return newPool(t, 1, s)
}

func TestKnownIssueUnderCertifiedOnlyTwoDeadSeatsStopThePool(t *testing.T) {
	w := newCertifiedOnlyPool(t)
	rest := w.followers()
	rest[0].crash(false)
	rest[1].crash(false)
	known.Issue(t, w.serves(rest[2]), "13 nodes of 15 wait for %s", rest[2].status().Waiting)
}

// To the rest it looks as if a liar, a disk that was put back and the provider that is away had elected another leader.
func TestKnownIssueASeatThatRebootsAsAProviderStopsLeavesFourUncertified(t *testing.T) {
	w := newPool(t, 1, five)
	heir := w.moveSeatOnABareMajority(true)
	w.byName["b0"].start()
	known.Issue(t, w.certifies(heir, w.requireAnswer(heir)), "four providers hold the answer, and it stays majority")
}

func TestKnownIssueThreeDeadSeatsStopThePool(t *testing.T) {
	w := newPool(t, 1, fifteen)
	rest := w.followers()
	for _, n := range rest[:3] {
		n.crash(false)
	}
	known.Issue(t, w.serves(rest[3]), "12 nodes of 15 wait for %s", rest[3].status().Waiting)
}

// The last snapshot has two signatures, and one of those keys is now void. Nobody can sign another without a majority of seats.
func TestKnownIssueALostDiskAsASeatIsRetiredStopsAPoolOfThree(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 2, roundTrip: 30 * time.Millisecond})
	leader, retired, lost := w.leader(), w.followers()[0], w.followers()[1]
	w.stopParty(lost.party)
	w.compacting()
	w.retire(leader, retired)
	require.True(t, w.runUntil(time.Second, func() bool { return leader.hasApplied(w.charter.Version + 1) }))
	retired.crash(false)
	// The retired node's sibling would count as a second signer, if it could send that snapshot.
	for _, n := range append(w.nodesOf(lost.party), w.byName[retired.party+"1"]) {
		n.wipe()
		n.saved = w.newest
		n.start()
	}
	known.Issue(t, w.serves(leader), "every listed node runs, and %s waits for %s", lost.name, lost.status().Waiting)
}

// The charter lists three providers, so one rival's word is too little. The lost seat has signed no checkpoint since the removal.
func TestKnownIssueALostDiskAsAProviderIsReplacedStopsAPoolOfThree(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond})
	leader, gone, lost := w.leader(), w.followers()[0], w.followers()[1]
	w.removeAll(leader, gone)
	w.admit(leader, "f")
	require.True(t, w.runUntil(time.Second, func() bool { return lost.hasApplied(w.charter.Version + 2) }))
	lost.wipe()
	lost.saved = w.newest
	start(w.members())
	known.Issue(t, w.serves(leader), "every listed node runs, and %s waits for %s", lost.name, lost.status().Waiting)
}

// A pool of two believes its one rival, and nothing else is left that knows better.
func TestKnownIssueALiarAndLostFoldersEndTheForfeitOfAPoolOfTwo(t *testing.T) {
	known.Issue(t, keepsForfeitBesideALiar(t, true), "the honest provider calls its answers certified again")
}

// The removed seat refuses to start. The others could commit its removal, but would forfeit the tier, and it may only be slow.
func TestKnownIssueAPowerCutInTheMomentOfARemovalStopsThePool(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 2, roundTrip: 30 * time.Millisecond})
	gone, stays := w.followers()[0], w.leader()
	w.remove(stays, gone.party)
	gone.slowBy = 100 * time.Millisecond
	require.True(t, w.runUntil(time.Second, func() bool { return gone.hasApplied(w.charter.Version + 1) }))
	w.cutPower()
	start(w.members())
	known.Issue(t, w.serves(stays), "the providers that stay wait for %s", stays.status().Waiting)
}

// To the other two, this is the run in which the fourth never got the entry, and the first lies.
func TestKnownIssueARivalCallsACertifiedAnswerMajority(t *testing.T) {
	w := newPatientPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	first, rest := w.leader(), w.followers()
	powerOff(rest[3:])
	w.run(time.Second)
	w.cutOff(rest[2], rest[:2]...)
	answer := w.requireAnswer(first)
	require.True(t, answer.certified)
	powerOff(rest[2:])
	w.requireProgress(10*time.Second, w.running())
	known.Issue(t, w.certifies(rest[0], answer), "%s answered certified, and %s says majority", first.name, rest[0].name)
}
