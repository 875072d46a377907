package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

func newPoolOfOne(t *testing.T, nodes int) *world {
	t.Helper()
	w := newPool(t, 1, shape{parties: 1, nodes: nodes, roundTrip: time.Millisecond})
	w.run(time.Second)
	return w
}

func TestASmallPoolLosesNothingWithAnyOneDisk(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for _, s := range []shape{{parties: 1, nodes: 3}, {parties: 1, nodes: 2}, {parties: 2, nodes: 3}, {parties: 2, nodes: 1, trusted: true}} {
		for i := range s.parties * s.nodes {
			t.Run(fmt.Sprintf("%d of %+v", i, s), func(t *testing.T) {
				s := s
				s.roundTrip = time.Millisecond
				w := newPool(t, uint64(i), s)
				for _, writer := range w.all {
					f := writer.write()
					require.True(t, w.runUntil(time.Second, func() bool { return f.took > 0 }))
					for _, n := range w.all { // at the moment of the answer
						n.crash(true)
					}
					w.all[i].wipe()
					for _, n := range w.all {
						n.start()
					}
					w.requireWhole()
				}
			})
		}
	}
}

func TestTheOnlySeatWaitsForOneMirrorAndSaysSo(t *testing.T) {
	w := newPoolOfOne(t, 3)
	seat := w.all[0]
	w.all[1].crash(true)
	w.requireProgress(time.Second, w.all)
	w.all[2].crash(true)
	w.run(10 * time.Millisecond)
	answers := w.judge.answers
	seat.crash(false) // it must remember that it has mirrors
	seat.start()
	w.run(4 * time.Second)
	require.Equal(t, answers, w.judge.answers)
	require.Contains(t, seat.status().Waiting, "a second copy")
	w.all[1].start()
	w.requireProgress(2*time.Second, w.all)
}

func TestTheOnlySeatDoesNotWaitForAFirstMirrorThatNeverStarts(t *testing.T) {
	w := newPoolOfOne(t, 1)
	w.add(w.all[0], "a", "late")
	w.run(20 * time.Millisecond)
	w.byName["late"].saved = w.newest // so that no one starts it
	w.run(3 * time.Second)
	w.requireProgress(time.Second, w.all)
}

// An empty disk knows only the first seats, in which its node is a majority alone.
func TestAWipedFounderDoesNotStartAGrownPoolAfresh(t *testing.T) {
	w := newPoolOfOne(t, 1)
	founder := w.all[0]
	w.admit(founder, "b")
	w.requireWhole()
	founder.wipe()
	founder.start()
	founder.read()
	w.requireWhole()
}

// The entries that no other node took include a change of seats.
func TestAnOldDiskOfTheOnlySeatDoesNotBringBackWhatWasNeverCopied(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"this release", "an earlier release"} {
		t.Run(release, func(t *testing.T) {
			w := newPoolOfOne(t, 2)
			seat, mirror := w.all[0], w.all[1]
			w.onClaim(seat, func() { w.cutOff(seat, w.all[1:]...) })
			w.admit(seat, "b")
			w.run(3 * time.Second)
			require.Greater(t, seat.status().Commit, mirror.status().Commit)
			old := seat.copyDisk(true)
			if release == "an earlier release" {
				storeCommit(t, old, seat.status().Commit)
			}
			seat.wipe()
			clear(w.cut)
			seat.start()
			w.requireWhole()

			seat.crash(true)
			seat.fs = old
			seat.start()
			w.requireWhole()
		})
	}
}

// storeCommit leaves a disk's state as earlier releases did, which stored the seat's own commit index.
func storeCommit(t *testing.T, fs vfs.FS, commit uint64) {
	store, err := disk.Options{SegmentBytes: 16 << 10}.Open(fs, "/log")
	require.NoError(t, err)
	var state wire.State
	require.NoError(t, state.UnmarshalVT(store.State()))
	state.Version, state.Commit = 1, commit
	require.NoError(t, errors.Join(store.Append(ledger.Encode(&state), nil, true), store.Close()))
}

// The newcomer has the only copy of the last entries, and cannot lead unless it knows that its claim is committed.
func TestTheOnlySeatLosesItsDiskAsASecondJoinsAndThePowerFails(t *testing.T) {
	t.Parallel()
	for name, trusted := range map[string]bool{"a book": true, "a pool": false} {
		t.Run(name, func(t *testing.T) {
			w := newPool(t, 1, shape{parties: 1, nodes: 1, roundTrip: 30 * time.Millisecond, trusted: trusted})
			seat := w.all[0]
			w.admit(seat, "b")
			newcomer := w.byName["b0"]
			require.True(t, w.runUntil(5*time.Second, func() bool { return newcomer.up() && len(newcomer.seats().Outgoing) > 0 }))
			w.groups()
			w.run(time.Second)
			require.NotEmpty(t, newcomer.seats().Outgoing)
			w.cutPower()
			seat.wipe()
			clear(w.cut)
			w.startAll()
			w.requireWhole()
		})
	}
}

// It commits the move again by itself, and cannot apply it without a copy. So the library drops its campaign half way.
func TestTheOnlySeatStandsAgainAfterItRestartsAsASecondJoins(t *testing.T) {
	w := newPool(t, 1, shape{parties: 1, nodes: 1, roundTrip: 30 * time.Millisecond})
	seat := w.all[0]
	w.admit(seat, "b")
	require.True(t, w.runUntil(5*time.Second, func() bool { return seat.status().Moving }))
	w.groups()
	stored := seat.stored
	seat.write() // so that the newcomer's log will be too short to win
	require.True(t, w.runUntil(time.Second, func() bool { return seat.stored > stored }))
	seat.crash(false)
	seat.start()
	w.run(time.Second)
	clear(w.cut)
	w.requireWhole()
}
