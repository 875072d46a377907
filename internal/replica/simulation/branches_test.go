package simulation

// These tests have a branch of a fork win after nodes have left it, or have gone far along the other.

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/known"
)

// The heir takes its seat on one branch, gives way to the other, and is then needed by a later term of the first.
func TestANodeCountsAgainOnABranchThatItLeftOnceALaterTermBuildsOnThat(t *testing.T) {
	w := newPool(t, 1, five)
	rest := w.followers()
	old, heir := rest[0], w.byName[rest[0].party+"1"]
	x := newTwins(w, w.leader().party, 2)
	first, second := slices.Concat(x.copies[0], w.nodesOf(rest[1].party)), slices.Concat(x.copies[1], w.nodesOf(rest[2].party), []*node{old})
	w.groups(slices.Concat(first, w.nodesOf(rest[3].party), []*node{heir}), second)
	w.startAll()
	require.True(t, w.runUntil(5*time.Second, func() bool { return heir.status().Voter }))
	require.True(t, w.serves(old))

	w.groups(first, append(second, heir))
	require.True(t, w.runUntil(5*time.Second, func() bool { return heir.undos > 0 }))
	w.groups(append(first, heir))
	require.True(t, w.serves(rest[1]), w.describe())
	x.requireOneHistory(0)
}

// openAlone returns a pool after a power cut, in which one honest seat alone has opened a later term, on a liar's vote.
// The rest have gone on in the earlier term, and have snapshots of that.
func openAlone(t *testing.T) (x *twins, lone *node) {
	w := newPatientPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * ms})
	rest := w.followers()
	x = newTwins(w, w.leader().party, 2)
	w.groups(slices.Concat(x.copies[0], rest[:2]), slices.Concat(x.copies[1], rest[2:]))
	w.startAll()
	leads := func(n *node) bool { return n.status().IsLeader }
	require.True(t, w.runUntil(5*time.Second, func() bool { return slices.ContainsFunc(rest[2:], leads) }))
	lone = rest[slices.IndexFunc(rest, leads)]
	powerOff(allBut(slices.Concat(x.copies[1], rest[2:]), lone)) // before its opening reaches its voters
	w.groups(slices.Concat(x.copies[0], rest[:2]))
	w.compacting()
	start(rest)
	w.groups(allBut(w.running(), lone))
	require.True(t, w.runUntil(5*time.Second, func() bool { return w.judge.installs > 0 }))
	ran := w.cutPower()
	w.groups(ran)
	start(ran)
	return x, lone
}

// Each recovery takes the lone seat's log as its floor, so no other can lead. To follow it the rest would
// have to give up their whole disks on one rival's word.
func TestKnownIssueAForkAndAPowerCutLeaveALeaderThatNobodyCanFollow(t *testing.T) {
	effort.NeedsFull(t)
	x, lone := openAlone(t)
	served, waiting := x.serves(lone), lone.status().Waiting
	lone.wipe()
	lone.start()
	x.requireOneHistory(0)
	known.Issue(t, served, "all five run, and wait for %s", waiting)
}
