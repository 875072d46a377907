package host

// This file keeps an entry on which the machine panics from stopping a log for ever.
//
// A panic may leave the machine half changed and its locks held, so the process
// always ends. But first it notes the entry. The next start applies that entry
// alone and in its turn, so that a panic of bad timing or bad memory passes. After
// a second panic the node stops just before the entry, and asks its peers. Once
// every listed node is stopped there too, the entry is void: its commands change nothing,
// at any node. A node that is silent may have applied it and answered for it, and so may one
// that first panicked as it replayed its log. To void it despite those takes an administrator.

import (
	"encoding/json"
	"errors"
	"io"
	iofs "io/fs"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// fate is what became of an entry at one node.
type fate uint8

const (
	unreached fate = iota
	panickedOnce
	panicking // it panicked again when it was applied alone
	voided
	applied
	closed   // the node's log is being repaired
	relapsed // it is panicking, but may have been applied before a restart
)

const (
	// panicsSuffix names the notes' file. It lies beside the log's folder, which a rebuild empties.
	panicsSuffix = ".panics"
	// unsyncedSuffix names the notes as a panicking process left them. It must end at once, so it syncs nothing, and
	// must not replace the synced file: a loss of power could then take earlier notes. The next start syncs them.
	unsyncedSuffix = ".new"
)

type note struct {
	Entry ledger.Point
	Fate  fate
	// Replayed says that the first panic was in a replay.
	Replayed bool `json:",omitempty"`
}

type panics struct {
	fs      vfs.FS
	path    string
	applied atomic.Uint64 // the index that the machine has reached
	// replayed is the last entry that an earlier start may have applied.
	replayed uint64
	noting   sync.Mutex
	notes    atomic.Pointer[map[ledger.Point]note] // The map never changes once stored.
}

func (p *panics) load(fs vfs.FS, dir string, committed uint64) error {
	p.fs, p.path, p.replayed = fs, fs.PathJoin(dir)+panicsSuffix, committed
	stored, err := p.read(p.path + unsyncedSuffix)
	if err == nil && stored != nil {
		err = p.keep(stored) // before any peer is told of them
	} else if err == nil {
		stored, err = p.read(p.path)
	}
	notes := map[ledger.Point]note{}
	for _, n := range stored {
		notes[n.Entry] = n
		if n.Fate != voided && !n.Replayed {
			p.replayed = min(p.replayed, n.Entry.Index-1)
		}
	}
	p.notes.Store(&notes)
	return err
}

// read returns nil for a file that is missing or torn.
func (p *panics) read(path string) (stored []note, err error) {
	file, err := p.fs.Open(path)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	_ = json.Unmarshal(data, &stored) // A lost note is learnt again, by panicking.
	return stored, err
}

// write makes these the newest notes.
func (p *panics) write(stored []note, finish func(vfs.File) error) error {
	data, _ := json.Marshal(stored) // It holds only numbers.
	file, err := p.fs.Create(p.path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, finish(file), file.Close()); err != nil {
		return err
	}
	return p.fs.Rename(p.path+".tmp", p.path+unsyncedSuffix)
}

func (p *panics) jot(stored []note) error {
	return p.write(stored, func(vfs.File) error { return nil })
}

// keep is jot, and returns once the notes would survive a loss of power.
func (p *panics) keep(stored []note) error {
	if err := p.write(stored, vfs.File.Sync); err != nil {
		return err
	}
	if err := p.fs.Rename(p.path+unsyncedSuffix, p.path); err != nil {
		return err
	}
	dir, err := p.fs.OpenDir(p.fs.PathDir(p.path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (p *panics) noted(e ledger.Point) fate { return (*p.notes.Load())[e].Fate }

func (p *panics) fate(e ledger.Point) fate {
	switch n := (*p.notes.Load())[e]; {
	case n.Fate != voided && p.applied.Load() >= e.Index:
		return applied
	case n.Fate == panicking && n.Replayed:
		return relapsed
	default:
		return n.Fate
	}
}

func (p *panics) note(e ledger.Point, f fate, save func([]note) error) error {
	p.noting.Lock()
	defer p.noting.Unlock()
	notes := maps.Clone(*p.notes.Load())
	notes[e] = note{Entry: e, Fate: f, Replayed: notes[e].Replayed || e.Index <= p.replayed}
	var stored []note
	for _, n := range notes {
		if n.Fate != applied {
			stored = append(stored, n)
		}
	}
	if err := save(stored); err != nil {
		return err
	}
	p.notes.Store(&notes)
	return nil
}

// watch is deferred around the machine's work on an entry. It does not stop the panic.
func (p *panics) watch(e *ledger.Entry, before fate, finished *bool) {
	if !*finished && before != voided {
		_ = p.note(e.Point, min(before+1, panicking), p.jot) // The process is ending, with the panic's own message.
	}
}

// Prepare does an entry's unordered work ahead of Apply. It is optional, and safe on any goroutine.
func (h *Host) Prepare(e *ledger.Entry) {
	if h.panics.noted(e.Point) != unreached {
		return
	}
	finished := false
	defer h.panics.watch(e, unreached, &finished)
	h.Ledger.Prepare(e)
	finished = true
}

// applyWatched applies an entry to the ledger.
func (h *Host) applyWatched(e *ledger.Entry) ledger.Outcome {
	before, finished := h.panics.noted(e.Point), false
	defer h.panics.watch(e, before, &finished)
	if before == voided {
		e.Void = true
	}
	o := h.Ledger.Apply(e)
	finished = true
	if o.Outdated != nil {
		return o
	}
	h.panics.applied.Store(e.Index)
	// A failed write stops the node at its next append, so neither error needs handling here.
	switch before {
	case voided: // No node must be fed this entry again, to replay under a release that applies it.
		_ = h.store.Condemn()
	case panickedOnce, panicking:
		_ = h.panics.note(e.Point, applied, h.panics.keep)
	default:
	}
	return o
}

// Doubts reports whether Settle must come before an entry is applied: it has panicked twice,
// or is void. A void one settles at once, but raises again the alarm that a restart cleared.
func (h *Host) Doubts(e *ledger.Entry) bool {
	noted := h.panics.noted(e.Point)
	return noted == panicking || noted == voided
}

// Settle asks the peers about an entry that the host doubts, and reports whether it may now be
// applied: as void, or as it is if another node has managed that. acceptLoss is an administrator's
// word that it is enough if every party that answers is stopped there, and they are a majority.
func (h *Host) Settle(e *ledger.Entry, peers Peers, acceptLoss bool) (bool, error) {
	if h.panics.noted(e.Point) == voided {
		return true, nil
	}
	p := poll{notary: h.Notary, roster: h.Ledger.View().Roster, reports: peers.Ask(Question{Panicked: e.Point})}
	p.reports[h.Notary.Node] = &Report{Fate: h.panics.fate(e.Point)}
	neverApplied := func(r *Report) bool { return r.Fate == panicking || r.Fate == voided }
	stopped := p.parties(func(r *Report) bool { return neverApplied(r) || r.Fate == relapsed })
	switch {
	case p.believes(func(r *Report) bool { return r.Fate == voided }), p.everyNode(neverApplied):
	case p.parties(func(r *Report) bool { return r.Fate == applied }) > 0:
		return true, nil
	case !acceptLoss || stopped < max(ledger.Majority(len(p.roster.Parties)), p.parties(func(r *Report) bool { return r.Fate != closed })):
		return false, nil
	}
	return true, h.panics.note(e.Point, voided, h.panics.keep)
}

// everyNode reports whether every listed node makes a claim.
func (p poll) everyNode(claims func(*Report) bool) bool {
	for _, party := range p.roster.Parties {
		for _, node := range party.Nodes {
			if r := p.reports[node.Name]; r == nil || !claims(r) {
				return false
			}
		}
	}
	return true
}
