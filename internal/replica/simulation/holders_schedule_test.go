package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/stalls"
	"github.com/airpact/airpact/internal/replica/core"
)

// strikeBook favours what the witness is for: a node that is away for long, while another forgets what the two of them did.
func (x *nemesis) strikeBook() {
	n := x.target()
	switch x.rand.IntN(13) {
	case 0, 1:
		x.isolate(n)
	case 2, 3:
		x.isolate(n)
		x.damage(x.anyNode())
	case 4:
		x.logf("cut the power, and keep %s down", n.name)
		for _, m := range x.cutPower() {
			if m != n {
				x.after(x.upTo(time.Second), m.start)
			}
		}
		x.after(x.upTo(15*time.Second), n.start)
		x.damage(x.anyNode())
	case 5:
		x.cutFromPool(slices.DeleteFunc(slices.Clone(x.all), func(*node) bool { return x.percent(40) })...)
		x.after(x.upTo(6*time.Second), func() { x.cutFromPool() })
	case 6, 7, 8:
		x.forgetInBook()
	default:
		x.strike()
	}
	if x.percent(50) {
		for _, m := range x.all {
			x.backups[m] = m.copyDisk(true)
		}
	}
}

// forgetInBook lets two seats go on for a moment, perhaps too short for the pool to hear of
// it. Then one of them forgets that moment, and is left alone with the third.
func (x *nemesis) forgetInBook() {
	x.heal()
	start(x.all)
	x.run(x.upTo(4 * time.Second))
	seats := slices.DeleteFunc(x.running(), func(n *node) bool { return !n.status().Voter })
	if len(seats) != 3 {
		return
	}
	x.rand.Shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
	forgets, behind, away := seats[0], seats[1], seats[2]
	x.logf("%s will forget what it does with %s", forgets.name, away.name)
	x.backups[forgets] = forgets.copyDisk(true)
	x.witness.lateBy = x.upTo(time.Duration(x.rand.IntN(2)) * 5 * time.Second)
	for range 1 + x.rand.IntN(2) {
		clear(x.cut)
		x.run(x.upTo(100 * time.Millisecond))
		x.isolate(behind)
		away.write()
		x.run(x.upTo(400 * time.Millisecond))
	}
	x.witness.lateBy = 0
	x.isolate(away)
	x.damage(forgets)
	forgets.start()
	x.run(3 * time.Second)
}

func (x *nemesis) isolate(n *node) {
	x.logf("cut off %s", n.name)
	x.partition(func(from, to *node) bool { return (from == n) != (to == n) })
}

func TestSchedulesOfABook(t *testing.T) {
	t.Parallel()
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		t.Parallel()
		runBookSchedule(t, seed, bookOfThree, false)
	})
}

func TestSchedulesOfABookWhoseCommandsCanWait(t *testing.T) {
	t.Parallel()
	eachSeed(t, 12, func(t *testing.T, seed uint64) {
		t.Parallel()
		s := bookOfThree
		s.patience = 20 * time.Millisecond
		runBookSchedule(t, seed, s, false)
	})
}

func TestSchedulesOfABookWithANodeThatKeepsStalling(t *testing.T) {
	t.Parallel()
	eachSeed(t, 12, func(t *testing.T, seed uint64) {
		t.Parallel()
		runBookSchedule(t, seed, bookOfThree, true)
	})
}

func runBookSchedule(t *testing.T, seed uint64, s shape, stalling bool) {
	s.nodes += int(seed % 3 / 2)
	x := &nemesis{world: newWorld(t, seed, s), backups: map[*node]*vfs.MemFS{}, damaged: map[string]bool{}}
	x.verbose = effort.Replaying()
	x.startAll()
	x.startLoad(60 * time.Millisecond)
	endStalls := func() {}
	if stalling {
		x.meterStalls()
		x.run(stalls.HalfLife)
		endStalls = x.stall(100*time.Millisecond+x.upTo(400*time.Millisecond), x.target())
	}
	for end := x.now + 40*time.Second; x.now < end; x.strikeBook() {
		x.run(x.upTo([]time.Duration{200 * time.Millisecond, 2 * time.Second, 6 * time.Second}[x.rand.IntN(3)]))
	}
	endStalls()
	x.heal()
	x.cutFromPool()
	start(x.all)
	x.requireWhole()

	// Any two seats must now recover alone.
	x.run(15 * time.Second)
	seats := append(x.followers(), x.leader())
	x.requireHolders(seats...)
	x.cutPower()
	gone := x.rand.IntN(len(seats))
	start(slices.Delete(seats, gone, gone+1))
	x.requireProgress(5*time.Second, x.all)
}

// Nodes join, stop and retire, while slow machines and disks draw out each step of a move.
func TestSchedulesOfABookWhoseSeatsMove(t *testing.T) {
	t.Parallel()
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		t.Parallel()
		s := bookOfThree
		s.nodes += int(seed % 2)
		x := &nemesis{world: newWorld(t, seed, s), backups: map[*node]*vfs.MemFS{}, damaged: map[string]bool{}}
		x.verbose = effort.Replaying()
		x.startAll()
		x.startLoad(20 * time.Millisecond)
		x.run(time.Second)
		for range 14 {
			x.witness.lateBy = x.upTo(60 * time.Millisecond)
			x.anyNode().taskTakes = x.upTo(3 * time.Millisecond)
			x.anyNode().syncTakes = x.upTo(15 * time.Millisecond)
			if x.percent(50) {
				x.govern()
			} else if n := x.target(); n.up() {
				n.do((*core.Core).Leave)
				n.later(x.upTo(500*time.Millisecond), func() {
					n.crash(x.percent(50))
					x.restartSoon(n)
				})
			}
			if x.run(x.upTo(300 * time.Millisecond)); x.percent(50) {
				x.strike()
			}
			x.run(x.upTo(2 * time.Second))
		}
		x.heal()
		start(x.all)
		x.run(6 * time.Second)
		x.mend()
		x.requireWhole()
	})
}
