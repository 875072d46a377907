package host

import (
	"bytes"
	"encoding/binary"

	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// Mark is a few bytes that outlive the process but are not on its disk.
type Mark interface {
	Load() ([]byte, bool)
	Store(value []byte)
}

// A stamp numbers every write. The mark holds the stamp of the last synced one,
// stored before anyone is told of it, so a disk with that stamp or a later one
// has lost nothing that was promised. A disk that fails this test starts a new
// lineage, so that no copy from before can ever pass.
type stamp struct{ lineage, serial uint64 }

const stampBytes = 16

// mark returns the stamp, and then the hash that ends the log if the log has it. A disk
// that is behind the stamp but ends in that hash has lost its vote, and no entry.
func (s stamp) mark(head disk.Head) []byte {
	b := make([]byte, 0, stampBytes+len(head.Chain))
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, s.lineage), s.serial)
	if head.Chain == (disk.Head{}).Chain {
		return b
	}
	return append(b, head.Chain[:]...)
}

// proveState returns the stored state, with no member unless the mark proves it current.
func (h *Host) proveState() (*wire.State, error) {
	state, err := decodeState(h.store.State())
	if err != nil {
		return nil, err
	}
	h.stamp = stamp{lineage: state.Lineage, serial: state.Serial}
	mark, _ := h.Mark.Load()
	related := len(mark) >= stampBytes && binary.BigEndian.Uint64(mark) == state.Lineage
	if !related || binary.BigEndian.Uint64(mark[8:]) > state.Serial {
		h.stamp, state.Member = stamp{lineage: h.Rand.Uint64() | 1}, 0
		head := h.store.Head()
		sameLog := related && bytes.Equal(mark[stampBytes:], head.Chain[:])
		if len(mark) > 0 && !sameLog { // The mark does not merely lack proof: it shows that entries may be lost.
			if err := h.store.SetPartial(true); err != nil {
				return nil, err
			}
		}
	}
	return state, h.append(state, nil, true)
}

func (h *Host) append(state *wire.State, entries []disk.Entry, sync bool) error {
	h.stamp.serial++
	state.Version, state.Lineage, state.Serial = wire.Version, h.stamp.lineage, h.stamp.serial
	if err := h.store.Append(ledger.Encode(state), entries, sync); err != nil {
		return err
	}
	if sync {
		h.Mark.Store(h.stamp.mark(h.store.Head()))
	}
	return nil
}
