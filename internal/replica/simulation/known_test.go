package simulation

// These tests show the bugs that are still open. Each has an entry under "Known issues" in the README.

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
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

// certifiesTwiceOnceAForgets has A help the liar's copy to a later term. A then loses its memory of that,
// and its heir helps to certify in the earlier term.
func certifiesTwiceOnceAForgets(t *testing.T, forget func(w *world, a, liar *node)) bool {
	w := newPool(t, 1, five)
	liar, rest := w.leader(), w.followers()
	a, b, c, d := rest[0], rest[1], rest[2], rest[3]
	x := newTwins(w, liar.party, 2)
	w.judge.beyondBudget = true // or the judge would end the test
	away := slices.Concat(x.copies[1], w.nodesOf(b.party), []*node{a})
	w.groups(slices.DeleteFunc(slices.Clone(w.all), func(n *node) bool { return slices.Contains(away, n) }), away)
	silenced := false
	for _, n := range slices.Concat(w.nodesOf(c.party), w.nodesOf(d.party)) { // They never learn that a fourth holds an entry.
		n.hears = func(from *node, _ *wire.Envelope) bool {
			return from.party != a.party || !silenced
		}
	}
	seat := w.byName[a.party+"1"]
	require.True(t, w.runUntil(5*time.Second, func() bool { return seat.status().Voter }))
	silenced = true
	a.enter(liar, liar.status().Term+64*ledger.TermStep) // far above any election on the other side
	w.startAll()
	require.True(t, w.serves(b))
	forget(w, a, liar)
	w.run(500 * time.Millisecond)
	first := w.certifies(seat, w.fileOneSky(seat))

	w.groups(slices.Concat(x.copies[1], w.nodesOf(b.party), w.nodesOf(c.party), w.nodesOf(d.party)))
	w.run(10 * time.Second)
	return first && w.certifies(b, w.fileOneSky(b))
}

func TestKnownIssueALiarAndALostDiskCertifyOneSkyTwice(t *testing.T) {
	twice := certifiesTwiceOnceAForgets(t, func(w *world, a, _ *node) {
		a.wipe()
		a.start()
		w.cutOff(a, w.all...)
		heir := w.byName[a.party+"1"]
		w.cut[[2]*node{a, heir}], w.cut[[2]*node{heir, a}] = false, false
	})
	known.Issue(t, !twice, "two flights were certified into one sky")
}

func TestKnownIssueALiarAndARetiredSeatCertifyOneSkyTwice(t *testing.T) {
	twice := certifiesTwiceOnceAForgets(t, func(w *world, a, liar *node) { w.retire(liar, a) })
	known.Issue(t, !twice, "two flights were certified into one sky")
}

// Without a lost disk or a retirement, the same steps certify one flight at most.
func TestASeatThatHasPromisedALaterTermKeepsItsHeirFromCertifying(t *testing.T) {
	require.False(t, certifiesTwiceOnceAForgets(t, func(*world, *node, *node) {}))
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

func TestKnownIssueUnderCertifiedOnlyADeadSeatKeepsAVacatedProviderOut(t *testing.T) {
	w := newCertifiedOnlyPool(t)
	rest := w.followers()
	w.stopParty(rest[0].party)
	w.run(longSilence)
	rest[1].crash(false)
	w.startParty(rest[0].party)
	known.Issue(t, w.serves(rest[2]), "14 nodes of 15 wait for %s", rest[2].status().Waiting)
}

func TestKnownIssueThreeDeadSeatsStopThePool(t *testing.T) {
	w := newPool(t, 1, fifteen)
	rest := w.followers()
	for _, n := range rest[:3] {
		n.crash(false)
	}
	known.Issue(t, w.serves(rest[3]), "12 nodes of 15 wait for %s", rest[3].status().Waiting)
}

func TestKnownIssueASeatThatStaysDownAfterAPowerCutStopsThePool(t *testing.T) {
	w := newPool(t, 1, fifteen)
	rest := w.followers()
	start(slices.DeleteFunc(w.cutPower(), func(n *node) bool { return n == rest[0] }))
	known.Issue(t, w.serves(rest[1]), "14 nodes of 15 wait for %s", rest[1].status().Waiting)
}

func TestKnownIssueABookStopsIfOneNodeIsDownAndASecondReboots(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond, trusted: true})
	leader, rest := w.leader(), w.followers()
	rest[0].crash(true)
	w.run(longSilence)
	require.True(t, w.serves(leader))
	rest[1].crash(true)
	rest[1].start()
	known.Issue(t, w.serves(leader), "two nodes of three wait for %s", rest[1].status().Waiting)
}

// A node that has saved its own removal refuses to start, and the others have yet to learn of it.
func TestKnownIssueAPowerCutInTheMomentOfARemovalStopsThePool(t *testing.T) {
	w := newPool(t, 1, five)
	gone, rest := w.followers()[0], w.followers()[1:]
	w.remove(gone, gone.party)
	require.True(t, w.runUntil(time.Second, func() bool { return gone.hasApplied(w.charter.Version + 1) }))
	w.cutPower()
	start(w.members())
	known.Issue(t, w.serves(rest[0]), "the providers that stay wait for %s", rest[0].status().Waiting)
}

// The seats are counted while the mirror has none, and its retirement is logged after it has taken the seat.
func TestKnownIssueInAPoolOfTwoARetirementThatAHandoverOvertakesStopsThePool(t *testing.T) {
	w := newPool(t, 1, shape{parties: 2, nodes: 2, roundTrip: 30 * time.Millisecond})
	leader, holder := w.leader(), w.followers()[0]
	mirror := w.byName[holder.party+"1"]
	require.True(t, mirror.mayRetire(mirror))
	holder.do((*core.Core).Leave)
	require.True(t, w.runUntil(time.Second, func() bool { return mirror.status().Voter }))
	w.retire(mirror, mirror)
	require.True(t, w.runUntil(time.Second, func() bool { return !mirror.listedIn(w.newest) }))
	w.run(time.Second)
	known.Issue(t, w.serves(leader), "the pool waits for %s", leader.status().Waiting)
}

// The admissions cannot be certified while the third founder is away.
func TestKnownIssueTwoNewcomersAdmittedOnABareMajorityElectNoLeader(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond})
	leader, rest := w.leader(), w.followers()
	rest[0].crash(false)
	w.run(time.Second)
	for i, newcomer := range []string{"d", "e"} {
		w.admit(leader, newcomer)
		require.True(t, w.runUntil(20*time.Second, func() bool { return len(leader.seats().Current) == 4+i && len(leader.seats().Outgoing) == 0 }))
	}
	w.run(time.Second)
	require.Less(t, w.leader().party, "d")
	w.leader().crash(false)
	known.Issue(t, w.serves(w.byName["d0"]), "three seats of five elect no leader")
}
