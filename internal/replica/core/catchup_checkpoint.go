package core

// This file has seats compare their states, and gives snapshots the signatures that let a rival take them.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// checkpoints makes seats state, under their signatures, what they have applied.
//
// About once a second the leader logs a checkpoint. Each seat signs the hashes
// of its log and state there and sends that to the others directly. A majority
// of equal statements is a certificate, which the next checkpoint carries to
// mirrors and into the stored log. The checkpoint is then cosigned.
type checkpoints struct {
	own     []*wire.Certificate // this node's latest statements, unsigned
	tallies []*tally
	pending *wire.Certificate // a majority's, for an entry not yet applied here

	cosigned   *wire.Certificate // the newest that this node matches
	signers    []string
	cosignedAt time.Duration
	unsaved    bool // cosigned has not yet been offered for a snapshot

	// voided is the first entry that was skipped for its panic. The pool may once have applied it, so the log or a peer may
	// bring certificates of the states that followed, up to voidedThrough: where the log ended at the last such entry.
	// This node may have been behind then, so that grows with its log until the read round voidedIn is fresh.
	voided, voidedThrough, voidedIn uint64

	// agreed counts by seats, and cosigned by parties. They differ while a new party has no seat.
	agreed     uint64 // the newest that a majority of seats signed as this node does
	agreedAt   time.Duration
	uncosigned int // checkpoints applied since

	seenAt        time.Duration // when one was last applied, or there was cause for none
	proposedAt    time.Duration
	proposedIndex uint64
}

// tally gathers signatures on one statement.
type tally struct {
	statement ledger.Statement
	cert      *wire.Certificate
	parties   []string
}

const (
	keptCheckpoints = 8
	// maxCertificates is how many a party may have checked in each checkpointEvery.
	maxCertificates = 16
	// maxUncosigned is more than an honest leader logs in uncosignedFor. Seats cannot cosign a flood.
	maxUncosigned = 4 * keptCheckpoints
)

func (cu *catchUp) beatCheckpoint() {
	k := &cu.checkpoint
	if cu.Notary.Trusted || cu.leading() || !cu.election.led() || cu.replaying() || !cu.reads.caughtUp() {
		k.seenAt, k.uncosigned = cu.now, 0
	} else if cu.now-k.seenAt > max(uncosignedFor-checkpointEvery, 2*cu.timing.timeout) {
		// A leader that logs no checkpoints could keep two branches going unnoticed. It can make seats
		// notice the gap at different times, so each distrusts it for long enough that all overlap.
		// The wait stretches with the timeout, since a checkpoint may need two syncs of a slow disk.
		cu.election.distrustLeaderFor(uncosignedFor)
	}
	idle := cu.Notary.Trusted && cu.log.last().Index == k.proposedIndex
	if !cu.leading() || idle || cu.seating.holdsUpCheckpoint(k.proposedAt+checkpointEvery) {
		return
	}
	if !cu.every(&k.proposedAt, checkpointEvery) {
		return
	}
	data := ledger.Encode(&wire.Payload{Checkpoint: &wire.Checkpoint{Previous: k.cosigned}})
	k.proposedIndex = cu.order.appendOwn(data)
}

// replaying reports whether the machine has a long way to go through the log.
func (cu *catchUp) replaying() bool { return cu.commit-cu.view.Applied.Index > 1<<14 }

func signedBy(cert *wire.Certificate, signatures ...*wire.Signature) *wire.Certificate {
	return &wire.Certificate{Point: cert.Point, MachineHash: cert.MachineHash, LedgerHash: cert.LedgerHash, Signatures: signatures}
}

// cosigned signs one of this node's statements. The signature also says whether its entry is certified yet.
func (cu *catchUp) cosigned(own *wire.Certificate) *wire.Certificate {
	return signedBy(own, cu.Notary.Cosign(own, own.Point.Index <= cu.certified))
}

