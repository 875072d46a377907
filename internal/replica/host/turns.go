package host

// A rival's snapshot cannot be checked until its end, so it is taken in turns that
// core/catchup_fetch.go shares out. This file keeps what each party has sent so far, so that its
// next turn goes on from there.
//
// Invariant: no party has sent more than Fetch.MaxBytes beyond what another has. So a
// liar cannot fill the memory by itself, and a snapshot of any size arrives from two.

import (
	"fmt"
	"io"
	"net"
	"slices"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
)

// download is the start of the body of one peer's snapshot.
type download struct {
	peer      string
	at        ledger.Point
	pieces    [][]byte
	sizeBytes int64
}

// downloads has at most one for each party.
type downloads map[string]*download

const pieceBytes = 256 << 10

// Question returns what to ask a Fetch's peer. It belongs to the goroutine that installs.
func (h *Host) Question(f core.Fetch) Question {
	q := Question{Snapshot: true, Recent: f.Party != ""}
	if d := h.downloads[f.Party]; d != nil && d.peer == f.Peer {
		q.Begun, q.SkipBytes = d.at, d.sizeBytes
	}
	return q
}

// take reads the rest of a body, and returns the whole. If that fails, it keeps what it has read.
func (all downloads) take(f core.Fetch, at ledger.Point, rest io.Reader) (whole io.Reader, err error) {
	d := all[f.Party]
	if d == nil || d.peer != f.Peer || d.at != at {
		d = &download{peer: f.Peer, at: at}
	}
	delete(all, f.Party)
	limit := f.MaxBytes
	for _, other := range all {
		limit = max(limit, other.sizeBytes+f.MaxBytes)
	}
	source := &watchedReader{Reader: rest}
	for piece := make([]byte, pieceBytes); err == nil && d.sizeBytes <= limit; {
		var n int
		n, err = io.ReadFull(source, piece)
		d.pieces, d.sizeBytes = append(d.pieces, slices.Clone(piece[:n])), d.sizeBytes+int64(n)
	}
	switch {
	case d.sizeBytes > limit:
		err = fmt.Errorf("%w: it is %d bytes ahead of every other party's", core.ErrUnfinished, f.MaxBytes)
	case source.err != nil:
		err = fmt.Errorf("%w after %d bytes: %w", core.ErrUnfinished, d.sizeBytes, source.err)
	default:
		return (*net.Buffers)(&d.pieces), nil // It lets each piece go once it is read.
	}
	all[f.Party] = d
	return nil, err
}
