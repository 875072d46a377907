package host

// This file lets someone other than the node compare a disk with its mark (proof.go).

import (
	"bytes"

	"github.com/airpact/airpact/internal/replica/disk"
)

// MarkIdentity is that under which a node stores its mark for a log.
func MarkIdentity(group, node string) string { return group + "/" + node }

// LostItsEnd reports whether a mark, which was read before the store was opened, shows that the store has lost synced entries.
func LostItsEnd(m Mark, store *disk.Store) bool {
	state, err := decodeState(store.State())
	if err != nil {
		return false
	}
	mark, _, behind := markAgainst(m, state)
	head := store.Head()
	return behind && !bytes.Equal(mark[writeIDBytes:], head.Chain[:])
}
