package tracks

// This file gives a backup what waits in memory.

import (
	"encoding/binary"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/rules/index"
)

// Held returns pieces of all the reports that this node has in memory, and the records that vouch for their times.
// A backup takes them before it reads the book.
func (k *Keeper) Held() []book.Put {
	h := k.inMemory(k.config.Proposer.Time(), func(index.ID, span) bool { return true })
	for _, s := range h.heard {
		if s.until > s.from {
			h.pieces = append(h.pieces, vouchFor(s))
		}
	}
	return h.pieces
}

// vouchFor returns the record of a time that this node has listened through, or of the end of a long one.
func vouchFor(s span) book.Put {
	from := binary.BigEndian.AppendUint64(nil, uint64(max(s.from, s.until-maxListenedMS)))
	return book.Put{Key: listenedKey(s.until) + string(from)}
}
