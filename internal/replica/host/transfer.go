package host

// This file is the receiving side of a snapshot's transfer.

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http/httputil"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// ErrUnsaved means that the machine holds an installed snapshot but the disk
// does not. The host must be opened again.
var ErrUnsaved = errors.New("the snapshot could not be saved")

const maxHeadBytes = 2 << 20 // room for the largest charter's seats and sessions, and the ledger's outline of the log

// signed reports whether a majority signed a snapshot. One party without a seat
// in it is not counted, or an admission would void every snapshot until the
// newcomer had signed one, and it needs one to get its seat. To send
// a snapshot is as good as to sign it.
func (h *Host) signed(r *ledger.Roster, head *wire.Snapshot, sender string) bool {
	parties, cert := len(r.Parties), head.GetCertificate()
	if len(head.GetLedger().GetSeats()) < parties {
		parties--
	}
	signers := h.Notary.Cosigners(r, cert)
	if party, _ := r.Find(sender); party != nil && !slices.Contains(signers, party.ID) {
		signers = append(signers, party.ID)
	}
	return len(signers) >= ledger.Majority(parties)
}

// Install checks a streamed snapshot, restores the machine from it and saves it.
// The stream answers Question(f).
func (h *Host) Install(stream io.Reader, f core.Fetch) (*ledger.View, error) {
	return h.install(stream, f, func(at ledger.Point) bool { return at.Index > f.After })
}

func (h *Host) install(stream io.Reader, f core.Fetch, serves func(ledger.Point) bool) (*ledger.View, error) {
	r := bufio.NewReaderSize(stream, pieceBytes)
	var head wire.Snapshot
	if err := (protodelim.UnmarshalOptions{MaxSize: maxHeadBytes}).UnmarshalFrom(r, &head); err != nil {
		return nil, fmt.Errorf("read the snapshot's header: %w", err)
	}
	cert := head.GetCertificate()
	at := ledger.PointOf(cert.GetPoint())
	switch {
	case versions.Pool(head.Version) > versions.Newest:
		return nil, ledger.ErrSnapshotFormat
	case !serves(at):
		return nil, errors.New("the snapshot is no newer than this node's log")
	case f.Signers != nil && !h.signed(f.Signers, &head, f.Peer):
		return nil, core.ErrUnsigned
	}
	body := &watchedReader{Reader: httputil.NewChunkedReader(r)}
	if f.Party != "" {
		head.Terms = nil // They are only that rival's word.
		var err error
		body.Reader, err = h.downloads.take(f, at, body.Reader)
		if err != nil {
			return nil, err
		}
	}
	switch err := h.Ledger.Restore(&head, body); {
	case err != nil && body.err != nil:
		return nil, fmt.Errorf("read the snapshot: %w", body.err)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", core.ErrDoctored, err)
	}
	clear(h.downloads)
	view := h.Ledger.View()
	h.panics.applied.Store(view.Applied.Index)
	h.saver.drop()
	h.saver.checkpoint = nil
	h.saver.beginGap()
	h.saver.rosterVersion = view.Roster.Version
	if err := h.save(h.capture(), cert); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsaved, err)
	}
	// One that lacks a majority's signatures is replaced at the next checkpoint.
	h.saver.needed.Store(!h.Notary.Trusted && !h.Notary.Cosigned(view.Roster, cert))
	return &view, nil
}
