package core

// This file keeps a seat from voting with a disk that it has left behind.
//
// A mark proves only that its own machine has forgotten nothing. The node may since have run on another,
// and recovered there under the same id (seat_recover.go), which leaves no trace in the log. So its
// peers remember instead. A seat's tenure is its id and the term of its last recovery, and rides on all
// its messages. Each node stores the latest that it has heard from each peer, and ignores an earlier one.
//
// It also shows the sender the later tenure, which then returns as after a reboot. Only the seat's
// own key can make a tenure's seal, so no rival can unseat it with a tenure that it has made up.
//
// A node may have missed a recovery as a mirror, or have lost its disk since. So as it begins to vote, it
// takes over the tenures that its peers keep, on the word of a sibling or of two rivals.
//
// model/tenures.pml checks the rules.
//
// Invariants:
//
//   - A recovery ends only once every node that it hears from has synced its tenure.
//   - A node keeps no tenure above its own term, so the next recovery's is later than all that are kept.

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

type tenures struct {
	since uint64       // the term of the last recovery that this disk knows of
	own   *wire.Tenure // as last sent
	kept  map[string]*keptTenure
	// stored is what goes with each write. It is replaced, and never changed.
	stored []*wire.Tenure
}

// keptTenure is the latest tenure of one peer.
type keptTenure struct {
	*wire.Tenure
	syncAt time.Duration // when a synced write of it was asked for, or zero
}

func (t *tenures) load(stored *wire.State) {
	t.since, t.stored, t.kept = stored.RecoveredIn, stored.Tenures, map[string]*keptTenure{}
	for _, tenure := range stored.Tenures {
		t.kept[tenure.Node] = &keptTenure{Tenure: tenure}
	}
}

func (st *seating) seal(member, term uint64) uint64 {
	mac := hmac.New(sha256.New, st.Notary.Key)
	mac.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte("airpact tenure "+st.Notary.Group), member), term))
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

// tenure returns the one under which this node votes or is about to, or nil.
func (st *seating) tenure() *wire.Tenure {
	t, member := &st.tenures, st.member
	if st.recovery.target != 0 {
		member = st.view.Seats.OfNode(st.Notary.Node).Member
	}
	if member == 0 {
		return nil
	}
	if t.own.GetMember() != member || t.own.Term != t.since {
		t.own = &wire.Tenure{Member: member, Term: t.since, Seal: st.seal(member, t.since)}
	}
	return t.own
}

// current reports whether a message may be taken, which it may not if it comes from a disk that its node has left behind.
func (st *seating) current(p *peer, env *wire.Envelope) bool {
	if later := env.LaterTenure; later != nil {
		st.onLaterTenure(p, later)
	}
	kept, says := st.tenures.kept[p.name], env.Tenure
	if kept == nil || says == nil || says.Member != kept.Member || says.Term >= kept.Term {
		return true
	}
	if st.every(&p.outdatedAt, st.timing.heartbeat) {
		st.envelope(p, 0).LaterTenure = kept.Tenure
	}
	return false
}

func (st *seating) onLaterTenure(p *peer, later *wire.Tenure) {
	own := st.tenure()
	if own == nil || later.Member != own.Member || later.Term <= own.Term || !st.trusts(p) && later.Seal != st.seal(later.Member, later.Term) {
		return
	}
	st.Logger.Warn("this node has recovered on another disk since it last used this one", "witness", p.name)
	st.tenures.since, st.TrustDisk = later.Term, false
	st.recovery.restart()
	st.becomeMember(0, 0, st.recovery.floor)
}

// keepTenure takes a peer's tenure. One that a recovery waits for is synced, and any other goes with the next write.
func (st *seating) keepTenure(p *peer, says *wire.Tenure) {
	if says.GetTerm() == 0 || says.Term > st.term {
		return
	}
	t := &st.tenures
	kept := t.kept[p.name]
	if kept != nil && says.Member < kept.Member && st.view.Seats.Has(kept.Member) {
		return
	}
	if kept == nil || says.Member != kept.Member || says.Term != kept.Term || says.Seal != kept.Seal {
		kept = &keptTenure{Tenure: &wire.Tenure{Node: p.name, Member: says.Member, Term: says.Term, Seal: says.Seal}}
		st.storeTenure(kept)
	}
	if p.status.GetTargetTerm() != 0 && kept.syncAt == 0 && st.every(&p.tenureSyncedAt, st.timing.heartbeat) {
		kept.syncAt = st.now
		st.write(Write{Sync: true})
	}
}

// storeTenure has a tenure go with every later write, in place of its node's last.
func (st *seating) storeTenure(kept *keptTenure) {
	t := &st.tenures
	t.kept[kept.Node], t.stored = kept, nil
	for _, name := range slices.Sorted(maps.Keys(t.kept)) {
		if st.needless(t.kept[name]) {
			delete(t.kept, name)
		} else {
			t.stored = append(t.stored, t.kept[name].Tenure)
		}
	}
}

// describeTenures is for a peer that has no vote. A mirror that this seat serves can get one only if this seat goes.
func (st *seating) describeTenures(p *peer, s *wire.Status) {
	staysMirror := p.status.GetDelegate() && !st.leaving && st.listed(st.Notary.Node)
	if p.status.GetMember() == 0 && !staysMirror {
		s.Tenures = st.tenures.stored
	}
}

// keptAt returns the tenure of a seat, as a peer says that it keeps it, or nil.
func keptAt(p *peer, seat ledger.Seat) *wire.Tenure {
	tenures := p.status.GetTenures()
	for _, tenure := range tenures[:min(len(tenures), maxSeatNodes)] {
		if tenure.GetMember() == seat.Member && tenure.Node == seat.Node {
			return tenure
		}
	}
	return nil
}

// inheritTenures runs as this node gets a member id, before that is stored.
func (st *seating) inheritTenures() {
	for _, seat := range st.view.Seats.All() {
		term := st.commits.believed(func(p *peer) uint64 { return keptAt(p, seat).GetTerm() })
		switch kept := st.tenures.kept[seat.Node]; {
		case seat.Node == st.Notary.Node || term == 0 || term > st.term:
		case kept != nil && kept.Member >= seat.Member && kept.Term >= term:
		default:
			witness := slices.IndexFunc(st.peers.list, func(p *peer) bool { return keptAt(p, seat).GetTerm() == term })
			seal := keptAt(st.peers.list[witness], seat).Seal
			st.storeTenure(&keptTenure{Tenure: &wire.Tenure{Node: seat.Node, Member: seat.Member, Term: term, Seal: seal}})
		}
	}
}

// needless reports whether a tenure's id has ended for good, and no recovery waits to hear that it is kept.
func (st *seating) needless(kept *keptTenure) bool {
	p := st.peers.byName[kept.Node]
	return st.ended(kept.Member) && st.certified >= st.view.Seats.At && (p == nil || p.status.GetTargetTerm() == 0)
}

// syncedTenure returns the term of a peer's tenure, if that survives a power loss here, or else zero.
func (st *seating) syncedTenure(p *peer) uint64 {
	kept, pending := st.tenures.kept[p.name], st.writer.pending
	if kept == nil || kept.syncAt == 0 || len(pending) > 0 && pending[0].since <= kept.syncAt {
		return 0
	}
	return kept.Term
}
