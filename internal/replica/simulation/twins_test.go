package simulation

// This file runs the liar as twins: copies of one provider's nodes, with its keys, disks
// and marks, each of which runs the honest code and is shown to different rivals. That
// yields double votes, forked terms and forgotten promises without scripting any of them.

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
)

type twins struct {
	*world
	honest []*node
	copies [][]*node // each is all of the liar's nodes
}

// newTwins copies a party's nodes, and leaves the copies stopped.
func newTwins(w *world, liar string, count int) *twins {
	w.logf("the liar is %s", liar)
	x := &twins{world: w, copies: make([][]*node, count)}
	w.judge.dishonest, w.judge.mayFork, w.judge.liar = true, true, liar
	for _, n := range slices.Clone(w.all) {
		if n.party != liar {
			x.honest = append(x.honest, n)
			continue
		}
		x.copies[0] = append(x.copies[0], n)
		for i, last := 1, n; i < count; i, last = i+1, last.twin {
			last.twin = &node{w: w, name: n.name, party: liar, key: n.key, saved: n.saved, mark: n.mark, fs: n.copyDisk(true)}
			x.copies[i], w.all = append(x.copies[i], last.twin), append(w.all, last.twin)
		}
	}
	return x
}

// deal shows each honest party one copy. With cut, it reaches only the others that are shown the same.
func (x *twins) deal(side func(party string) int, cut bool) {
	sides := map[*node]int{}
	for i, nodes := range x.copies {
		for _, n := range nodes {
			sides[n] = i
		}
	}
	for _, n := range x.honest {
		sides[n] = side(n.party)
		x.logf("deal %s to side %d, cut %v", n.name, sides[n], cut)
	}
	for _, from := range x.all {
		for _, to := range x.all {
			lies := from.party == x.judge.liar || to.party == x.judge.liar
			x.cut[[2]*node{from, to}] = sides[from] != sides[to] && (cut || lies)
		}
	}
}

// evenly deals the honest parties out in a random order.
func (x *twins) evenly() func(string) int {
	sides := map[string]int{}
	for i, j := range x.rand.Perm(len(x.honest) / x.nodes) {
		sides[x.honest[j*x.nodes].party] = i % len(x.copies)
		if x.percent(15) {
			sides[x.honest[j*x.nodes].party] = x.rand.IntN(len(x.copies))
		}
	}
	return func(party string) int { return sides[party] }
}

func (x *twins) play() {
	for round := range 1 + x.rand.IntN(4) {
		x.deal(x.evenly(), x.percent(75))
		for _, n := range x.all {
			if round == 0 || x.percent(50) {
				n.start()
			}
		}
		x.run(500*time.Millisecond + x.upTo(5*time.Second))
		if n := x.anyNode(); x.percent(30) {
			n.crash(false)
			x.after(x.upTo(300*time.Millisecond), n.start)
		}
	}
}

// requireOneHistory leaves one copy of the liar, or none, and demands that every
// honest node goes on, certified, with no help and with no honest party blamed.
func (x *twins) requireOneHistory(kept int) {
	x.t.Helper()
	x.deal(func(string) int { return kept }, false)
	x.requireCertified(40*time.Second, x.honest)
	for _, a := range x.judge.alarms {
		if a.by.party != x.judge.liar && a.Kind != core.AlarmCensorship {
			require.Contains(x.t, []string{"", x.judge.liar}, a.Party, a.Message)
			require.NotEqual(x.t, core.AlarmHistory, a.Kind, a.Message)
		}
	}
}

// requireCertified demands that each node has a write certified, and has been ready for a while.
func (w *world) requireCertified(within time.Duration, nodes []*node) {
	w.t.Helper()
	end := w.now + within
	for since := w.now; w.now-since < 3*time.Second; w.run(100 * time.Millisecond) {
		if slices.ContainsFunc(nodes, func(n *node) bool { return !n.up() || !n.status().Ready || n.status().Certified < n.status().Commit }) {
			since = w.now
		}
		if w.now > end {
			require.FailNow(w.t, "the pool does not certify", w.describe())
		}
	}
	w.requireProgress(10*time.Second, nodes)
}

func TestTwins(t *testing.T) {
	t.Parallel()
	eachSeed(t, 3, func(t *testing.T, seed uint64) { // Each takes several times as long as a schedule.
		w := newWorld(t, seed, shape{parties: 5, nodes: 1 + int(seed%2), roundTrip: 30 * time.Millisecond})
		w.begin()
		liar := w.anyNode().party
		if w.percent(60) {
			liar = w.leader().party
		}
		x := newTwins(w, liar, []int{2, 2, 3, 4}[w.rand.IntN(4)])
		if w.percent(50) { // so that the copies stand for the same term
			for _, n := range x.copies[0] {
				n.crash(false)
			}
		}
		x.play()
		x.requireOneHistory(w.rand.IntN(2 * len(x.copies)))
	})
}

func TestTwinsWithMirrorsForkThePool(t *testing.T) {
	w := newPool(t, 1, fifteen)
	w.run(2 * time.Second)
	x := newTwins(w, w.leader().party, 2)
	x.deal(func(party string) int {
		return slices.IndexFunc(x.honest, func(n *node) bool { return n.party == party }) * 2 / len(x.honest)
	}, true)
	w.startAll()
	w.requireProgress(10*time.Second, x.honest)
	x.requireOneHistory(0)
	require.True(t, slices.ContainsFunc(w.judge.alarms, func(a raised) bool { return a.Kind == core.AlarmUndone }))
}