// onCheckpoint takes this node's own statement, and the certificate that the entry carried.
func (cu *catchUp) onCheckpoint(own, previous *wire.Certificate) {
	k := &cu.checkpoint
	if cu.reads.fresh < k.voidedIn {
		k.voidedThrough = max(k.voidedThrough, cu.log.last().Index)
	}
	k.uncosigned++
	if k.uncosigned <= maxUncosigned {
		k.seenAt = cu.now
	}
	cu.offerToSave()
	k.own = append(k.own[max(0, len(k.own)+1-keptCheckpoints):], own)
	if cu.Notary.Trusted {
		cu.keepCosigned(own, nil)
		cu.tellSiblings(own)
		return
	}
	if previous != nil && previous.GetPoint().GetIndex() >= k.cosigned.GetPoint().GetIndex() && !cu.replaying() {
		cu.tallyAll(previous)
	}
	for _, t := range k.tallies {
		cu.judge(t)
	}
	if !cu.counts() || cu.replaying() { // a node that is replaying its log has nothing new to say
		return
	}
	signed := cu.cosigned(own)
	for _, seat := range cu.view.Seats.All() {
		if p := cu.peers.byName[seat.Node]; p != nil {
			cu.sendCertificate(p, signed)
		}
	}
	// While a newcomer has no seat, the log may carry no certificate to the nodes that could take one.
	for _, p := range cu.peers.list {
		if len(cu.known.Parties) > len(cu.view.Seats.Current) && cu.now < p.listenUntil && cu.view.Seats.OfNode(p.name).Member == 0 {
			cu.sendCertificate(p, signed)
		}
	}
	cu.tallyAll(signed)
}

// onVoid takes the index of an entry that was skipped for its panic.
func (cu *catchUp) onVoid(index uint64) {
	k := &cu.checkpoint
	k.voided, k.voidedThrough = cmp.Or(k.voided, index), max(cu.commit, cu.log.last().Index)
	k.voidedIn = cu.reads.wantFresh()
	cu.write(Write{Sync: true}) // A later start may begin at a snapshot past the entry.
}

// predatesVoid reports whether a certificate may be from before an entry was voided.
func (cu *catchUp) predatesVoid(cert *wire.Certificate) bool {
	k, at := &cu.checkpoint, cert.GetPoint().GetIndex()
	return k.voided != 0 && k.voided <= at && at <= k.voidedThrough
}

func (cu *catchUp) sendCertificate(p *peer, cert *wire.Certificate) {
	env := cu.envelope(p, 0)
	env.Certificates = append(env.Certificates, cert)
}

func (cu *catchUp) onPeerCertificate(p *peer, cert *wire.Certificate) {
	if cu.every(&p.limits.certificatesAt, checkpointEvery) {
		p.limits.certificates = 0
	}
	p.limits.certificates++
	if p.limits.certificates > maxCertificates || cert.GetPoint() == nil {
		return
	}
	if cu.Notary.Trusted {
		p.stated = cert
		cu.compareSibling(p)
		return
	}
	cu.tallyAll(cert)
	if _, conflict := cu.compare(cert); conflict && cu.checkpoint.cosigned != nil && cu.every(&p.limits.conflictAt, checkpointEvery) {
		cu.sendCertificate(p, cu.checkpoint.cosigned) // show it what a majority signed
	}
}

// tallyAll counts a statement's valid signatures.
func (cu *catchUp) tallyAll(cert *wire.Certificate) {
	k := &cu.checkpoint
	statement := cu.Notary.Checkpoint(cert)
	i := slices.IndexFunc(k.tallies, func(t *tally) bool { return t.statement == statement })
	t := &tally{statement: statement, cert: signedBy(cert)}
	if i >= 0 {
		t = k.tallies[i]
	}
	roster, before := cu.known, len(t.parties)
	for _, sig := range cert.Signatures[:min(len(cert.Signatures), len(roster.Parties))] {
		if party, _ := roster.Find(sig.GetNode()); party == nil || slices.Contains(t.parties, party.ID) {
			continue
		}
		if party := cu.Notary.Cosigner(roster, cert, sig); party != "" {
			t.parties = append(t.parties, party)
			t.cert = signedBy(t.cert, append(slices.Clip(t.cert.Signatures), sig)...)
		}
	}
	if len(t.parties) > before {
		cu.findSecondHistory(t.cert)
	}
	if i < 0 && len(t.parties) > 0 {
		k.tallies = append(k.tallies[max(0, len(k.tallies)+1-4*maxCertificates):], t)
	}
	cu.judge(t)
}

// findSecondHistory raises an alarm if a signer of a statement has called another history certified too.
func (cu *catchUp) findSecondHistory(cert *wire.Certificate) {
	for _, other := range cu.checkpoint.tallies {
		if liar := cu.Notary.CertifiedBoth(cu.known, cert, other.cert); liar != "" {
			cu.alarm(Alarm{
				Kind: AlarmConflict, Party: liar, Message: fmt.Sprintf("%s signed two histories as certified at entry %d", liar, cert.Point.Index),
				Evidence: ledger.Encode(&wire.Evidence{Group: cu.Notary.Group, Certificates: []*wire.Certificate{cert, other.cert}}),
			})
			return
		}
	}
}

