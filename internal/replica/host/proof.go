package host

// This file proves at a start that the disk has not gone back, as it would if it were restored from
// a copy. A seat with such a disk has forgotten votes and acknowledgements, and must not vote.

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// Mark is a few bytes that outlive the process but are not on its disk.
type Mark interface {
	Load() ([]byte, bool)
	Store(value []byte)
}

// A writeID names one write to the disk, and is stored with it. The mark holds the id of the last
// synced write, from before anyone is told of that write. So a disk whose last id is the same, or
// later in the same series, has lost nothing that was promised: it is proved. A disk that fails
// this test starts a new series, so that no copy from before can ever pass.
type writeID struct{ series, serial uint64 }

const writeIDBytes, serialBytes = 16, 8

// mark returns the id, and then the hash that ends the log, which is empty if the log lacks it.
// A disk that does not match the id but ends in that hash has lost its vote, and no entry.
func (s writeID) mark(end []byte) []byte {
	b := make([]byte, 0, writeIDBytes+len(end)+serialBytes)
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, s.series), s.serial), end...)
}

// noEnd stands for that hash if the node has promised nothing since its machine booted.
var noEnd = make([]byte, len(disk.Head{}.Chain))

func endOf(head disk.Head) []byte {
	if bytes.Equal(head.Chain[:], noEnd) {
		return nil
	}
	return head.Chain[:]
}

// endToMark returns the hash for the mark.
//
// A node that starts with its volume not mounted fills an empty log, and its true disk may then be put back.
// It promises nothing while it lacks entries and has no member id. So until then the mark keeps the hash that it had.
func (h *Host) endToMark(state *wire.State) []byte {
	if h.keepsEnd = h.keepsEnd && state.Member == 0 && h.Partial(); h.keepsEnd {
		return h.endAtStart
	}
	return endOf(h.store.Head())
}

// splitMark separates the serial of the last write, which follows the rest of a mark while that write is not synced.
// A mirror syncs seldom, so only this shows an audit that its log has lost its end. It has no part in a start.
func splitMark(value []byte) (synced, unsynced []byte) {
	if len(value)%writeIDBytes != serialBytes {
		return value, nil
	}
	return value[:len(value)-serialBytes], value[len(value)-serialBytes:]
}

// markAgainst compares a stored state with the mark. A disk of the mark's series that is behind it has lost synced writes.
func markAgainst(m Mark, state *wire.State) (mark []byte, related, behind bool) {
	mark, _ = m.Load()
	mark, _ = splitMark(mark)
	related = len(mark) >= writeIDBytes && binary.BigEndian.Uint64(mark) == state.Series
	return mark, related, related && binary.BigEndian.Uint64(mark[8:]) > state.Serial
}

// proveState returns the stored state, with no member unless the mark proves it current. lacking
// says that the disk is known to have lost entries, by this mark or since an earlier start.
func (h *Host) proveState() (state *wire.State, lacking bool, err error) {
	state, err = decodeState(h.store.State())
	if err != nil {
		return nil, false, err
	}
	if err := h.notePartial(state); err != nil {
		return nil, false, err
	}
	h.lastWrite, lacking = writeID{series: state.Series, serial: state.Serial}, h.Partial()
	mark, related, behind := markAgainst(h.Mark, state)
	h.endAtStart, h.keepsEnd = noEnd, true
	if len(mark) >= writeIDBytes {
		h.endAtStart = mark[writeIDBytes:]
	}
	if !related || behind {
		sameLog := len(h.endAtStart) > 0 && bytes.Equal(h.endAtStart, endOf(h.store.Head()))
		if behind && !sameLog && h.store.CutTail() {
			return nil, false, fmt.Errorf("%w: the last records in %s look torn, but the mark shows that they were synced", disk.ErrCorrupt, h.Dir)
		}
		h.lastWrite, state.Member, state.SoundIn = writeID{series: h.Rand.Uint64() | 1}, 0, 0
		if promised := behind || !bytes.Equal(h.endAtStart, noEnd); promised && !sameLog { // The mark does not merely lack proof: it shows that entries may be lost.
			lacking = true
			if err := h.store.SetDamaged(true); err != nil {
				return nil, false, err
			}
		}
	}
	return state, lacking, h.append(state, nil, true)
}

// notePartial brings up to date the note that the log may lack entries, by what the disk itself shows.
func (h *Host) notePartial(state *wire.State) error {
	_, last := h.store.Bounds()
	pool := !h.Notary.Trusted
	switch {
	case pool && state.Member != 0 && ledger.MadeBy(state.Member, last):
		return h.CaughtUp() // A seat that counted had caught up, even if it stopped before it could note that.
	case pool && state.Term != 0:
		return nil // A founder may have run and got no entry. If its disk was emptied before that, the note still stands.
	case last == 0 && state.Genesis:
		return h.store.SetPartial(true) // It may be a copy from before the first start.
	case last == 0:
		return h.store.SetDamaged(true) // It may have been emptied.
	}
	return nil
}

func (h *Host) append(state *wire.State, entries []disk.Entry, sync bool) error {
	h.lastWrite.serial++
	state.Version, state.Series, state.Serial = h.poolVersion(), h.lastWrite.series, h.lastWrite.serial
	if err := h.store.Append(ledger.Encode(state), entries, sync); err != nil {
		return err
	}
	if sync {
		h.syncedMark = h.lastWrite.mark(h.endToMark(state))
		h.Mark.Store(h.syncedMark)
	} else if h.syncedMark != nil {
		h.Mark.Store(binary.BigEndian.AppendUint64(h.syncedMark, h.lastWrite.serial))
	}
	return nil
}
