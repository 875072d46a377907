package node

// This file reads what a node's log of the index holds, whether or not the node knows it to be committed.

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/rules/index"
)

// storedIndex applies every stored entry to an index of its own. It changes nothing that the node runs on.
func (n *node) storedIndex() (_ *index.Index, err error) {
	defer func() {
		if cause := recover(); cause != nil { // The pool may have stopped before this very entry.
			err = fmt.Errorf("an entry panics: %v", cause)
		}
	}()
	store, err := disk.OpenReadOnly(vfs.Default, n.path(IndexDir))
	if err != nil {
		return nil, err
	}
	defer store.Close()
	machine, err := NewIndexMachine(n.charters.First, "")
	if err != nil {
		return nil, err
	}
	log := ledger.New(ledger.Notary{Group: IndexGroup(n.charters.First.Pool)}, machine, RosterOf(machine.Index(), nil))
	if _, err := host.RestoreStored(store, log); err != nil {
		return nil, err
	}
	err = host.Replay(store, log.View().Applied, func(e *ledger.Entry) error { return log.Apply(e).Outdated })
	return machine.Index(), err
}
