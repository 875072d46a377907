package audit

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
)

// maxUnsigned is how many checkpoints in a row may go without a majority's
// signatures. A pool makes one a second, and each carries those of the last.
// Those do not count that the seats could commit with too few providers to sign.
const maxUnsigned = 60

// replay applies a stored log as a node would, and checks each entry.
//
// Keys change within the log, so each signature is checked against the charters
// that the log itself has set. That proves nothing alone, since a doctored
// snapshot can bring its own charter: if the auditor has one from elsewhere, a
// majority of that must have signed some checkpoint, which vouches for all before it.
type replay struct {
	notary  ledger.Notary
	machine *registry.Machine
	index   *index.Index
	ledger  *ledger.Ledger
	sky     *exclusion

	first   *charter.Charter
	trusted *charter.Charter // nil if the folder is believed
	own     bool             // see OpenOwn
	vouched bool             // a majority of trusted has signed a checkpoint
	// charters are the trusted one or else the folder's newest, then each that was in force during the replay.
	charters []*charter.Charter

	statements map[uint64]*wire.Certificate // what the replay itself found, by entry
	unsigned   int                          // checkpoints since the last cosigned one
	report     Report
	points     []ledger.Point // these two are for a Copy
	committed  ledger.Point
}

func newReplay(charters node.Charters, trusted *charter.Charter) (*replay, error) {
	machine, err := node.NewIndexMachine(charters.First, "")
	if err != nil {
		return nil, err
	}
	r := &replay{
		notary: ledger.Notary{Group: node.IndexGroup(charters.First.Pool)}, machine: machine, index: machine.Index(),
		first: charters.First, trusted: trusted, charters: []*charter.Charter{cmp.Or(trusted, charters.Present)},
		statements: map[uint64]*wire.Certificate{}, report: Report{Pool: charters.First.Pool, EndProof: Unproved},
	}
	r.ledger = ledger.New(r.notary, machine, node.RosterOf(r.index, nil))
	r.sky = watchExclusion(r.index)
	return r, nil
}

func (r *replay) run(store *disk.Store) error {
	if err := r.restore(store); err != nil {
		return err
	}
	if err := r.follow(store); err != nil {
		return err
	}
	var state wire.State
	if err := state.UnmarshalVT(store.State()); err != nil {
		return faultAt(0, "the node's saved state is damaged: %v", err)
	}
	r.committed = r.points[min(max(state.Commit, r.report.Snapshot), r.report.Last)-r.report.Snapshot]
	r.report.LastTerm = r.points[len(r.points)-1].Term
	r.report.Certified, r.report.Forfeited = min(state.Certified, r.report.Last), state.ForfeitedAt != 0
	if err := r.index.Verify(); err != nil {
		return faultAt(r.report.Last, "%v", err)
	}
	if r.trusted == nil || r.vouched || (r.report.Checkpoints == 0 && bytes.Equal(r.trusted.JSON(), r.first.JSON())) {
		return nil
	}
	return faultAt(0, "no checkpoint is signed by a majority of the providers in the given charter, version %d; "+
		"if their keys have changed since, give the charter of the log's time", r.trusted.Version)
}

// unreadable reports whether an error is the auditor's trouble and not the log's.
func unreadable(err error) bool {
	_, ofFile := errors.AsType[*fs.PathError](err)
	_, tooNew := errors.AsType[versions.TooNewError](err)
	return ofFile || tooNew || errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrNewerFormat) || errors.Is(err, ledger.ErrSnapshotFormat)
}

func (r *replay) restore(store *disk.Store) error {
	cert, err := host.RestoreStored(store, r.ledger)
	switch {
	case unreadable(err):
		return err
	case err != nil:
		return faultAt(0, "the snapshot is damaged, or is not the one that was signed: %v", err)
	}
	r.noteCharter()
	if cert == nil {
		return nil
	}
	at := cert.GetPoint().GetIndex()
	r.report.Snapshot, r.report.Last, r.statements[at] = at, at, cert
	signers, majority := signersOf(r.notary, cert, r.charters)
	if majority {
		r.accept(cert, signers)
	} else if !r.own || !r.startsSuccessor(cert) {
		return faultAt(at, "the snapshot taken here lacks a majority's signatures")
	}
	if err := r.index.Verify(); err != nil {
		return faultAt(at, "in the snapshot taken here, %v", err)
	}
	return nil
}

// startsSuccessor reports whether the snapshot that has just been restored is as 'successor found' leaves one when it has finished.
func (r *replay) startsSuccessor(cert *wire.Certificate) bool {
	view := r.ledger.View()
	return len(cert.GetSignatures()) == 0 && view.Seats.At == view.Applied.Index && r.index.Charter().Version <= r.charters[0].Version
}

// follow applies the entries after the snapshot, committed or not. It checks the chain of hashes
// from the oldest stored entry, since the node may feed its peers from there.
func (r *replay) follow(store *disk.Store) error {
	snapshot := r.ledger.View().Applied
	passed := snapshot
	r.points = []ledger.Point{snapshot}
	first, last := store.Bounds()
	if first <= min(snapshot.Index, last) {
		oldest, err := store.Read(first, 0)
		if err != nil {
			return blame(first, err)
		}
		passed = ledger.Point{Term: oldest[0].Term, Index: first, Chain: oldest[0].Chain}
	}
	err := host.Replay(store, passed, func(e *ledger.Entry) (err error) {
		if e.Index > snapshot.Index {
			err = r.apply(e)
		} else if e.Index == snapshot.Index && e.Point != snapshot {
			err = &Fault{First: first, Last: e.Index, Problem: "they do not lead to the cosigned snapshot"}
		}
		passed = e.Point
		return err
	})
	return blame(passed.Index+1, err)
}

