package core

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// checkpoints makes seats state, under their signatures, what they have applied.
//
// About once a second the leader logs a checkpoint. Each seat signs the hashes
// of its log and state there and sends that to the others directly. A majority
// of equal statements is a certificate, which the next checkpoint carries to
// mirrors and into the stored log.
type checkpoints struct {
	own     []*wire.Certificate // this node's latest statements, unsigned
	tallies []*tally
	pending *wire.Certificate // a majority's, for an entry not yet applied here

	certified   *wire.Certificate // the newest that this node matches
	signers     []string
	certifiedAt time.Duration
	unsaved     bool // certified has not yet been offered for a snapshot

	// A majority of seats is fewer than one of parties while a newcomer has no seat.
	agreed      uint64 // the newest that a majority of seats signed as this node does
	agreedAt    time.Duration
	uncertified int // checkpoints applied since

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
	// maxUncertified is more than an honest leader logs in uncertifiedFor. Seats cannot cosign a flood.
	maxUncertified = 4 * keptCheckpoints
)

func (c *Core) beatCheckpoint() {
	k := &c.checkpoint
	if c.Notary.Trusted || c.leading() || !c.led() || c.replaying() || !c.caughtUp() {
		k.seenAt, k.uncertified = c.now, 0
	} else if c.now-k.seenAt > uncertifiedFor-checkpointEvery {
		// Without checkpoints, nothing holds it to one history. It can make seats see
		// that at different times, so each waits until all the others' limits have passed.
		c.distrustLeader()
		c.election.distrustUntil = max(c.election.distrustUntil, c.now+uncertifiedFor)
	}
	idle := c.Notary.Trusted && c.log.last().Index == k.proposedIndex
	if !c.leading() || idle || !c.every(&k.proposedAt, checkpointEvery) {
		return
	}
	data := ledger.Encode(&wire.Payload{Checkpoint: &wire.Checkpoint{Previous: k.certified}})
	c.intake.queue = append(c.intake.queue, &raftpb.Entry{Data: data})
	k.proposedIndex = c.log.last().Index + uint64(len(c.intake.queue))
}

// replaying reports whether the machine has a long way to go through the log.
func (c *Core) replaying() bool { return c.commit-c.view.Applied.Index > 1<<14 }

func signedBy(cert *wire.Certificate, signatures ...*wire.Signature) *wire.Certificate {
	return &wire.Certificate{Point: cert.Point, MachineHash: cert.MachineHash, LedgerHash: cert.LedgerHash, Signatures: signatures}
}

// cosigned returns one of this node's statements under its signature, in the tier that it now has.
func (c *Core) cosigned(own *wire.Certificate) *wire.Certificate {
	return signedBy(own, c.Notary.Cosign(own, own.Point.Index <= c.certified))
}

// onCheckpoint takes this node's own statement, and the certificate that the entry carried.
func (c *Core) onCheckpoint(own, previous *wire.Certificate) {
	k := &c.checkpoint
	if k.uncertified++; k.uncertified <= maxUncertified {
		k.seenAt = c.now
	}
	c.offerToSave()
	k.own = append(k.own[max(0, len(k.own)+1-keptCheckpoints):], own)
	if c.Notary.Trusted {
		c.certify(own, nil)
		return
	}
	if previous != nil && previous.GetPoint().GetIndex() >= k.certified.GetPoint().GetIndex() && !c.replaying() {
		c.tallyAll(previous)
	}
	for _, t := range k.tallies {
		c.judge(t)
	}
	if !c.counts() || c.replaying() { // a node that is replaying its log has nothing new to say
		return
	}
	signed := c.cosigned(own)
	for _, seat := range c.view.Seats.All() {
		if p := c.peers.byName[seat.Node]; p != nil {
			c.sendCertificate(p, signed)
		}
	}
	// While a newcomer has no seat, the log may carry no certificate to the nodes that could take one.
	for _, p := range c.peers.list {
		if len(c.known.Parties) > len(c.view.Seats.Current) && c.now < p.listenUntil && c.view.Seats.OfNode(p.name).Member == 0 {
			c.sendCertificate(p, signed)
		}
	}
	c.tallyAll(signed)
}

func (c *Core) sendCertificate(p *peer, cert *wire.Certificate) {
	env := c.envelope(p, 0)
	env.Certificates = append(env.Certificates, cert)
}

func (c *Core) onPeerCertificate(p *peer, cert *wire.Certificate) {
	if c.every(&p.limits.certificatesAt, checkpointEvery) {
		p.limits.certificates = 0
	}
	if p.limits.certificates++; p.limits.certificates > maxCertificates || c.Notary.Trusted || cert.GetPoint() == nil {
		return
	}
	c.tallyAll(cert)
	if _, conflict := c.compare(cert); conflict && c.checkpoint.certified != nil && c.every(&p.limits.conflictAt, checkpointEvery) {
		c.sendCertificate(p, c.checkpoint.certified) // show it what a majority signed
	}
}

