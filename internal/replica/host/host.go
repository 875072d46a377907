// Package host does the disk and machine work that the core asks for. Its calls block and it
// starts no goroutine, so a node and the simulation run the same code.
//
// Open rebuilds the machine from the stored snapshot, and hands the core the entries after it.
// From then on the host writes entries (host.go), applies them and saves snapshots (snapshot.go),
// and sends and installs snapshots for nodes that are far behind (lend.go, transfer.go). It also
// deals with three kinds of trouble: a disk that may have gone back (proof.go), damaged files
// (scrub.go while it runs, mend.go when it cannot open), and an entry that panics (panics.go).
//
// Invariants:
//
//   - The mark names the last synced write before the core hears that it is done.
//   - Open reports a member id, and so a right to vote, only if the mark proves the disk.
//   - A snapshot replaces the machine's state only if it matches its certificate's hashes.
//   - A repair drops entries that may have been committed only if other nodes are shown to
//     hold them, or on an administrator's word.
package host

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// Config describes a host.
type Config struct {
	FS      vfs.FS
	Dir     string
	Disk    disk.Options
	Mark    Mark
	Notary  ledger.Notary
	Machine ledger.Machine
	Roster  func() *ledger.Roster
	Rand    *rand.Rand // used only by Open
	// SnapshotBytes is the least amount of log between snapshots.
	SnapshotBytes int
	// Resume is what the run before this one asked for, or nil.
	Resume *core.Resume
}

// Host is an open disk and the ledger rebuilt from it. Write belongs to one
// goroutine; Apply, Cosigned and Install to another; the rest to any.
type Host struct {
	Config
	Ledger    *ledger.Ledger
	store     *disk.Store
	lastWrite writeID
	// syncedMark is the mark as of the last synced write.
	syncedMark []byte
	// endAtStart is the hash that the mark had at the start, and keepsEnd says that it still has it.
	endAtStart []byte
	keepsEnd   bool
	saver      saver
	panics     panics

	downloads downloads
	loans     loans
}

func newHost(cfg Config, store *disk.Store) *Host {
	return &Host{Config: cfg, store: store, downloads: downloads{}, loans: loans{byParty: map[string]*loan{}}}
}

// Open rebuilds the machine from the disk. If the disk is damaged, the error
// wraps disk.ErrCorrupt, and the caller may repair it with a Mender and open again.
func Open(cfg Config) (*Host, core.Boot, error) {
	store, err := cfg.Disk.Open(cfg.FS, cfg.Dir)
	if err != nil {
		return nil, core.Boot{}, err
	}
	h := newHost(cfg, store)
	h.saver.stretch = 1 + cfg.Rand.Float64()/2
	boot, err := h.boot()
	if err != nil {
		return nil, core.Boot{}, errors.Join(err, store.Close())
	}
	return h, boot, nil
}

func (h *Host) boot() (boot core.Boot, err error) {
	if h.Resume != nil && h.Resume.FallBack {
		if err := h.store.FallBack(); err != nil {
			return boot, err
		}
	}
	boot.State, boot.Lacking, err = h.proveState()
	boot.Damaged = h.store.Damaged()
	if err != nil {
		return boot, err
	}
	if err := h.panics.load(h.FS, h.Dir, boot.State.Commit); err != nil {
		return boot, err
	}
	h.Ledger = ledger.New(h.Notary, h.Machine, h.Roster)
	cert, err := RestoreStored(h.store, h.Ledger)
	if err != nil {
		return boot, err
	}
	h.saver.needed.Store(cert != nil && len(cert.Signatures) == 0) // An unsigned one (seed.go) proves nothing to a peer or an auditor.
	boot.View = h.Ledger.View()
	h.saver.rosterVersion = boot.View.Roster.Version
	at := boot.View.Applied
	h.panics.applied.Store(at.Index)
	// A crash while installing a snapshot can leave the older log beside it. If a rival sent
	// the snapshot, this seat may have acknowledged entries that it replaces, and the core had
	// not yet recorded that. So the disk counts as unproved.
	stored, _ := h.store.Read(at.Index, 0)
	if (len(stored) == 0 || stored[0].Chain != at.Chain) && boot.State.Commit < at.Index && !h.Notary.Trusted {
		boot.State.Member = 0
	}
	if len(stored) > 0 && stored[0].Chain != at.Chain {
		return boot, h.store.Restart(at.Index)
	}
	boot.HasFallback = h.store.HasFallback()
	err = Replay(h.store, at, func(e *ledger.Entry) error {
		boot.Entries = append(boot.Entries, e)
		return nil
	})
	return boot, err
}

