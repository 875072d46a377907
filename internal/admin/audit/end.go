package audit

// This file says whether a log is known to be whole. A file that was cut short shows that itself, as damage.
// But a missing last file or an old copy leaves a log that the node once held, and nothing in it says
// that more followed. So the proof must come from outside the folder: from the node's mark, on its own
// machine, or from a checkpoint that the auditor has from elsewhere. With neither, the end is unproved.

import (
	"encoding/hex"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/replica/ledger"
)

// EndProof says what shows that a log has not lost its end.
type EndProof string

// The kinds of EndProof.
const (
	Unproved EndProof = "unproved"
	// ByMark means that the log has all that its node has written.
	ByMark EndProof = "mark"
	// ByCheckpoint means that it reaches the auditor's Checkpoint.
	ByCheckpoint EndProof = "checkpoint"
)

// Checkpoint is one that a majority has signed, as a node that the auditor trusts shows it in its status.
type Checkpoint struct {
	Entry uint64
	// Hash is at least the first 16 hexadecimal digits of what was signed.
	Hash string
}

// ParseCheckpoint reads ENTRY:HASH.
func ParseCheckpoint(text string) (*Checkpoint, error) {
	number, hash, _ := strings.Cut(strings.ToLower(text), ":")
	entry, _ := strconv.ParseUint(number, 10, 63)
	if entry == 0 || len(hash) < 16 || strings.Trim(hash, "0123456789abcdef") != "" {
		return nil, fmt.Errorf("%q is not a checkpoint: give ENTRY:HASH, as 'airpact status' shows them", text)
	}
	return &Checkpoint{entry, hash}, nil
}

// checkEnd sets the EndProof of a sound log, or its Fault if it is known to lack entries. through may be nil.
func (c *Copy) checkEnd(dir string, through *Checkpoint) error {
	whole, lost, err := c.compareMarks(dir)
	switch {
	case err != nil:
		return err
	case lost:
		c.Fault = faultAt(c.Last+1, "the log's end is missing: this machine's mark shows that the node had saved more")
	case through != nil:
		if c.Fault = c.reaches(through); c.Fault == nil {
			c.EndProof = ByCheckpoint
		}
	case whole:
		c.EndProof = ByMark
	}
	return nil
}

// reaches returns the fault of a log that does not have a checkpoint. One before the snapshot is taken on that majority's word.
func (c *Copy) reaches(want *Checkpoint) *Fault {
	if want.Entry > c.Last {
		return &Fault{First: c.Last + 1, Last: want.Entry, Problem: "the log's end is missing: it stops before the given checkpoint"}
	}
	statement := c.statements[want.Entry]
	signed := ledger.Notary{Group: node.IndexGroup(c.Pool)}.Checkpoint(statement)
	if want.Entry >= c.Snapshot && (statement == nil || !strings.HasPrefix(hex.EncodeToString(signed[:]), want.Hash)) {
		return faultAt(want.Entry, "it is not the given checkpoint: the log has another history, or the hash is mistyped")
	}
	return nil
}

func (c *Copy) compareMarks(dir string) (whole, lost bool, err error) {
	logDir := filepath.Join(dir, node.IndexDir)
	var marks []*disk.Mark
	for name := range c.nodes { // The files that an audit reads do not say whose they are.
		marks = append(marks, disk.PeekMark(logDir, host.MarkIdentity(node.IndexGroup(c.Pool), name)))
	}
	store, err := disk.OpenReadOnly(vfs.Default, logDir)
	if err != nil {
		return false, false, err
	}
	defer store.Close()
	for _, mark := range marks {
		if whole, lost := host.CompareEnd(mark, store); whole || lost {
			return whole, lost, nil
		}
	}
	return false, false, nil
}