// tallyAll counts a statement's valid signatures.
func (c *Core) tallyAll(cert *wire.Certificate) {
	k := &c.checkpoint
	statement := c.Notary.Checkpoint(cert)
	i := slices.IndexFunc(k.tallies, func(t *tally) bool { return t.statement == statement })
	t := &tally{statement: statement, cert: signedBy(cert)}
	if i >= 0 {
		t = k.tallies[i]
	}
	roster, before := c.known, len(t.parties)
	for _, sig := range cert.Signatures[:min(len(cert.Signatures), len(roster.Parties))] {
		if party, _ := roster.Find(sig.GetNode()); party == nil || slices.Contains(t.parties, party.ID) {
			continue
		}
		if party := c.Notary.Cosigner(roster, cert, sig); party != "" {
			t.parties = append(t.parties, party)
			t.cert = signedBy(t.cert, append(slices.Clip(t.cert.Signatures), sig)...)
		}
	}
	if len(t.parties) > before {
		c.findSecondHistory(t.cert)
	}
	if i < 0 && len(t.parties) > 0 {
		k.tallies = append(k.tallies[max(0, len(k.tallies)+1-4*maxCertificates):], t)
	}
	c.judge(t)
}

// findSecondHistory raises an alarm if a signer of a statement has called another history certified too.
func (c *Core) findSecondHistory(cert *wire.Certificate) {
	for _, other := range c.checkpoint.tallies {
		if liar := c.Notary.CertifiedBoth(c.known, cert, other.cert); liar != "" {
			c.alarm(Alarm{
				Kind: AlarmConflict, Party: liar, Message: fmt.Sprintf("%s signed two histories as certified at entry %d", liar, cert.Point.Index),
				Evidence: ledger.Encode(&wire.Evidence{Group: c.Notary.Group, Certificates: []*wire.Certificate{cert, other.cert}}),
			})
			return
		}
	}
}

// compare says whether a statement matches this node's, or contradicts it.
// Neither holds for an entry that is not applied yet, long forgotten, or on another branch.
func (c *Core) compare(cert *wire.Certificate) (match, conflict bool) {
	for _, own := range c.checkpoint.own {
		if ledger.PointOf(own.Point) == ledger.PointOf(cert.GetPoint()) {
			match = c.Notary.Checkpoint(own) == c.Notary.Checkpoint(cert)
			return match, !match
		}
	}
	return false, false
}

func (c *Core) judge(t *tally) {
	k := &c.checkpoint
	majority := len(t.parties) >= ledger.Majority(len(c.known.Parties))
	match, conflict := c.compare(t.cert)
	if match && t.cert.Point.Index > k.agreed && c.mostSeats(t.parties) {
		k.agreed, k.agreedAt, k.uncertified = t.cert.Point.Index, c.now, 0
	}
	switch {
	case match && majority:
		c.certify(t.cert, t.parties)
	case conflict && majority:
		c.diverged(t.cert)
	case conflict:
		for _, party := range t.parties {
			c.alarm(Alarm{Kind: AlarmConflict, Party: party, Evidence: c.evidence(t.cert),
				Message: fmt.Sprintf("%s signed a different state at entry %d", party, t.cert.Point.Index)})
		}
	case majority && k.pending == nil && t.cert.Point.Index > c.view.Applied.Index:
		k.pending = t.cert
	}
}

func (c *Core) mostSeats(parties []string) bool {
	signed := 0
	for _, seat := range c.view.Seats.Current {
		if slices.Contains(parties, seat.Party) {
			signed++
		}
	}
	return signed >= ledger.Majority(len(c.view.Seats.Current))
}

func (c *Core) checkPendingCertificate() {
	k := &c.checkpoint
	if cert := k.pending; cert != nil && cert.Point.Index <= c.view.Applied.Index {
		k.pending = nil
		c.tallyAll(cert)
	}
}

func (c *Core) certify(cert *wire.Certificate, signers []string) {
	k := &c.checkpoint
	old := k.certified.GetPoint().GetIndex()
	if cert.Point.Index > old {
		k.certifiedAt, k.unsaved = c.now, true
	}
	if cert.Point.Index >= old {
		k.certified, k.signers = cert, signers
	}
	if c.Notary.Trusted || len(k.signers) >= len(c.known.Parties) || k.certified.Point.Index < k.own[len(k.own)-1].Point.Index {
		c.offerToSave()
	}
}

// offerToSave hands on the newest certificate, once every party has signed it or
// the next checkpoint has come. With a bare majority's signatures, one replaced
// key would make a snapshot useless to a node that missed the change.
func (c *Core) offerToSave() {
	k := &c.checkpoint
	if k.unsaved && k.certified.Point.Index <= c.writer.written { // a snapshot must not overtake the log
		c.out.Certified, k.unsaved = k.certified, false
	}
}
