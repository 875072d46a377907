package host

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// noPeers are those of a log with one node.
type noPeers struct{ Peers }

func (noPeers) Holders() []string { return nil }

func (noPeers) Ask(Question) map[string]*Report { return map[string]*Report{} }

// idleMachine is never given an entry.
type idleMachine struct{ ledger.Machine }

func (idleMachine) Reset() {}

func TestANoteThatWasActedOnSurvivesALossOfPower(t *testing.T) {
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	roster := &ledger.Roster{Parties: []ledger.Party{{ID: "a", Nodes: []ledger.Node{{Name: "a0"}}}}}
	start := func(fs vfs.FS) *Host {
		h := &Host{Config: Config{Notary: ledger.Notary{Node: "a0"}}}
		h.Ledger = ledger.New(h.Notary, idleMachine{}, func() *ledger.Roster { return roster })
		require.NoError(t, h.panics.load(fs, "/log", 0))
		return h
	}
	requireAfterPowerCuts := func(e *ledger.Entry, want fate) {
		t.Helper()
		for percent := range 100 {
			require.Equal(t, want, start(fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})).panics.noted(e.Point))
		}
	}
	poison, next := &ledger.Entry{Point: ledger.Point{Index: 7}}, &ledger.Entry{Point: ledger.Point{Index: 8}}
	start(fs).panics.watch(poison, panickedOnce, new(bool))
	h := start(fs) // It tells its peers that it has never applied the entry.
	requireAfterPowerCuts(poison, panicking)

	settled, err := h.Settle(poison, noPeers{}, false)
	require.NoError(t, err)
	require.True(t, settled)
	requireAfterPowerCuts(poison, voided)

	h.panics.watch(next, unreached, new(bool))
	requireAfterPowerCuts(poison, voided)
}
