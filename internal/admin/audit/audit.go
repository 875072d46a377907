// Package audit checks a node's folder without trusting the node: it replays
// the stored log from its cosigned snapshot, and reads the evidence that the
// node has kept. It changes nothing, so the node may be running.
//
// It reads only the index and the charters, which hold nothing private.
package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/rules/charter"
)

// Report is what an audit found. Its counts stop at the Fault, if there is one.
type Report struct {
	Pool string `json:"pool"`
	// Snapshot is the entry that the replay began after, or zero, and Last the last that it passed.
	Snapshot uint64 `json:"snapshot"`
	Last     uint64 `json:"last"`
	// LastTerm is the term of Last. Of two logs, the one with the later term goes further, and then the longer.
	LastTerm uint64 `json:"last_term"`
	// EndProof says what shows that no entry is missing after Last.
	EndProof EndProof `json:"end_proof"`
	// Certified is the last entry that the node had saved as certified. That is its own word, which nobody signs.
	Certified uint64 `json:"certified"`
	// Forfeited says that the node had saved that its pool certifies no more, since too few providers certified a removal.
	Forfeited bool `json:"forfeited,omitempty"`
	// Batches counts those with a valid signature. Lapsed counts those that every
	// replica skipped because the key had been replaced or removed meanwhile.
	Batches int `json:"batches"`
	Lapsed  int `json:"lapsed"`
	// Checkpoints counts the cosigned checkpoints that the replay matches.
	// Cosigned is the entry of the last one, and Signers are its providers.
	Checkpoints int      `json:"checkpoints"`
	Cosigned    uint64   `json:"cosigned"`
	Signers     []string `json:"signers"`
	// PoolTime and Reservations describe the index after Last.
	PoolTime     time.Time  `json:"pool_time,omitzero"`
	Reservations int        `json:"reservations"`
	Fault        *Fault     `json:"fault,omitempty"`
	Evidence     []Evidence `json:"evidence,omitempty"`
}

// Fault is the first thing wrong with a log.
type Fault struct {
	// First and Last bound the first bad entry. They differ when only a
	// checkpoint shows it, and are zero when no entry is to blame.
	First   uint64 `json:"first"`
	Last    uint64 `json:"last"`
	Problem string `json:"problem"`
}

func (f *Fault) Error() string {
	switch {
	case f.Last == 0:
		return f.Problem
	case f.First == f.Last:
		return fmt.Sprintf("entry %d: %s", f.First, f.Problem)
	}
	return fmt.Sprintf("entries %d to %d: %s", f.First, f.Last, f.Problem)
}

func faultAt(entry uint64, format string, args ...any) *Fault {
	return &Fault{First: entry, Last: entry, Problem: fmt.Sprintf(format, args...)}
}

// attempts is how often to start again when a running node compacts the log meanwhile.
const attempts = 3

// Run audits the node's folder dir. trusted is a charter that the auditor has
// from elsewhere; if it is nil, the folder's own are believed. through, if not nil, is a
// checkpoint that the log must reach. An error means that the audit could not be made.
func Run(dir string, trusted *charter.Charter, through *Checkpoint) (*Report, error) {
	c, err := Open(dir, trusted)
	if err != nil {
		return nil, err
	}
	if c.Fault == nil {
		err = c.checkEnd(dir, through)
	}
	return &c.Report, err
}

// Open is Run for a caller that wants the index too, which is of use only if there is no Fault.
// It finds none in a log that has only lost its end, since that may be the best copy left.
func Open(dir string, trusted *charter.Charter) (*Copy, error) { return open(dir, trusted, false) }

// OpenOwn is Open for a folder of the caller's own, which may start from a successor's first snapshot.
// Nobody signs that until the successor has run. If it never does, the snapshot is all that a survivor has.
func OpenOwn(dir string) (*Copy, error) { return open(dir, nil, true) }

func open(dir string, trusted *charter.Charter, own bool) (*Copy, error) {
	charters, err := node.ReadCharters(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a node's folder: it has no %s (a local pool's are like .airpact/corvid/corvid-1)", dir, node.FirstCharterFile)
	} else if err != nil {
		return nil, err
	}
	believed := []*charter.Charter{charters.Present, charters.First}
	if trusted != nil {
		if trusted.Pool != charters.First.Pool {
			return nil, fmt.Errorf("the charter is of pool %q, and the folder of pool %q", trusted.Pool, charters.First.Pool)
		}
		believed = []*charter.Charter{trusted}
	}
	logDir := filepath.Join(dir, node.IndexDir)
	if _, err := os.Stat(logDir); err != nil {
		return nil, fmt.Errorf("there is no log to audit; has the node ever run? %w", err)
	}
	for attempt := 1; ; attempt++ {
		r, err := newReplay(charters, trusted)
		if err != nil {
			return nil, err
		}
		r.own = own
		err = r.runIn(logDir)
		if errors.Is(err, fs.ErrNotExist) && attempt < attempts {
			continue
		}
		report := r.summary()
		if err != nil && !errors.As(err, &report.Fault) {
			return nil, err
		}
		report.Evidence, err = keptEvidence(logDir+".evidence", believed)
		return &Copy{Report: *report, Machine: r.machine, Ledger: r.ledger, dir: dir, points: r.points, committed: r.committed, nodes: r.nodes(), statements: r.statements}, err
	}
}

func (r *replay) runIn(logDir string) error {
	store, err := disk.OpenReadOnly(vfs.Default, logDir)
	if errors.Is(err, disk.ErrCorrupt) {
		return faultAt(0, "%v", err)
	} else if err != nil {
		return err
	}
	defer store.Close()
	return r.run(store)
}
