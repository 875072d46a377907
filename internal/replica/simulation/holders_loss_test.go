package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestABookThatLosesBothHoldersWaitsForAnAdministrator(t *testing.T) {
	t.Parallel()
	for _, disks := range [][2]string{{"empty", "empty"}, {"empty", "old"}, {"old", "empty"}, {"old", "old"}} {
		for _, reboots := range []bool{false, true} {
			t.Run(fmt.Sprint(disks, ", and the third node reboots: ", reboots), func(t *testing.T) {
				w, a, b, c := newBook(t)
				disk := func(n *node, kind string) *vfs.MemFS {
					return map[string]*vfs.MemFS{"old": n.copyDisk(true), "empty": vfs.NewCrashableMem()}[kind]
				}
				diskA, diskB := disk(a, disks[0]), disk(b, disks[1])
				w.run(time.Second)
				c.crash(reboots)
				w.requireHolders(a, b)
				w.requireAnswer(a)
				a.crash(true)
				b.crash(true)
				w.run(time.Second)
				w.judge.mayFork, w.judge.beyondBudget = true, true
				c.start()
				a.rebootOn(diskA)
				b.rebootOn(diskB)
				require.False(t, w.serves(c))
				require.Contains(t, a.status().Waiting, "--accept-loss")

				start(w.cutPower())
				require.False(t, w.serves(c), "a restart is nobody's word")
				require.Zero(t, w.witness.losses)

				a.crash(false)
				a.acceptLoss = true
				a.start()
				require.True(t, w.serves(c), w.describe())
				require.Positive(t, w.witness.losses)
				w.requireHolders(w.all...)
			})
		}
	}
}

func TestABookThatLosesTwoDisksResumesFromAWholeHolder(t *testing.T) {
	w, a, b, c := newBook(t)
	w.requireAnswer(a)
	w.cutPower()
	w.run(time.Second)
	a.wipe()
	b.wipe()
	a.acceptLoss = true // It may be meant for the index.
	w.startAll()
	require.True(t, w.serves(c), w.describe())
	w.requireWhole()
	require.Zero(t, w.witness.losses)
}

func TestABookWithNoHoldersThatLosesTwoDisksWaitsForAnAdministrator(t *testing.T) {
	w, a, b, c := newBook(t)
	c.crash(true)
	w.requireAnswer(a)
	w.cutPower()
	w.run(time.Second)
	w.witness.holding = nil // A successor starts with none.
	w.judge.mayFork, w.judge.beyondBudget = true, true
	a.wipe()
	b.wipe()
	w.startAll()
	require.False(t, w.serves(c))
	require.Contains(t, a.status().Waiting, "--accept-loss")

	a.crash(false)
	a.acceptLoss = true
	a.start()
	require.True(t, w.serves(c), w.describe())
	require.Positive(t, w.witness.losses)
}

// Both holders start on empty disks, and one then gets its latest disk again, or an older copy.
func TestAHoldersLatestDiskEndsTheWait(t *testing.T) {
	for name, c := range map[string]struct{ rebootsBefore, rebootsAfter, older bool }{
		"its volume was not mounted at a boot": {rebootsBefore: true},
		"with no reboot":                       {},
		"after a reboot":                       {rebootsBefore: true, rebootsAfter: true},
		"the mark shows an older copy":         {older: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, a, b, third := newBook(t)
			third.crash(false)
			w.requireHolders(a, b)
			w.requireAnswer(a)
			putBack := a.copyDisk(true)
			w.requireAnswer(a)
			a.crash(c.rebootsBefore)
			b.crash(c.rebootsBefore)
			third.crash(c.rebootsBefore)
			w.run(time.Second)
			if !c.older {
				putBack = a.copyDisk(true)
			}
			w.judge.beyondBudget = true
			a.wipe()
			b.wipe()
			for range 2 {
				a.crash(false)
				w.startAll()
				require.False(t, w.serves(third))
				require.Contains(t, a.status().Waiting, "--accept-loss")
			}

			a.crash(c.rebootsAfter)
			a.fs = putBack
			a.start()
			require.Equal(t, !c.older, w.serves(third), w.describe())
			require.Zero(t, w.witness.losses)
		})
	}
}
