package simulation

// These tests garble the end of a log, which must stop no more than the loss of the whole disk does.

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// garbleSpare overwrites the page that every sync of a stopped node's log rewrites.
func (n *node) garbleSpare() {
	n.bad = true
	names, err := n.fs.List("/log")
	require.NoError(n.w.t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "log-") })
	file, err := n.fs.OpenReadWrite("/log/"+slices.Max(names), vfs.WriteCategoryUnspecified)
	require.NoError(n.w.t, err)
	_, err = file.WriteAt(bytes.Repeat([]byte{0xa5}, 4096), 2048) // So small a segment has its spare there.
	require.NoError(n.w.t, errors.Join(err, file.Sync()))
}

func TestGarbledMirrorsDoNotWaitForADeadOneWhileTheSeatsAreWhole(t *testing.T) {
	w := newPatientPool(t, 1, fifteen)
	w.cutPower()
	for _, n := range w.pick("a2 b2") {
		n.garbleSpare()
	}
	start(allBut(w.all, w.byName["c2"]))
	require.NotNil(t, w.byName["a2"].mender)
	w.requireProgress(10*time.Second, w.running())
}

func TestAGarbledSeatDoesNotTakeFormerSeatsForWholeOnes(t *testing.T) {
	w := newPatientPool(t, 1, shape{parties: 3, nodes: 2, roundTrip: time.Millisecond})
	founders, copies := w.pick("a0 b0 c0"), w.copyDisks()
	w.moveEverySeat()
	w.cutPower()
	copies.putBack(founders...)
	seat := w.byName["a1"]
	seat.garbleSpare()
	start(append(founders, seat))
	w.requireNoService(5 * time.Second)
	require.NotNil(t, seat.mender)
}

func TestAGarbledNodeOfABookTakesTheWordOfOneHolder(t *testing.T) {
	t.Parallel()
	for name, holds := range map[string]bool{"a holder": true, "a node that was away": false} {
		t.Run(name, func(t *testing.T) {
			w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond, trusted: true})
			harmed, holder, away := w.all[0], w.all[1], w.all[2]
			away.crash(false)
			w.requireProgress(10*time.Second, w.running())
			harmed.crash(true)
			harmed.garbleSpare()
			if !holds {
				holder.crash(false)
				w.run(time.Second)
				away.start()
			}
			harmed.start()
			require.NotNil(t, harmed.mender)
			require.Equal(t, holds, w.serves(harmed))
			require.Equal(t, holds, harmed.up())
		})
	}
}

// A disk that is put back after a reboot takes itself for whole. The damaged node knows of later commits than that has.
func TestOldDisksDoNotVouchForAGarbledLog(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		shape
		down, old, late string
	}{
		"a book": {shape{parties: 3, nodes: 1, roundTrip: time.Millisecond, trusted: true}, "", "b", "c"},
		"a pool": {five, "d e", "b c", "a1"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newPatientPool(t, 1, c.shape)
			copies, harmed := w.copyDisks(), w.byName["a0"]
			powerOff(w.pick(c.down))
			w.run(3 * time.Second)
			w.cutPower()
			w.run(time.Second)
			copies.putBack(w.pick(c.old)...)
			harmed.garbleSpare()
			start(allBut(w.all, w.pick(c.late)...))
			w.requireNoService(8 * time.Second)
			require.NotNil(t, harmed.mender)
		})
	}
}