// compare says whether a statement matches this node's, or contradicts it.
// Neither holds for an entry that is not applied yet, long forgotten, or on another branch.
func (cu *catchUp) compare(cert *wire.Certificate) (match, conflict bool) {
	for _, own := range cu.checkpoint.own {
		if own.Point.GetIndex() == cert.GetPoint().GetIndex() && ledger.PointOf(own.Point) == ledger.PointOf(cert.GetPoint()) {
			match = ledger.SameCheckpoint(own, cert)
			return match, !match
		}
	}
	return false, false
}

// recentSigners lists the parties that signed either of the two newest statements that this node matches.
// The last to arrive need not be those: a seat that replays its log after an outage signs checkpoints that
// are long forgotten here, and a signature can come before its entry does.
func (cu *catchUp) recentSigners() (parties []string) {
	matched := slices.DeleteFunc(slices.Clone(cu.checkpoint.tallies), func(t *tally) bool {
		match, _ := cu.compare(t.cert)
		return !match
	})
	slices.SortFunc(matched, func(a, b *tally) int { return cmp.Compare(b.cert.Point.Index, a.cert.Point.Index) })
	for _, t := range matched[:min(2, len(matched))] {
		parties = append(parties, t.parties...)
	}
	return parties
}

// judge compares a statement that peers have signed with this node's own. If they differ, the
// signers are at fault, unless they are a majority: then this node is.
func (cu *catchUp) judge(t *tally) {
	k := &cu.checkpoint
	majority := len(t.parties) >= ledger.Majority(len(cu.known.Parties))
	match, conflict := cu.compare(t.cert)
	if match && t.cert.Point.Index > k.agreed && cu.mostSeats(t.parties) {
		k.agreed, k.agreedAt, k.uncosigned = t.cert.Point.Index, cu.now, 0
	}
	switch {
	case match && majority:
		cu.keepCosigned(t.cert, t.parties)
	case conflict && cu.predatesVoid(t.cert): // Nobody need be at fault. A true divergence shows at a later checkpoint too.
	case conflict && majority:
		cu.diverged(t.cert)
	case conflict:
		for _, party := range t.parties {
			cu.alarm(Alarm{Kind: AlarmConflict, Party: party, Evidence: cu.evidence(t.cert),
				Message: fmt.Sprintf("%s signed a different state at entry %d", party, t.cert.Point.Index)})
		}
	case majority && k.pending == nil && t.cert.Point.Index > cu.view.Applied.Index:
		k.pending = t.cert
	}
}

func (cu *catchUp) mostSeats(parties []string) bool {
	signed := 0
	for _, seat := range cu.view.Seats.Current {
		if slices.Contains(parties, seat.Party) {
			signed++
		}
	}
	return signed >= ledger.Majority(len(cu.view.Seats.Current))
}

func (cu *catchUp) checkPendingCertificate() {
	k := &cu.checkpoint
	if cert := k.pending; cert != nil && cert.Point.Index <= cu.view.Applied.Index {
		k.pending = nil
		cu.tallyAll(cert)
	}
}

func (cu *catchUp) keepCosigned(cert *wire.Certificate, signers []string) {
	k := &cu.checkpoint
	old := k.cosigned.GetPoint().GetIndex()
	if cert.Point.Index > old {
		k.cosignedAt, k.unsaved = cu.now, true
	}
	if cert.Point.Index >= old {
		k.cosigned, k.signers = cert, signers
	}
	if cu.Notary.Trusted || len(k.signers) >= len(cu.known.Parties) || k.cosigned.Point.Index < k.own[len(k.own)-1].Point.Index {
		cu.offerToSave()
	}
}

// offerToSave hands on the newest certificate, once every party has signed it or
// the next checkpoint has come. With a bare majority's signatures, one replaced
// key would make a snapshot useless to a node that missed the change.
func (cu *catchUp) offerToSave() {
	k := &cu.checkpoint
	if k.unsaved && k.cosigned.Point.Index <= cu.writer.written { // a snapshot must not overtake the log
		cu.out.Cosigned, cu.out.Certified, k.unsaved = k.cosigned, cu.certified, false
	}
}
