package simulation

// These tests have a branch of a fork win after nodes have left it, or have gone far along the other.

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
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
	w := newPatientPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * ms, fallbackBytes: wholeFallback})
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

// wholeFallback is what a real node keeps.
const wholeFallback = 512 << 20

// forkPastSnapshots has a liar serve each pair of the rest, until all have snapshots of their own branches.
func forkPastSnapshots(t *testing.T, seed uint64, fallbackBytes int) (x *twins, rest []*node) {
	w := newPatientPool(t, seed, shape{parties: 5, nodes: 1, roundTrip: 30 * ms, fallbackBytes: fallbackBytes})
	rest = w.followers()
	x = newTwins(w, w.leader().party, 2)
	x.groups(slices.Concat(x.copies[0], rest[:2]), slices.Concat(x.copies[1], rest[2:]))
	w.startAll()
	w.compacting()
	return x, rest
}

// Each recovery takes the lone seat's log as its floor, so no other can lead.
func TestSeatsGoBackPastTheirSnapshotsForTheOnlyOneThatCanLead(t *testing.T) {
	effort.NeedsFull(t)
	x, lone := openAlone(t)
	require.True(t, x.serves(lone), x.describe())
	x.requireOneHistory(0)
}

func TestThreeProvidersEndAForkWhoseLiarFallsSilent(t *testing.T) {
	effort.NeedsFull(t)
	effort.EachSeed(t, 3, func(t *testing.T, seed uint64) {
		x, rest := forkPastSnapshots(t, seed, wholeFallback)
		x.groups(rest[:3])
		x.requireProgress(30*time.Second, rest[:3])
		x.requireOneHistory(len(x.copies))
	})
}

// To the pair, the leader that they go back for may be the liar, beside two honest providers that are down.
func TestSeatsThatGoBackOnOneLeadersWordLoseNothingIfItFallsSilent(t *testing.T) {
	effort.NeedsFull(t)
	effort.EachSeed(t, 3, func(t *testing.T, seed uint64) {
		x, rest := forkPastSnapshots(t, seed, wholeFallback)
		x.groups(rest[:3])
		x.runUntil(15*time.Second, func() bool { return rest[0].undos > 1 && rest[1].undos > 1 || rest[2].undos > 1 })
		four := slices.Concat(x.copies[0], rest[:2], rest[3:])
		x.groups(four)
		x.requireProgress(30*time.Second, rest[:2])
		x.requireOneHistory(len(x.copies))
	})
}
