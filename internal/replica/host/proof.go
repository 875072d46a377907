package host

import (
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

func (s stamp) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), s.lineage), s.serial)
}

// proveState returns the stored state, with no member unless the mark proves it current.
func (h *Host) proveState() (*wire.State, error) {
	state, err := decodeState(h.store.State())
	if err != nil {
		return nil, err
	}
	h.stamp = stamp{lineage: state.Lineage, serial: state.Serial}
	mark, ok := h.Mark.Load()
	if !ok || len(mark) != 16 || binary.BigEndian.Uint64(mark) != state.Lineage || binary.BigEndian.Uint64(mark[8:]) > state.Serial {
		h.stamp, state.Member = stamp{lineage: h.Rand.Uint64() | 1}, 0
		if len(mark) > 0 { // The mark does not merely lack proof: it shows that records are lost.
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
		h.Mark.Store(h.stamp.encode())
	}
	return nil
}
