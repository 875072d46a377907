package simulation

// This file gives a node that repairs its disk a lying peer, and a branch that loses.

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/replica/ledger"
)

// ruin overwrites the stopped node's files of which lost is true.
func (n *node) ruin(lost func(name string) bool) {
	n.bad = true
	names, err := n.fs.List("/log")
	require.NoError(n.w.t, err)
	for _, name := range names {
		if lost(name) {
			file, err := n.fs.Create("/log/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(n.w.t, err)
			_, err = file.Write(bytes.Repeat([]byte{0xa5}, 100))
			require.NoError(n.w.t, err)
		}
	}
}

func isSnapshot(name string) bool { return name == "snapshot" }

// newRepair stops an honest follower, and lets it reach only the liar.
func newRepair(t *testing.T) (p *plot, victim *node, head disk.Head) {
	t.Helper()
	p = newPlot(t, 1, false)
	p.compacting()
	victim = p.honest[slices.IndexFunc(p.honest, func(n *node) bool { return n != p.leader() })]
	victim.crash(false)
	remains, _ := victim.remains(true)
	for _, n := range p.honest {
		p.cut[[2]*node{n, victim}] = true
	}
	return p, victim, *remains.Head
}

func TestALiarCannotSpoilARepair(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for name, lie := range map[string]func(p *plot){
		"altered entries": func(p *plot) {
			p.liar.serves = func([]byte) []byte { return nil }
			p.liar.reports = func(r *host.Report) {
				for i := range r.Entries {
					r.Entries[i].Data = unproposed
				}
			}
		},
		"a doctored snapshot": func(p *plot) { p.liar.serves = func(s []byte) []byte { s[len(s)-20] ^= 1; return s } },
		"an endless snapshot": func(p *plot) { p.liar.drips = true },
		"false assurances": func(p *plot) {
			p.liar.serves = func([]byte) []byte { return nil }
			p.liar.reports = func(r *host.Report) { r.Whole, r.Fresh, r.Snapshot.Index = true, true, 1<<40 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			p, victim, _ := newRepair(t)
			lie(p)
			victim.ruin(isSnapshot)
			victim.start()
			p.run(3 * time.Second)
			require.NotNil(t, victim.mender, "it took the liar's word: %v", victim.repairs)
			clear(p.cut)
			require.True(t, p.runUntil(2*time.Second, victim.up))
			require.Contains(t, victim.repairs[0], "nothing was lost")
			p.liar.drips, p.liar.serves = false, nil
			p.requireSeated(10 * time.Second)
		})
	}
}

// A later snapshot of the same term may be of another branch, and nothing shows whether it is.
func TestASeatMendedByASnapshotPastItsLogTakesANewID(t *testing.T) {
	p, victim, head := newRepair(t)
	old := p.leader().host.Ledger.View().Seats.OfNode(victim.name).Member
	p.compacting()
	require.Greater(t, p.liar.host.Report(host.Question{}).Snapshot.Index, head.Index)
	victim.ruin(isSnapshot)
	victim.start()
	require.True(t, p.runUntil(2*time.Second, victim.up))
	require.False(t, victim.status().Voter)
	clear(p.cut)
	p.requireSeated(10 * time.Second)
	require.Greater(t, memberOf(victim), old)
}

// A liar keeps a snapshot that a bare majority signed on a branch that lost, and serves it
// to a damaged seat whose log has the entries that were certified in its place.
func TestARepairDoesNotTradeCertifiedEntriesForALostBranch(t *testing.T) {
	effort.NeedsFull(t)
	w := newWorld(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	w.begin()
	w.compacting()
	x := newTwins(w, "e", 2)
	x.deal(func(party string) int { return int(party[0] % 2) }, true)
	w.startAll()
	w.run(3 * time.Second)
	victim, loser, liar := w.byName["a0"], w.byName["b0"], x.copies[0][0]
	if victim.status().Term < loser.status().Term {
		victim, loser = loser, victim
	}
	for range 1500 { // The branch that will lose grows the longer.
		loser.write()
		w.run(5 * time.Millisecond)
	}
	var kept bytes.Buffer
	require.NoError(t, loser.host.SendSnapshot(&kept, "", host.Question{}))
	lost, won := loser.host.Report(host.Question{}).Snapshot, victim.status().Commit
	x.deal(func(string) int { return 0 }, false)
	require.True(t, w.runUntil(20*time.Second, func() bool { return victim.status().Certified > won }))
	require.Less(t, lost.Term, victim.status().Term)
	require.Greater(t, lost.Index, victim.status().Commit)
	victim.crash(false)

	victim.ruin(isSnapshot)
	for _, n := range x.honest {
		w.cut[[2]*node{n, victim}] = true
	}
	liar.reports = func(r *host.Report) { r.Entries, r.Snapshot = nil, ledger.Point{Term: 1 << 60, Index: 1 << 40} }
	liar.serves = func([]byte) []byte { return kept.Bytes() }
	victim.start()
	w.run(2 * time.Second)
	require.NotNil(t, victim.mender, "it took the lost branch: %v", victim.repairs)

	x.deal(func(string) int { return 0 }, false)
	require.True(t, w.runUntil(2*time.Second, victim.up))
	liar.serves, liar.reports = nil, nil
	x.requireOneHistory(0)
}

// Peers that pass a barrier on a branch that later loses still vouch truly for all that is
// certified, so a seat may drop the end of its log on their word.
func TestASeatMayDropItsEndOnTheWordOfEitherSideOfAFork(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for side := range 2 {
		t.Run(string(rune('0'+side)), func(t *testing.T) {
			w := newWorld(t, 1, shape{parties: 5, nodes: 2, roundTrip: 30 * time.Millisecond})
			w.begin()
			w.run(3 * time.Second)
			seats := w.leader().host.Ledger.View().Seats
			victim := w.byName[seats.OfParty(string(rune('b'-side))).Node]
			victim.crash(false)
			w.run(4 * time.Second) // Its sibling takes the seat.
			x := newTwins(w, "e", 2)
			x.deal(func(party string) int { return int(party[0] % 2) }, true)
			victim.ruin(func(name string) bool { return strings.HasPrefix(name, "log-") })
			w.startAll()
			require.True(t, w.runUntil(10*time.Second, victim.up))
			require.Contains(t, victim.repairs[0], "was dropped")
			w.run(5 * time.Second)
			x.requireOneHistory(2)
		})
	}
}
