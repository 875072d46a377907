package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
)

// No write waits for the dead node, so none has the pool drop it.
func TestAnIdleBookEndsItsNoticeWithoutADeadNode(t *testing.T) {
	w, a, b, c := newBook(t)
	w.fallQuiet()
	w.losePool()
	c.crash(true)
	w.run(time.Second)
	w.cutFromPool()
	w.run(3 * time.Second)
	require.Equal(t, ledger.NoNotice, w.witness.notice)
	b.crash(true)
	b.start()
	a.quiet = false
	require.True(t, w.serves(a), w.describe())
}

func TestAnIdleBookThatLosesANodeAndLaterThePoolGoesOn(t *testing.T) {
	w, a, _, c := newBook(t)
	w.fallQuiet()
	c.crash(true)
	w.run(time.Second)
	w.losePool()
	a.quiet = false
	w.requireAnswer(a)
}

func TestAnIdleBookDropsNobodyInTheMomentOfAPowerCut(t *testing.T) {
	w, a, b, c := newBook(t)
	w.fallQuiet()
	c.crash(true)
	w.run(500 * time.Millisecond)
	w.cutPower()
	w.run(time.Second)
	b.quiet = false
	start(allBut(w.all, a))
	require.True(t, w.serves(b), w.describe())
}

// Its leader takes the pool to be in reach, as one does that has just started, or has just lost the pool.
func TestASpareNodeDoesNotStopABookWhoseLeaderHasYetToMissThePool(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 2, roundTrip: time.Millisecond, trusted: true})
	a, b, c := w.leader(), w.followers()[0], w.followers()[1]
	w.requireHolders(a, b, c)
	w.losePool()
	for _, n := range []*node{a, b, c} {
		n.crash(false)
		n.start()
	}
	require.True(t, w.runUntil(time.Second, func() bool { return w.leader() != nil && len(w.followers()) == 2 }))
	b, c = w.followers()[0], w.followers()[1]
	c.do((*core.Core).Leave)
	w.run(300 * time.Millisecond)
	c.crash(false)
	w.run(3 * time.Second)
	w.requireAnswer(b)

	w.witness.bare = true
	w.cutFromPool()
	spare := w.byName[c.party+"1"]
	require.True(t, w.runUntil(3*time.Second, func() bool { return spare.status().Voter }), w.describe())
}
