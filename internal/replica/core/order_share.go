package core

// This file keeps one party's commands from queueing in the log ahead of everyone else's.
//
// Each party's share is one second of work in every second, as the machine counts work (see
// ledger.Weigher). The leader holds a party's batches back to that pace. So a flood waits at the
// leader, where other parties' batches pass it. A batch is priced in three steps: by the party's
// recent commands when it is appended, by what preparing it cost, and by what applying it cost.
// Only a few commands may be between the first two, so a party gains little by turning costly at once.
//
// Within a party's lane its nodes take turns. So each sees its batches land while the lane moves, and
// none takes its siblings' burst for censorship.
//
// Every seat keeps the same accounts. It complains of a leader whose party has overdrawn in its own terms
// (election_slow.go), and relays a party's batches only at a pace that the leader never holds back.
// So holding a flood back is never taken for censorship.
//
// All this decides only when a batch is appended. With a machine that counts no work, nothing waits.

import (
	"slices"
	"sort"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

const (
	// maxRivalsCommands is the most commands in a batch among rivals. One processor prepares a whole batch.
	maxRivalsCommands = 32
	// maxUnprepared is the most commands of a lane that the leader has appended and not yet prepared.
	// While a lane waits for that, the leader looks again after lookAgain.
	maxUnprepared, lookAgain = 4 * maxRivalsCommands, 500 * time.Microsecond
	// byteWork is the price of sending, hashing and saving a byte.
	byteWork = 10 * time.Nanosecond
	// laneBurst is the work that a party may have appended at once, and allowedDebt what it may owe.
	laneBurst, allowedDebt = 4 * time.Millisecond, 25 * time.Millisecond
	// longestDebt is the most that a party can owe.
	longestDebt = time.Second
	// A party overdraws once it owes overdraft at twice its share. That counts against it for overdrawnFor.
	overdraft, overdrawnFor = 100 * time.Millisecond, 5 * time.Second
	// A seat relays a party's batches at one part in relayParts of its share.
	relayParts = 4
	// pricedOver is about how many commands set a party's price.
	pricedOver = 4 * maxRivalsCommands
)

// share is what a party's commands have cost this node.
type share struct {
	price time.Duration // the mean work of its recent commands
	// These are the times at which it has repaid its work at its share, and its relays.
	repaidAt, relayedAt time.Duration
	// These have the work that it has appended itself, as that was committed and as it was applied.
	committed, applied debt
	overdrawnUntil     time.Duration
}

// debt is work that is repaid at twice a party's share.
type debt struct{ repaidAt time.Duration }

func (d *debt) add(at, work time.Duration) (owed time.Duration) {
	d.repaidAt = min(max(d.repaidAt, at)+work/2, at+longestDebt)
	return d.repaidAt - at
}

// lane holds the batches of one party that another, or itself, has sent to the leader.
// No signature has been checked, so what one party sends never uses up another's lane.
type lane struct {
	from, origin string
	held         []heldBatch // by turn
	turn         uint64      // of the last batch that left
	bytes        int
	unprepared   []sentBatch
	nextAt       time.Duration
}

type heldBatch struct {
	data        []byte
	fingerprint uint64
	commands    int
	node        string
	turn        uint64
}

// sentBatch is a batch that has left its lane for a place in the log, at a price for its commands.
type sentBatch struct {
	index    uint64
	commands int
	price    time.Duration
}

// commandsIn counts a batch's commands, and reports whether an honest rival could have sent it.
func commandsIn(data []byte) (int, bool) {
	var p wire.Payload
	if p.UnmarshalVTUnsafe(data) != nil || p.Batch.GetNode() != string(senderOf(data)) {
		return 0, false
	}
	return len(p.Batch.GetCommands()), len(p.Batch.GetCommands()) <= maxRivalsCommands
}

func (od *ordering) shareOf(party string) *share {
	if od.shares[party] == nil {
		od.shares[party] = new(share)
	}
	return od.shares[party]
}

func (s *share) estimate(commands, bytes int) time.Duration {
	return s.price*time.Duration(commands) + byteWork*time.Duration(bytes)
}

// charge takes in what a batch has cost. Anyone can resend a batch, so only one that was applied is owed for.
func (od *ordering) charge(entry ledger.Point, c ledger.Cost) {
	if !c.Applied {
		od.noteWaste(c.Bytes)
	}
	if c.Work == 0 {
		return
	}
	if od.shares == nil {
		od.shares = map[string]*share{}
	}
	s := od.shareOf(c.Party)
	s.price += (c.Work - s.estimate(c.Commands, 0)) / time.Duration(max(c.Commands, pricedOver))
	if !c.Applied {
		return
	}
	work := c.Work + byteWork*time.Duration(c.Bytes)
	s.repaidAt = min(max(s.repaidAt, od.now)+work, od.now+longestDebt)
	if !od.ledTerm(c.Party, entry.Term) { // Its pace was another leader's doing.
		return
	}
	committedAt := od.now
	if entry.Index > od.log.base.Index && od.log.has(entry) {
		committedAt = od.log.at(entry.Index).ReleasedAt
	}
	// A machine that has paused applies work faster than it was committed, and so does a node that is catching up.
	owed := min(s.committed.add(committedAt, work), s.applied.add(od.now, work))
	if owed > overdraft && od.catchUp.source == nil {
		s.overdrawnUntil = od.now + overdrawnFor
	}
}

// ledTerm reports whether a term is that of one of a party's nodes.
func (od *ordering) ledTerm(party string, term uint64) bool {
	return slices.ContainsFunc(od.view.Roster.Parties, func(p ledger.Party) bool {
		return p.ID == party && slices.ContainsFunc(p.Nodes, func(n ledger.Node) bool { return ledger.Owns(n.Name, term) })
	})
}

// overdrawn reports whether a peer's party has lately taken more than its share, by its work or by its waste.
func (od *ordering) overdrawn(p *peer) bool {
	return p != nil && (od.now < od.waste.blamedUntil[p.party] || od.shares[p.party] != nil && od.now < od.shares[p.party].overdrawnUntil)
}

// mayRelay reports whether a party's batch is within the pace at which this seat relays.
func (od *ordering) mayRelay(party string, data []byte) bool {
	if od.shares == nil {
		return true
	}
	s := od.shareOf(party)
	commands, ok := commandsIn(data)
	if !ok || max(s.repaidAt, s.relayedAt)-od.now > allowedDebt {
		return false
	}
	s.relayedAt = max(s.relayedAt, od.now) + relayParts*s.estimate(commands, len(data))
	return true
}

// hold puts a batch in its lane, at the leader. Its sender offers again one that is dropped.
func (od *ordering) hold(from, origin string, data []byte, patience time.Duration) {
	in := &od.intake
	if od.shares == nil {
		od.enqueue(from, origin, data, fingerprint(data), patience)
		return
	}
	i := slices.IndexFunc(in.lanes, func(l *lane) bool { return l.from == from && l.origin == origin })
	if i < 0 {
		i, in.lanes = len(in.lanes), append(in.lanes, &lane{from: from, origin: origin})
	}
	l, sum := in.lanes[i], fingerprint(data)
	full := len(l.held) >= maxWaitingCommands || l.bytes > 2*maxWaitingBytes
	if full || in.remembers(sum) || slices.ContainsFunc(l.held, func(b heldBatch) bool { return b.fingerprint == sum }) {
		return
	}
	if commands, ok := commandsIn(data); ok {
		l.add(heldBatch{data: data, fingerprint: sum, commands: commands, node: string(senderOf(data))})
	}
}

// add gives a batch the turn after the last of its node's.
func (l *lane) add(b heldBatch) {
	b.turn = l.turn + 1
	for _, earlier := range slices.Backward(l.held) {
		if earlier.node == b.node {
			b.turn = earlier.turn + 1
			break
		}
	}
	i := sort.Search(len(l.held), func(i int) bool { return l.held[i].turn > b.turn })
	l.held, l.bytes = slices.Insert(l.held, i, b), l.bytes+len(b.data)
}

// dropOvertaken is for a batch that a seat has relayed. Those that its node had sent before it can no longer apply,
// and their commands will come again. Only the party's own lane shows which those are, with no signature to check.
func (in *intake) dropOvertaken(origin string, relayed heldBatch) {
	for _, l := range in.lanes {
		if l.from != origin || l.origin != origin {
			continue
		}
		i := slices.IndexFunc(l.held, func(b heldBatch) bool { return b.fingerprint == relayed.fingerprint })
		if i < 0 {
			return
		}
		own := l.held[i]
		l.held = slices.DeleteFunc(l.held, func(b heldBatch) bool {
			overtaken := b.node == own.node && b.turn <= own.turn
			if overtaken {
				l.bytes -= len(b.data)
			}
			return overtaken
		})
	}
}

// reprice charges a lane for what its batches have cost to prepare, and returns how many commands are left to prepare.
func (od *ordering) reprice(l *lane) (commands int) {
	l.unprepared = slices.DeleteFunc(l.unprepared, func(b sentBatch) bool {
		last := od.log.last().Index
		if b.index <= od.log.base.Index || b.index > last+uint64(len(od.intake.queue)) { // It is long applied, or was dropped.
			return true
		}
		if b.index > last || od.log.at(b.index).Work.Load() == 0 {
			commands += b.commands
			return false
		}
		l.nextAt += max(0, time.Duration(od.log.at(b.index).Work.Load())-b.price)
		return true
	})
	return commands
}

// release passes the batches that are due from their lanes to the leader's queue.
func (od *ordering) release() {
	in := &od.intake
	for _, l := range in.lanes {
		for len(l.held) > 0 {
			b, s, unprepared := l.held[0], od.shareOf(l.origin), od.reprice(l)
			due := l.nextAt - laneBurst
			if l.from == l.origin {
				due = max(due, s.repaidAt-allowedDebt)
			}
			if unprepared+b.commands > maxUnprepared {
				due = max(due, od.now+lookAgain)
			}
			if od.now < due {
				od.out.wake(due)
				break
			}
			l.nextAt = max(l.nextAt, od.now) + s.estimate(b.commands, len(b.data))
			l.held, l.bytes, l.turn = slices.Delete(l.held, 0, 1), l.bytes-len(b.data), b.turn
			if l.from != l.origin {
				in.dropOvertaken(l.origin, b)
			}
			od.enqueue(l.from, l.origin, b.data, b.fingerprint, 0)
			l.unprepared = append(l.unprepared, sentBatch{od.log.last().Index + uint64(len(in.queue)), b.commands, s.estimate(b.commands, 0)})
		}
	}
}
