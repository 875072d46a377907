package node

// This file keeps, outside the node's data, what it knows of a removal that is not certified.
//
// A pool of three removes a dead provider, and so forfeits the tier. One of the two that stay then loses every disk. It has
// only its rival's word for the log, and that rival may deny the forfeit. So the forfeit is kept beside the charter.

import (
	"errors"
	"os"
	"slices"
	"sync/atomic"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/charter"
)

const removalFile = "uncertified-removal.json"

// removal is the content of a removalFile.
type removal struct {
	// Before is the last charter that listed every provider removed since. It is nil if the node never had that.
	Before *charter.Charter `json:"before,omitempty"`
	// ForfeitedAt is the entry at which the log has forfeited the tier, or zero.
	ForfeitedAt uint64 `json:"forfeited_at,omitempty"`
}

// removalNote is a removalFile. One goroutine changes it, and any may read it.
type removalNote struct {
	path  string
	known atomic.Pointer[removal]
}

func openRemovalNote(dir string) (*removalNote, error) {
	note, saved := &removalNote{path: within(dir, removalFile)}, &removal{}
	err := ReadJSON(note.path, saved)
	if err != nil {
		saved = &removal{}
	}
	note.known.Store(saved)
	if errors.Is(err, os.ErrNotExist) {
		return note, nil
	}
	return note, err
}

func (n *removalNote) get() removal { return *n.known.Load() }

func (n *removalNote) set(r removal) (changed bool) { return *n.known.Swap(&r) != r }

// write must follow each change.
func (n *removalNote) write() error {
	if r := n.get(); r != (removal{}) {
		return WriteJSON(n.path, r)
	}
	return os.RemoveAll(n.path)
}

// noteChange runs before the node goes from one charter to another.
func (n *removalNote) noteChange(from, to *charter.Charter) (changed bool) {
	r := n.get()
	if r.Before == nil && slices.ContainsFunc(from.Providers, func(p charter.Provider) bool { return to.Provider(p.ID) == nil }) {
		r.Before = from
	}
	return n.set(r)
}

// follow takes the log's status, and whether the node's own charter is certified.
func (n *removalNote) follow(log replica.Status, certified bool) (changed bool) {
	r := n.get()
	r.ForfeitedAt = max(r.ForfeitedAt, log.ForfeitedAt)
	if r.ForfeitedAt <= log.Certified {
		r.ForfeitedAt = 0
	}
	if certified && r.ForfeitedAt == 0 {
		r.Before = nil
	}
	return n.set(r)
}