// blame turns a failure to read an entry into its Fault.
func blame(entry uint64, err error) error {
	if _, isFault := errors.AsType[*Fault](err); err == nil || isFault || unreadable(err) {
		return err
	}
	return faultAt(entry, "it breaks the chain of hashes: %v", err)
}

func (r *replay) apply(e *ledger.Entry) error {
	outcome := r.ledger.Apply(e)
	r.noteCharter()
	switch {
	case outcome.Outdated != nil:
		return outcome.Outdated
	case outcome.Forged && !r.lapsed(e):
		return faultAt(e.Index, "it is malformed, or not signed by the node that it names; replicas skip such an entry")
	case outcome.Forged:
		r.report.Lapsed++
	case outcome.Checkpoint != nil:
		if err := r.checkpoint(e.Index, outcome.Checkpoint, outcome.Previous); err != nil {
			return err
		}
	case e.Kind == ledger.KindPayload && len(e.Data) > 0:
		r.report.Batches++
	}
	if err := r.sky.check(); err != nil {
		return faultAt(e.Index, "%v", err)
	}
	r.report.Last, r.points = e.Index, append(r.points, e.Point)
	return nil
}

func (r *replay) noteCharter() {
	if c := r.index.Charter(); c != r.charters[len(r.charters)-1] {
		r.charters = append(r.charters, c)
	}
}

func (r *replay) nodes() map[string]bool {
	names := map[string]bool{}
	for _, c := range append(slices.Clip(r.charters), r.first) {
		for _, provider := range c.Providers {
			for _, n := range provider.Nodes {
				names[n.Name] = true
			}
		}
	}
	return names
}

// lapsed reports whether a skipped entry was well signed under another charter,
// as happens to one that is on its way while a key is replaced.
func (r *replay) lapsed(e *ledger.Entry) bool {
	var (
		statement ledger.Statement
		signer    string
		signature []byte
		payload   wire.Payload
	)
	if claim := ledger.ClaimIn(e); e.Kind == ledger.KindSeats && claim != nil {
		statement, signer, signature = r.notary.Claim(claim), claim.Node, claim.Signature
	} else if payload.UnmarshalVT(e.Data) == nil && payload.Batch != nil && len(payload.Batch.Commands) <= ledger.MaxBatchCommands {
		statement, signer, signature = r.notary.Batch(payload.Batch), payload.Batch.Node, payload.Batch.Signature
	}
	return slices.ContainsFunc(append(slices.Clip(r.charters), r.first), func(c *charter.Charter) bool {
		return r.notary.Signer(node.IndexRoster(c), statement, signer, signature) != ""
	})
}

// checkpoint records the replay's own statement, and compares the certificate
// that the entry carries with the statement for that earlier entry.
func (r *replay) checkpoint(at uint64, own, carried *wire.Certificate) error {
	r.statements[at] = own
	// A provider that has been admitted has no seat until it starts.
	if seats := len(r.ledger.View().Seats.Current); seats/2+1 >= r.index.Charter().Majority() {
		r.unsigned++
	}
	if about := carried.GetPoint().GetIndex(); about > r.report.Cosigned {
		from := r.report.Cosigned + 1
		mine := r.statements[about]
		signers, majority := signersOf(r.notary, carried, r.charters)
		if !majority {
			return faultAt(at, "the certificate that it carries lacks a majority's signatures")
		}
		if mine == nil || ledger.PointOf(mine.Point) != ledger.PointOf(carried.Point) {
			return &Fault{First: from, Last: min(about, at), Problem: "they are not the entries that a majority signed"}
		}
		if !sameState(mine, carried) {
			return &Fault{First: from, Last: about, Problem: "replaying them gives another state than the one that a majority signed"}
		}
		r.accept(carried, signers)
	}
	if r.unsigned > maxUnsigned {
		return &Fault{First: r.report.Cosigned + 1, Last: at, Problem: "no majority has signed any of the checkpoints among them"}
	}
	return nil
}

func sameState(a, b *wire.Certificate) bool {
	return bytes.Equal(a.MachineHash, b.MachineHash) && bytes.Equal(a.LedgerHash, b.LedgerHash)
}

// accept counts a checkpoint that a majority signed and the replay matches.
func (r *replay) accept(cert *wire.Certificate, signers []string) {
	if r.trusted != nil && !r.vouched {
		r.vouched = r.notary.Cosigned(node.IndexRoster(r.trusted), cert)
	}
	r.report.Checkpoints++
	r.report.Cosigned, r.report.Signers, r.unsigned = cert.GetPoint().GetIndex(), signers, 0
}

// signersOf returns the providers that signed a statement with a key from any of
// the charters, and whether they are a majority of one. Signatures gathered
// while a key is replaced can belong to two charters.
func signersOf(notary ledger.Notary, cert *wire.Certificate, charters []*charter.Charter) (signers []string, majority bool) {
	for _, c := range slices.Backward(charters) {
		if len(signers) < len(cert.GetSignatures()) {
			signers = append(signers, notary.Cosigners(node.IndexRoster(c), cert)...)
			slices.Sort(signers)
			signers = slices.Compact(signers)
		}
	}
	return signers, slices.ContainsFunc(charters, func(c *charter.Charter) bool {
		members := slices.DeleteFunc(slices.Clone(signers), func(id string) bool { return c.Provider(id) == nil })
		return len(members) >= c.Majority()
	})
}

func (r *replay) summary() *Report {
	report := r.report
	if now := r.index.Now(); now != 0 {
		report.PoolTime = time.UnixMicro(now).UTC()
	}
	entries, _ := r.index.All()
	for e := range entries {
		if e.Kind == index.Reservation {
			report.Reservations++
		}
	}
	return &report
}
