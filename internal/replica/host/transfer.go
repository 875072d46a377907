package host

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http/httputil"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// ErrUnsaved means that the machine holds an installed snapshot but the disk
// does not. The host must be opened again.
var ErrUnsaved = errors.New("the snapshot could not be saved")

const (
	maxSnapshotBytes = 64 << 30
	maxHeadBytes     = 1 << 20 // room for the largest charter's seats and sessions
)

// SendSnapshot streams the stored snapshot: its header, then its body and files in
// chunks, so that the receiver can tell a broken stream from a false one.
func (h *Host) SendSnapshot(w io.Writer) (err error) {
	defer func() { h.saver.noteDamage(err) }()
	if _, ok := h.filer(); ok {
		defer h.store.HoldFiles()()
	}
	_, meta, body, err := h.store.OpenSnapshot()
	if err != nil {
		return err
	}
	defer body.Close()
	var head wire.Snapshot
	if err := head.UnmarshalVT(meta); err != nil {
		return err
	}
	if _, err := protodelim.MarshalTo(w, &head); err != nil {
		return err
	}
	chunks := httputil.NewChunkedWriter(w)
	if _, err := io.Copy(chunks, body); err != nil {
		return err
	}
	if err := disk.WriteFiles(chunks, h.FS, body.Files); err != nil {
		return err
	}
	return chunks.Close()
}

// signed reports whether a majority signed a snapshot. One party without a seat
// in it is not counted, or an admission would void every snapshot until the
// newcomer had signed one, and it needs one to get its seat. To send
// a snapshot is as good as to sign it.
func (h *Host) signed(r *ledger.Roster, head *wire.Snapshot, sender string) bool {
	parties, cert := len(r.Parties), head.GetCertificate()
	if len(head.GetLedger().GetSeats()) < parties {
		parties--
	}
	signers := h.Notary.Signers(r, h.Notary.Checkpoint(cert), cert.GetSignatures())
	if party, _ := r.Find(sender); party != nil && !slices.Contains(signers, party.ID) {
		signers = append(signers, party.ID)
	}
	return len(signers) >= ledger.Majority(parties)
}

// Install checks a streamed snapshot, restores the machine from it and saves it.
func (h *Host) Install(stream io.Reader, f core.Fetch) (*ledger.View, error) {
	limited := &io.LimitedReader{R: stream, N: cmp.Or(f.MaxBytes, maxSnapshotBytes)}
	r := bufio.NewReaderSize(limited, 256<<10)
	var head wire.Snapshot
	if err := (protodelim.UnmarshalOptions{MaxSize: maxHeadBytes}).UnmarshalFrom(r, &head); err != nil {
		return nil, fmt.Errorf("read the snapshot's header: %w", err)
	}
	cert := head.GetCertificate()
	switch {
	case head.Version > wire.Version:
		return nil, ledger.ErrSnapshotFormat
	case cert.GetPoint().GetIndex() <= f.After:
		return nil, errors.New("the snapshot is no newer than this node's log")
	case f.Signers != nil && !h.signed(f.Signers, &head, f.Peer):
		return nil, core.ErrUnsigned
	}
	body := &watchedReader{Reader: httputil.NewChunkedReader(r)}
	switch err := h.Ledger.Restore(&head, body); {
	case err != nil && limited.N == 0:
		return nil, core.ErrOversized
	case err != nil && body.err != nil:
		return nil, fmt.Errorf("read the snapshot: %w", body.err)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", core.ErrDoctored, err)
	}
	view := h.Ledger.View()
	h.panics.applied.Store(view.Applied.Index)
	h.saver.drop()
	h.saver.checkpoint = nil
	h.saver.sinceBytes, h.saver.rosterVersion = 0, view.Roster.Version
	if err := h.save(h.capture(), cert); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsaved, err)
	}
	// One that does not prove itself is replaced at the next checkpoint.
	h.saver.needed.Store(!h.Notary.Trusted && !h.Notary.Certified(view.Roster, cert))
	return &view, nil
}
