package host

// This file lets someone other than the node compare a disk with its mark (proof.go).

import (
	"bytes"
	"encoding/binary"

	"github.com/airpact/airpact/internal/replica/disk"
)

// MarkIdentity is that under which a node stores its mark for a log.
func MarkIdentity(group, node string) string { return group + "/" + node }

// CompareEnd reports whether a mark, which was read before the store was opened, shows that the store
// has all that its node has written, or that it has lost some. A mark from another boot shows neither.
func CompareEnd(m Mark, store *disk.Store) (whole, lost bool) {
	state, err := decodeState(store.State())
	if err != nil {
		return false, false
	}
	mark, related, behind := markAgainst(m, state)
	if !related {
		return false, false
	}
	value, _ := m.Load()
	head := store.Head()
	if _, unsynced := splitMark(value); unsynced != nil {
		lost = binary.BigEndian.Uint64(unsynced) > state.Serial
	} else {
		lost = behind && !bytes.Equal(mark[writeIDBytes:], head.Chain[:])
	}
	return !lost && !store.Partial(), lost
}
