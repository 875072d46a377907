package host

// This file is the sending side of a snapshot's transfer.
//
// The snapshot that a rival has begun to take stays open for a while, even once a newer one
// has replaced it, so that the rival can go on where it stopped. Each party holds at most one.

import (
	"io"
	"net/http/httputil"
	"sync"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// loanCheckpoints is how long an unused loan lasts: about a minute.
const loanCheckpoints = 60

// loan is an open snapshot.
type loan struct {
	head *wire.Snapshot
	body *disk.Body
	idle int // checkpoints since it was last sent
}

func (l *loan) point() ledger.Point { return ledger.PointOf(l.head.GetCertificate().GetPoint()) }

// loans are those that are not being sent, by party.
type loans struct {
	mu      sync.Mutex
	byParty map[string]*loan
}

// swap stores a party's loan, which may be nil, and returns the one before.
func (ls *loans) swap(party string, l *loan) (old *loan) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	old = ls.byParty[party]
	delete(ls.byParty, party)
	if l != nil {
		ls.byParty[party] = l
	}
	return old
}

// age counts checkpoints against each loan, and ends those that have lasted.
func (ls *loans) age(checkpoints int) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for party, l := range ls.byParty {
		l.idle += checkpoints
		if l.idle >= loanCheckpoints {
			l.close()
			delete(ls.byParty, party)
		}
	}
}

func (l *loan) close() {
	if l != nil {
		_ = l.body.Close() // It was only read.
	}
}

func (h *Host) openStored() (*loan, error) {
	_, meta, body, err := h.store.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	l := &loan{head: &wire.Snapshot{}, body: body}
	if err := l.head.UnmarshalVT(meta); err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

// SendSnapshot streams a snapshot: its header, then its body and files in chunks, so that
// the receiver can tell a broken stream from a false one. It is the one that q has begun, less
// what q has of its body, or else the stored one. rival names the asker's party, if it is another.
func (h *Host) SendSnapshot(w io.Writer, rival string, q Question) (err error) {
	defer func() { h.saver.noteDamage(err) }()
	if _, ok := h.filer(); ok {
		defer h.store.HoldFiles()()
	}
	l := h.loans.swap(rival, nil)
	if l == nil || l.point() != q.Begun || l.body.Rewind() != nil {
		l.close()
		l, err = h.openStored()
		if err != nil {
			return err
		}
	}
	l.idle = 0
	if rival == "" {
		defer l.close()
	} else {
		defer func() { h.loans.swap(rival, l).close() }()
	}
	if _, err := protodelim.MarshalTo(w, l.head); err != nil {
		return err
	}
	if l.point() == q.Begun {
		if _, err := io.CopyN(io.Discard, l.body, q.SkipBytes); err != nil {
			return err
		}
	}
	chunks := httputil.NewChunkedWriter(w)
	if _, err := io.Copy(chunks, l.body); err != nil {
		return err
	}
	if err := disk.WriteFiles(chunks, h.FS, l.body.Files); err != nil {
		return err
	}
	return chunks.Close()
}
