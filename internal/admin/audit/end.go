package audit

// This file looks for what shows that a log has lost its end. A file that was cut short shows that
// itself, as damage. A missing last file or an old copy leaves a log that the node once held, and
// only the node's mark, on its own machine, knows better.

import (
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/host"
)

// cutOff returns the fault of a sound log that is known to lack entries at its end, or nil.
func cutOff(dir string, c *Copy) (*Fault, error) {
	logDir := filepath.Join(dir, node.IndexDir)
	var marks []*disk.Mark
	for _, provider := range c.Machine.Index().Charter().Providers { // The files that an audit reads do not say whose they are.
		for _, n := range provider.Nodes {
			marks = append(marks, disk.PeekMark(logDir, host.MarkIdentity(node.IndexGroup(c.Pool), n.Name)))
		}
	}
	store, err := disk.OpenReadOnly(vfs.Default, logDir)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	for _, mark := range marks {
		if host.LostItsEnd(mark, store) {
			return faultAt(c.Last+1, "the log's end is missing: this machine's mark shows that the node had saved more"), nil
		}
	}
	return nil, nil //nolint:nilnil // no fault is not a failure
}