// Replay visits the stored entries after a point, checking the chain of hashes.
func Replay(store *disk.Store, after ledger.Point, visit func(*ledger.Entry) error) error {
	for _, last := store.Bounds(); after.Index < last; {
		stored, err := store.Read(after.Index+1, 4<<20)
		if err != nil {
			return fmt.Errorf("read entry %d: %w", after.Index+1, err)
		}
		for _, s := range stored {
			e := ledger.NewEntry(after, s.Term, s.Kind, s.Data)
			if e.Chain != s.Chain {
				return fmt.Errorf("entry %d does not follow the one before: %w", s.Index, disk.ErrCorrupt)
			}
			if err := visit(e); err != nil {
				return err
			}
			after = e.Point
		}
	}
	return nil
}

// Write carries out writes in order, with at most one sync for each run of them
// that one record can hold.
//
// After a failure nobody knows what the disk holds, since a repeated sync can succeed
// with the data gone. So the mark goes, and the node recovers as after a loss of power.
func (h *Host) Write(writes []core.Write) error {
	h.store.SetOnly(h.Ledger.HasOneNode())
	err := h.write(writes)
	if err != nil {
		h.syncedMark = nil
		h.Mark.Store(nil)
	}
	return err
}

func (h *Host) write(writes []core.Write) error {
	count := 0
	for _, w := range writes {
		count += len(w.Entries)
	}
	entries, sync := make([]disk.Entry, 0, count), false
	for i, w := range writes {
		if w.Lacking {
			if err := h.store.SetLagged(true); err != nil {
				return err
			}
		}
		if w.Restart {
			if err := h.store.Restart(w.RestartAfter); err != nil {
				return err
			}
		}
		if len(entries) > 0 && len(w.Entries) > 0 { // drop those that w replaces
			entries = entries[:max(0, int(w.Entries[0].Index)-int(entries[0].Index))]
		}
		for _, e := range w.Entries {
			entries = append(entries, disk.Entry{Index: e.Index, Term: e.Term, Kind: e.Kind, Chain: e.Chain, Data: e.Data})
		}
		sync = sync || w.Sync
		if i+1 == len(writes) || writes[i+1].Restart || len(entries) >= maxRecordEntries {
			if err := h.append(w.State, entries, sync); err != nil {
				return err
			}
			entries, sync = entries[:0], false
		}
	}
	return nil
}

const maxRecordEntries = 4096

// Read returns stored entries for a follower, or none if they are gone, damaged
// or too many, in which case the follower takes a snapshot instead.
func (h *Host) Read(r core.Read) []*ledger.Entry {
	chooses := r.Choose || h.store.HasFallback() // The log that a fallback keeps is far more than any peer should replay.
	if chooses && h.store.Outweighs(r.From, max(int64(h.SnapshotBytes)/2, 2*h.saver.lastBytes.Load())) {
		return nil
	}
	stored, err := h.store.Read(r.From, r.MaxBytes)
	h.saver.noteDamage(err)
	entries := make([]*ledger.Entry, len(stored))
	for i, s := range stored {
		entries[i] = &ledger.Entry{Point: ledger.Point{Term: s.Term, Index: s.Index, Chain: s.Chain}, Kind: s.Kind, Data: s.Data}
	}
	return entries
}

// Close releases the disk, once nothing else is running.
func (h *Host) Close() error {
	h.saver.drop()
	h.loans.age(loanCheckpoints)
	return h.store.Close()
}

// poolVersion marks what the host stores, so that a program which lacks the version leaves it alone.
func (h *Host) poolVersion() uint32 { return uint32(ledger.GateOf(h.Machine).PoolVersion()) }

func decodeState(data []byte) (*wire.State, error) {
	state := &wire.State{}
	if err := state.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("decode the stored state: %w: %w", disk.ErrCorrupt, err)
	}
	if versions.Pool(state.Version) > versions.Newest {
		return nil, disk.ErrNewerFormat
	}
	if state.Version < 2 {
		state.Certified = state.Commit // Releases before v0.4.0 had one tier.
	}
	return state, nil
}
