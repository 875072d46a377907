package core

import (
	"errors"
	"slices"
	"time"
)

// The ways in which a command can fail.
var (
	ErrNoMajority = errors.New("this node cannot reach a majority; nothing was proposed, so try again or use another node")
	ErrOverloaded = errors.New("too many commands are waiting; nothing was proposed, so try again shortly")
	ErrUnknown    = errors.New("the command was proposed but its outcome is unknown; repeat it to learn the outcome")
)

// Class says which commands go first, and which are shed first.
type Class uint8

// The classes.
const (
	Ordinary Class = iota
	Urgent
	// Reading is for a reading of a clock, whose result nobody awaits. Other nodes need it for as
	// long as they serve, so a seat takes it even while it cannot itself see what is committed.
	Reading
	// Meanwhile is for an ordinary command to a book, whose caller first waits for one in the pool.
	// The Core has SubmitWithin for it, since it does not know how long that takes.
	Meanwhile
)

// Status describes a replica for people and for metrics.
type Status struct {
	Ready    bool   // it has a leader and can prove itself fresh
	Voter    bool   // it holds its party's seat and counts toward majorities
	Moving   bool   // a seat is moving, and until that ends one fewer may fail
	Fetching bool   // a snapshot is on its way
	Leader   string // the live leader's node name, if there is one
	IsLeader bool
	Term     uint64
	Commit   uint64
	// Returning says that it holds a seat among rivals, and has yet to store the id to vote with. It can serve meanwhile.
	Returning bool
	// Certified is the part of Commit that no one liar can undo. While it lags, a
	// seat lists in Overdue the parties whose votes are missing.
	Certified uint64
	Overdue   []string
	// ForfeitedAt is a removal that too few providers have certified, after which this node certifies nothing, or zero.
	ForfeitedAt uint64
	// Slow lists the parties whose seats have slow disks or links, or have just stalled, which may include this node's own.
	Slow []string
	// Stalls says that its machine keeps stalling, and that it hears a majority of seats that are far steadier.
	// A mirror hears only its own seat, and compares itself with that.
	Stalls bool
	// Outdated says that it has stopped at a gate, for lack of a newer program.
	Outdated bool
	// Holder says that the pool names this node of a book, so that a sibling can recover from it alone.
	Holder bool
	// MemoryBytes is the size of the part of the log that is in memory.
	MemoryBytes int
	Applied     uint64
	Stale       time.Duration // since it last proved itself fresh, or started
	Waiting     string        // what it is waiting for, if it is not ready or its seat cannot vote
	Peers       []Peer        // one for each seat
	Outgoing    []Peer        // the seats from before a move, which decide too until it ends
	// Zone is this node's. Spreading says that it holds a seat, and means to hand that to a sibling in an emptier zone.
	Zone      string
	Spreading bool
	// Awaits names a silent sibling that must be started or retired before this seat helps to certify, or is empty.
	Awaits string
	// Certifiers had the last seats that were certified, and so must certify a removal.
	Certifiers []string
	// Silent names the nodes not heard of late. A seat hears from every node that runs.
	Silent []string
	// Checkpoint is the newest one that a majority signed and this node matches.
	Checkpoint Checkpoint
	Alarms     []Alarm
}

// Seated reports whether a node holds a seat, or one that is outgoing.
func (s Status) Seated(node string) bool {
	return slices.ContainsFunc(slices.Concat(s.Peers, s.Outgoing), func(p Peer) bool { return p.Node == node })
}

// Holders gives each seat's node by its party, for each set of seats that must have a majority.
// With voting, a seat that neither votes nor signs checkpoints just now has no node, like a vacant one.
func (s Status) Holders(voting bool) (sets []map[string]string) {
	for _, seats := range [][]Peer{s.Peers, s.Outgoing} {
		holders := map[string]string{}
		for _, seat := range seats {
			holders[seat.Party] = seat.Node
			if voting && !seat.Votes && !seat.Agrees {
				holders[seat.Party] = ""
			}
		}
		if len(holders) > 0 {
			sets = append(sets, holders)
		}
	}
	return sets
}

// Peer is a seat as this node sees it. A mirror hears only from its own seat,
// so it reports the others by their part in the newest checkpoint.
type Peer struct {
	Party  string
	Node   string
	Zone   string // as its node last named it, or empty
	Heard  bool   // directly, within the election timeout
	Votes  bool   // it is heard, and its disk is proved
	Commit uint64 // as last heard
	Agrees bool   // it signed the newest checkpoint that this node matches
	// RoundTrip is the recent mean to it, and Sync its own word of its last sync. Each is zero if not known.
	RoundTrip, Sync time.Duration
}

// Checkpoint is a cosigned statement of the log and the state.
type Checkpoint struct {
	Index   uint64
	Hash    string   // hexadecimal
	Signers []string // parties
	Age     time.Duration
}

// Alarm reports misbehaviour or damage. A replica keeps the latest of each
// kind for each party.
type Alarm struct {
	Kind     string
	Party    string // the party concerned, if known
	Message  string
	Evidence []byte // an encoded wire.Evidence, where signed proof exists

	until time.Duration
}

// The kinds of alarm.
const (
	AlarmBadBatch    = "bad_batch"    // the log holds a batch or seat claim with no valid signature
	AlarmBadMessage  = "bad_message"  // a peer sent what no honest node sends
	AlarmBadSnapshot = "bad_snapshot" // a peer served a snapshot that a majority did not sign
	AlarmCensorship  = "censorship"   // the leader left out a party's batches
	AlarmConflict    = "conflict"     // a peer signed a state that differs from this node's
	AlarmDiverged    = "diverged"     // a majority did so; this node rebuilds
	AlarmFork        = "fork"         // a leader signed two histories, and may not lead again for a while
	AlarmUndone      = "undone"       // this node had applied uncertified entries that the pool dropped; it rebuilds
	AlarmHistory     = "history"      // this node's data, or a peer's, is from another history of the log
	AlarmRelease     = "release"      // a peer runs a release that cannot work with this one
	AlarmDisk        = "disk"         // the disk is damaged or cannot be written
	AlarmZones       = "zones"        // the loss of one zone could stop the pool
)
