package host

// A node that is in trouble asks its peers for reports, outside the protocol,
// since it may have no core to speak for it. Nothing in a report is taken on
// trust from one rival: entries are checked against the chain of hashes, and
// claims count only by majorities, or when two rivals make them.

import (
	"encoding/json"
	"io"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/ledger"
)

const (
	// A report has entries until it passes either of these. Its reader allows for one of the largest size more.
	reportBytes    = 256 << 10
	reportEntries  = 4096
	maxReportBytes = 32 << 20
)

// Question asks for a Report, or else for a snapshot.
type Question struct {
	Snapshot bool
	// Recent asks for a new snapshot, if the stored one is far behind the log.
	Recent bool
	// Begun is a snapshot of which the asker has the first SkipBytes of the body.
	Begun     ledger.Point
	SkipBytes int64
	// Through asks for the entries that end at this index.
	Through uint64
	// Panicked asks what became of this entry.
	Panicked ledger.Point
	// Petition asks a book's node to take this command to the pool.
	Petition []byte `json:",omitempty"`
}

// Report is what a peer says of its copy of the log.
type Report struct {
	// Whole says that the peer holds every entry that it ever stored, as far as it can know.
	Whole bool
	// Fresh says that, since the asker stopped taking part, the peer has proved
	// that it holds everything that was acknowledged.
	Fresh bool
	// Seats names the nodes that have a seat, by the peer's log, which ends at Last. It is empty while a seat
	// moves.
	Seats    []string
	Last     uint64
	Snapshot ledger.Point // of its snapshot, if it has one
	Fate     fate
	// Holding is the pool's encoded answer to a Petition, which names its party. It is empty if there was none.
	Holding []byte       `json:",omitempty"`
	Entries []disk.Entry `json:"-"` // They follow it, one at a time, newest first.
}

// Peers is how a node reaches the others.
type Peers interface {
	// Ask puts a question to every other node, and returns the reports that came, by node.
	Ask(Question) map[string]*Report
	// Snapshot opens the stream that SendSnapshot writes at a peer. It breaks after f.Within, if that is set.
	Snapshot(f core.Fetch, q Question) (io.ReadCloser, error)
	// Holders returns the nodes of a book that the pool names as holding every committed entry, or none.
	Holders() []string
}

// Report answers a question, but for Fresh and the seats, which only the core can know.
func (h *Host) Report(q Question) *Report {
	_, last := h.store.Bounds()
	return &Report{
		Whole: !h.store.Partial(), Last: last, Snapshot: h.snapshotPoint(), Fate: h.panics.fate(q.Panicked),
		Entries: h.store.ReadBack(q.Through, reportBytes),
	}
}

// reaches reports whether a report, which may be nil, is of a whole log that goes as far as an index.
func (r *Report) reaches(index uint64) bool {
	return r != nil && r.Whole && max(r.Last, r.Snapshot.Index) >= index
}

// NoteSeats adds what the core's status says of the seats.
func (r *Report) NoteSeats(s core.Status) {
	if s.Moving {
		return
	}
	for _, seat := range s.Peers {
		r.Seats = append(r.Seats, seat.Node)
	}
}

func (h *Host) snapshotPoint() ledger.Point {
	l, err := h.openStored()
	if err != nil {
		return ledger.Point{}
	}
	defer l.close()
	return l.point()
}

// Send writes the report for ReadReport.
func (r *Report) Send(w io.Writer) error {
	out := json.NewEncoder(w)
	err := out.Encode(r)
	leftBytes := reportBytes
	for i := 0; i < min(len(r.Entries), reportEntries) && leftBytes >= 0 && err == nil; i++ {
		err = out.Encode(r.Entries[i])
		leftBytes -= len(r.Entries[i].Data)
	}
	return err
}

// ReadReport reads a report, with as many entries as arrive whole.
func ReadReport(stream io.Reader) (*Report, error) {
	in, r := json.NewDecoder(io.LimitReader(stream, maxReportBytes)), &Report{}
	if err := in.Decode(r); err != nil {
		return nil, err
	}
	for range reportEntries {
		var e disk.Entry
		if in.Decode(&e) != nil {
			break
		}
		r.Entries = append(r.Entries, e)
	}
	return r, nil //nolint:nilerr // The entries end with the stream, however that ends.
}

// poll is the reports that came for one question.
type poll struct {
	notary  ledger.Notary
	roster  *ledger.Roster
	reports map[string]*Report
}

// parties counts those in which any node makes a claim.
func (p poll) parties(claims func(*Report) bool) (n int) {
	for _, party := range p.roster.Parties {
		for _, node := range party.Nodes {
			if r := p.reports[node.Name]; r != nil && claims(r) {
				n++
				break
			}
		}
	}
	return n
}

// trusts reports whether a peer is no rival, or the only one.
func (p poll) trusts(peer string) bool {
	own, _ := p.roster.Find(p.notary.Node)
	theirs, _ := p.roster.Find(peer)
	return theirs != nil && (p.notary.Trusted || theirs == own || len(p.roster.Parties) <= 2)
}

// believes reports whether a trusted peer makes a claim, or two rivals do.
func (p poll) believes(claims func(*Report) bool) bool {
	for peer, r := range p.reports {
		if claims(r) && p.trusts(peer) {
			return true
		}
	}
	return p.parties(claims) >= 2
}
