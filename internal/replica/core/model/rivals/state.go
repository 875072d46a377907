package main

import (
	"iter"
	"math/bits"
)

// Config bounds a search. The pool always has five providers.
type Config struct {
	Liar       bool // The fifth provider lies. It has no state, and signs whatever does most harm.
	LiarLeads  bool // Only the liar stands for election.
	Terms      int  // Each epoch has this many terms.
	Epochs     int  // This many recoveries may open a new epoch.
	Entries    int  // This many entries may be made.
	NewIDs     int  // This many reboots, lost disks and moves may happen.
	Wiped      int  // This many providers may have a disk that is plainly empty.
	Restored   int  // This many providers may have an old disk that looks whole.
	Moved      int  // This many providers may start a sibling while the old seat still runs.
	Claims     bool // Seats may change by entries in the log.
	Late       bool // A node may catch up to a term that it has already left.
	Tricks     bool // The liar may forge and withhold.
	Read       bool // One read may happen.
	OnlySafety bool // Progress is not checked.
	OnlyStrong bool // The loss of a majority answer is allowed even with no liar.
	Off        [ruleCount]bool
}

const (
	majority  = 3
	certified = 4

	idsEach  = 3 // A provider uses up to this many member ids in one run.
	maxIDs   = 5 * idsEach
	maxLogs  = 16
	maxVotes = 32
)

// An ID is a member id. A node that reboots, and a sibling that wants the seat, each take a new one.
type ID uint8

const liar ID = maxIDs

func (id ID) provider() int { return int(id) / idsEach }

// A Term holds its epoch in its high bits. Number zero of an epoch belongs to the recovery that opens it.
type Term uint8

func termOf(epoch, number int) Term { return Term(epoch<<5 | number) }
func (t Term) epoch() int           { return int(t >> 5) }
func (t Term) number() int          { return int(t & 31) }
func (t Term) isRecovery() bool     { return t.number() == 0 }

// A Log is named by its last entry, which stands for the head (term, index, chain hash).
// Log 0 is the opening of term 1, which every founder holds.
type Log uint8

// A Set is a set of logs or of member ids.
type Set[T ~uint8] uint16

func setOf[T ~uint8](x T) Set[T] { return 1 << x }
func (s Set[T]) has(x T) bool    { return s>>x&1 != 0 }
func (s Set[T]) size() int       { return bits.OnesCount16(uint16(s)) }
func (s Set[T]) last() T         { return T(bits.Len16(uint16(s)) - 1) }
func (s Set[T]) all() iter.Seq[T] {
	return func(yield func(T) bool) {
		for s != 0 && yield(T(bits.TrailingZeros16(uint16(s)))) {
			s &= s - 1
		}
	}
}

const founders Set[ID] = 0b001_001_001_001_001

// idsOf returns every id that a provider could use.
func idsOf(provider int) Set[ID] { return 0b111 << (provider * idsEach) }

// providersOf returns the first id of each provider that has an id in the set.
func providersOf(ids Set[ID]) Set[ID] { return (ids | ids>>1 | ids>>2) & founders }

// An Entry is one entry of the tree of all logs. Only entries that pass the checks of rule 3 are ever made.
type Entry struct {
	Parent    Log
	Term      Term
	Leader    ID
	Chain     Set[Log] // These are this entry and all before it.
	Forged    bool     // The term's leader never signed it, so no run can end here.
	NeedsLiar bool     // The opening of its term would lack a quorum without the liar's vote.

	// The rest is worked out from the chain.
	Seats      Set[ID]
	OldSeats   Set[ID] // These differ from Seats from a claim or a recovery until the entry that settles it.
	Recovering bool    // The opening of this epoch is not settled yet.
	Openers    Set[ID] // Until then, these are the ids whose votes opened it.
	Change     Log     // This is the last claim, or opening of an epoch.
	Settled    Log     // This is the last such change that has been settled.
}

// A Trick is a way for the liar to make an entry.
type Trick uint8

const (
	Plain    Trick = iota
	Forge          // It makes the entry in another leader's name, to lie in the middle of a later run.
	Withhold       // It leaves out the acknowledgements that would settle a change of seats.
)

// A Node is what one member id has synced. What an id has signed outlives the id and its disk.
type Node struct {
	Term     Term
	Log      Log
	Acked    Set[Log]
	Reply    Log
	Machine  uint8 // This tells a provider's nodes apart.
	HasProof bool  // It has stored a proof that names the liar.
}

// A Vote is Raft's signed vote, which now also signs the voter's head.
type Vote struct {
	Voter, Candidate ID
	Term             Term
	Head             Log
}

// State is the whole pool. Any signed message may arrive anywhere, at any later time, or never.
type State struct {
	*Config
	Tree      [maxLogs]Entry
	Logs      Log
	Nodes     [maxIDs]Node
	Votes     [maxVotes]Vote
	VoteCount int

	Made, Running Set[ID]
	// These are the providers that have suffered each fault.
	WereWiped, WereRestored, WereMoved Set[ID]

	ReadAt     Log // Entries from this one on were made after the read began. Zero means that it has not.
	BeforeRead Answers
	Replied    Set[ID]

	Healed bool // The network has healed, and the liar has fallen silent.
}

// found returns the first state. The liar leads term 1 if there is one, and otherwise provider A does.
func found(c *Config) State {
	s := State{Config: c, Logs: 1, Made: founders}
	s.Tree[0] = Entry{Term: 1, Chain: 1}
	if c.Liar {
		s.Made &^= idsOf(4)
		s.Tree[0].Leader = liar
	}
	s.Running, s.Tree[0].Seats, s.Tree[0].OldSeats = s.Made, s.Made, s.Made
	for id := range s.Made.all() {
		s.Nodes[id] = Node{Term: 1, Acked: 1}
	}
	return s
}

func (s *State) term(l Log) Term             { return s.Tree[l].Term }
func (s *State) length(l Log) int            { return s.Tree[l].Chain.size() }
func (s *State) contains(l, prefix Log) bool { return s.Tree[l].Chain.has(prefix) }
func (s *State) conflict(a, b Log) bool      { return !s.contains(a, b) && !s.contains(b, a) }
func (s *State) votes() []Vote               { return s.Votes[:s.VoteCount] }
func (s *State) honest() Set[ID]             { return providersOf(s.Made) }
func (s *State) full() bool                  { return !s.Healed && int(s.Logs) > s.Entries }

// add puts an entry in the tree. An honest leader also syncs it.
func (s *State) add(e Entry) Log {
	l := s.Logs
	s.Logs++
	e.Chain |= setOf(l)
	s.Tree[l] = e
	if e.Leader != liar && !e.Forged {
		s.takeRun(e.Leader, l)
	}
	return l
}
