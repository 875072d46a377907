package audit

// This file replays the way from one node's log to the end of a longer one, for an observer of the index.

import (
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/rules/standard/registry"
)

// Retrace brings a new machine to the end of c, as the node of own would have caught up:
// through its own committed entries first. c must cover own.
func (c *Copy) Retrace(own *Copy, machine *registry.Machine) error {
	log := ledger.New(ledger.Notary{Group: node.IndexGroup(c.Pool)}, machine, node.RosterOf(machine.Index(), nil))
	if err := own.feed(log, own.committed.Index); err != nil {
		return err
	}
	return c.feed(log, c.End().Index)
}

var errFed = errors.New("the last wanted entry has been applied")

// feed applies the copy's entries that log lacks, through one. If they start later, it first gives log the copy's snapshot.
func (c *Copy) feed(log *ledger.Ledger, through uint64) error {
	store, err := disk.OpenReadOnly(vfs.Default, filepath.Join(c.dir, node.IndexDir))
	if err != nil {
		return err
	}
	defer store.Close()
	if log.View().Applied.Index < c.Snapshot {
		if _, err := host.RestoreStored(store, log); err != nil {
			return err
		}
	}
	err = host.Replay(store, log.View().Applied, func(e *ledger.Entry) error {
		if e.Index > through {
			return errFed
		}
		return log.Apply(e).Outdated
	})
	if errors.Is(err, errFed) {
		return nil
	}
	return err
}
