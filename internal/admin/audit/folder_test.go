package audit

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"io"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
)

const firstMicros = 1_800_000_000_000_000

var providers = []string{"a", "b", "c"}

// keys derives every key of a pool from one word.
type keys string

func (k keys) of(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(string(k) + name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func (k keys) public(name string) ed25519.PublicKey { return k.of(name).Public().(ed25519.PublicKey) }

func (k keys) notary(provider string) ledger.Notary {
	return ledger.Notary{Group: node.IndexGroup("test"), Node: provider + "-1", Key: k.of(provider + "-1")}
}

func (k keys) charter(t *testing.T) *charter.Charter {
	var members []charter.Provider
	for _, id := range providers {
		members = append(members, charter.Provider{
			ID: id, Key: k.public(id), Nodes: []charter.Node{{Name: id + "-1", PeerAddr: "127.0.0.1:1", Key: k.public(id + "-1")}},
		})
	}
	c, err := charter.New("test", 30*time.Millisecond, members)
	require.NoError(t, err)
	return c
}

func (k keys) sign(statement *wire.Certificate, signers ...string) *wire.Certificate {
	cert := &wire.Certificate{Point: statement.Point, MachineHash: statement.MachineHash, LedgerHash: statement.LedgerHash}
	for _, id := range signers {
		cert.Signatures = append(cert.Signatures, k.notary(id).Sign(k.notary(id).Checkpoint(cert)))
	}
	return cert
}

// history is a log as an honest pool would write it, which a test may doctor before it is saved.
type history struct {
	t       *testing.T
	keys    keys
	first   *charter.Charter
	machine *registry.Machine
	ledger  *ledger.Ledger

	entries   []*ledger.Entry // entry i is entries[i-1]
	certified *wire.Certificate
	head      *wire.Snapshot
	body      bytes.Buffer
}

func newHistory(t *testing.T, k keys) *history {
	h := &history{t: t, keys: k, first: k.charter(t)}
	var err error
	h.machine, err = node.NewIndexMachine(h.first, "")
	require.NoError(t, err)
	h.ledger = ledger.New(k.notary("a"), h.machine, node.RosterOf(h.machine.Index(), nil))
	for _, id := range providers {
		h.propose(id, &index.Clock{Now: firstMicros})
	}
	return h
}

func (h *history) last() uint64 { return uint64(len(h.entries)) }

func (h *history) add(payload *wire.Payload) ledger.Outcome {
	e := ledger.NewEntry(h.ledger.View().Applied, 1, ledger.KindPayload, ledger.Encode(payload))
	h.entries = append(h.entries, e)
	return h.ledger.Apply(e)
}

func (h *history) propose(provider string, command index.Command) uint64 {
	notary := h.keys.notary(provider)
	batch := &wire.Batch{Node: notary.Node, Seq: h.last() + 1, Commands: [][]byte{index.Encode(command)}}
	batch.Signature = notary.Sign(notary.Batch(batch)).Signature
	h.add(&wire.Payload{Batch: batch})
	return h.last()
}

// pad is a plan that meets only those of the same number.
func pad(t *testing.T, number int) *geo.Plan {
	plan, err := geo.NewPlan([]geo.Volume{{
		Center: geo.LngLat{Lng: 0.01 * float64(number)}, RadiusM: 50, CeilingM: 100, Start: firstMicros + 60e6, End: firstMicros + 120e6,
	}})
	require.NoError(t, err)
	return plan
}

func (h *history) file(provider string, number int) uint64 {
	id := sha256.Sum256([]byte{provider[0], byte(number)})
	return h.propose(provider, &index.Commit{ID: index.NewID(id[:]), Basis: h.machine.Index().Seq(), Plan: pad(h.t, number)})
}

func (h *history) checkpoint() uint64 {
	own := h.add(&wire.Payload{Checkpoint: &wire.Checkpoint{Previous: h.certified}}).Checkpoint
	h.certified = h.keys.sign(own, "b", "c")
	return h.last()
}

func (h *history) snapshot() uint64 {
	h.checkpoint()
	h.head = &wire.Snapshot{Version: wire.Version, Certificate: h.certified, Ledger: h.ledger.State()}
	write, release := h.machine.Snapshot()
	defer release()
	h.body.Reset()
	require.NoError(h.t, write(&h.body))
	return h.last()
}

// rewrite changes one entry and mends the chain after it, as a careful forger would.
func (h *history) rewrite(at uint64, edit func(*wire.Payload)) {
	var payload wire.Payload
	require.NoError(h.t, payload.UnmarshalVT(h.entries[at-1].Data))
	edit(&payload)
	h.entries[at-1].Data = ledger.Encode(&payload)
	var previous ledger.Point
	for i, e := range h.entries {
		h.entries[i] = ledger.NewEntry(previous, e.Term, e.Kind, e.Data)
		previous = h.entries[i].Point
	}
}

// save writes a node's folder, with good checksums whatever it holds.
func (h *history) save() (dir string) {
	dir = h.t.TempDir()
	require.NoError(h.t, node.Charters{First: h.first, Present: h.machine.Index().Charter()}.Write(dir))
	store, err := disk.Options{}.Open(vfs.Default, filepath.Join(dir, node.IndexDir))
	require.NoError(h.t, err)
	for part := range slices.Chunk(h.entries, 4) {
		var entries []disk.Entry
		for _, e := range part {
			entries = append(entries, disk.Entry{Index: e.Index, Term: e.Term, Kind: e.Kind, Chain: e.Chain, Data: e.Data})
		}
		require.NoError(h.t, store.Append(nil, entries, true))
	}
	if h.head != nil {
		require.NoError(h.t, store.SaveSnapshot(h.head.Certificate.Point.Index, ledger.Encode(h.head), func(w io.Writer) error {
			_, err := w.Write(h.body.Bytes())
			return err
		}))
	}
	require.NoError(h.t, store.Close())
	return dir
}

func (h *history) audit() *Report {
	report, err := Run(h.save(), nil, nil)
	require.NoError(h.t, err)
	return report
}
