package audit

import (
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/standard/registry"
)

// Copy is the index as an audit rebuilt it from one folder, through its last stored entry.
type Copy struct {
	Report
	Machine *registry.Machine
	Ledger  *ledger.Ledger
	dir     string
	// points are those of the snapshot, or of the empty log, and of each entry after it.
	points []ledger.Point
	// committed is the last entry that the node had saved as committed.
	committed ledger.Point
	// nodes holds the name of every node in a charter that the audit met, retired ones included.
	nodes map[string]bool
	// statements are the snapshot's, and those that the replay made at each checkpoint, by entry.
	statements map[uint64]*wire.Certificate
}

// End is the point of the last entry.
func (c *Copy) End() ledger.Point { return c.points[len(c.points)-1] }

// Covers reports whether c has every entry that other's node knew to be committed.
// Those before c's snapshot are taken on the word of the majority that signed it.
func (c *Copy) Covers(other *Copy) bool {
	at := other.committed.Index
	return at < c.Snapshot || at <= c.End().Index && c.points[at-c.Snapshot] == other.committed
}
