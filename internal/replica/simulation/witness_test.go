package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A provider's empty node cannot tell that the provider has never had a seat.
func TestAWipedSeatDoesNotTakeTheFoundersWordBesideAnEmptyMirror(t *testing.T) {
	w := newPoolOfOne(t, 2)
	for _, id := range []string{"b", "c"} {
		w.admit(w.leader(), id)
		w.run(5 * time.Second)
		w.requireWhole()
	}
	seats := w.leader().host.Ledger.View().Seats
	victim, empty, lies := w.byName[seats.OfParty("b").Node], w.byName["c1"], 0
	if seats.OfParty("c").Node == empty.name {
		empty = w.byName["c0"]
	}
	for _, n := range w.all {
		if n.party != w.all[0].party {
			n.crash(false)
			continue
		}
		w.cut[[2]*node{n, empty}] = true
		n.serves = func(snapshot []byte) []byte { // as for a state that it made up
			for _, signer := range w.all {
				snapshot = bytes.Replace(snapshot, []byte(signer.name+"\x12\x40"), []byte("z9\x12\x40"), 1)
			}
			lies++
			return snapshot
		}
	}
	for _, n := range []*node{victim, empty} {
		n.wipe()
		n.start()
	}
	w.run(10 * time.Second)
	require.Positive(t, lies)
	require.Zero(t, victim.status().Commit)

	clear(w.cut)
	for _, n := range w.all {
		n.serves = nil
		n.start()
	}
	w.requireWhole()
}
