package host

// This file keeps an entry on which the machine panics from stopping a log for ever.
//
// A panic may leave the machine half changed and its locks held, so the process
// always ends. But first it notes the entry. The next start applies that entry
// alone and in its turn, so that a panic of bad timing or bad memory passes. After
// a second panic the node stops just before the entry, and asks its peers. Once
// every party that answers is stopped there too, and they are a majority, and nobody
// has applied it, the entry is void: its commands change nothing, at any node.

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
	closed // the node's log is being repaired
)

// panicsSuffix names the notes' file. It lies beside the log's folder, which a rebuild replaces.
const panicsSuffix = ".panics"

type note struct {
	Entry ledger.Point
	Fate  fate
}

type panics struct {
	fs      vfs.FS
	path    string
	applied atomic.Uint64 // the index that the machine has reached
	noting  sync.Mutex
	notes   atomic.Pointer[map[ledger.Point]fate] // The map never changes once stored.
}

func (p *panics) load(fs vfs.FS, dir string) error {
	p.fs, p.path = fs, fs.PathJoin(dir)+panicsSuffix
	notes := map[ledger.Point]fate{}
	p.notes.Store(&notes)
	file, err := fs.Open(p.path)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	var stored []note
	_ = json.Unmarshal(data, &stored) // A lost note is learnt again, by panicking.
	for _, n := range stored {
		notes[n.Entry] = n.Fate
	}
	return err
}

func (p *panics) noted(e ledger.Point) fate { return (*p.notes.Load())[e] }

func (p *panics) fate(e ledger.Point) fate {
	if noted := p.noted(e); noted == voided || p.applied.Load() < e.Index {
		return noted
	}
	return applied
}

func (p *panics) note(e ledger.Point, f fate) error {
	p.noting.Lock()
	defer p.noting.Unlock()
	notes := maps.Clone(*p.notes.Load())
	notes[e] = f
	var stored []note
	for entry, f := range notes {
		if f != applied {
			stored = append(stored, note{entry, f})
		}
	}
	data, _ := json.Marshal(stored) // It holds only numbers.
	// A panicking process must end at once, so the file is not synced. If a loss of
	// power takes a note, the node panics again and learns the same from its peers.
	file, err := p.fs.Create(p.path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	p.notes.Store(&notes)
	return p.fs.Rename(p.path+".tmp", p.path)
}

// watch is deferred around the machine's work on an entry. It does not stop the panic.
func (p *panics) watch(e *ledger.Entry, before fate, finished *bool) {
	if !*finished && before != voided {
		_ = p.note(e.Point, min(before+1, panicking)) // The process is ending, with the panic's own message.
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
	h.panics.applied.Store(e.Index)
	// A failed write stops the node at its next append, so neither error needs handling here.
	switch before {
	case voided: // No node must be fed this entry again, to replay under a release that applies it.
		_ = h.store.Condemn()
	case panickedOnce, panicking:
		_ = h.panics.note(e.Point, applied)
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

// Settle asks the peers about an entry that the host doubts, and reports whether
// it may now be applied: as void, or as it is if another node has managed that.
func (h *Host) Settle(e *ledger.Entry, peers Peers) (bool, error) {
	if h.panics.noted(e.Point) == voided {
		return true, nil
	}
	p := poll{notary: h.Notary, roster: h.Ledger.View().Roster, reports: peers.Ask(Question{Panicked: e.Point})}
	p.reports[h.Notary.Node] = &Report{Fate: panicking}
	stopped := p.parties(func(r *Report) bool { return r.Fate == panicking || r.Fate == voided })
	switch {
	case p.believes(func(r *Report) bool { return r.Fate == voided }):
	case p.parties(func(r *Report) bool { return r.Fate == applied }) > 0:
		return true, nil
	case stopped < max(ledger.Majority(len(p.roster.Parties)), p.parties(func(r *Report) bool { return r.Fate != closed })):
		return false, nil
	}
	return true, h.panics.note(e.Point, voided)
}
