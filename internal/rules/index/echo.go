package index

import (
	"hash/maphash"
	"sync"
)

// A client may give up on a try, and learn the answer from a retry. The fence drops the first try if
// its Basis is older than that answer. But if its client stated none, a try that reaches a node late
// gets a fresh one there. It could then undo the answer: clear a flight that was refused, or bring
// back a reservation that was withdrawn. So each node remembers such answers for a while, as echoes,
// and holds back a command that Undoes one, to see whether its client has gone.

// Undoing says what a command would undo, if it were a try that its client had
// given up before a recent verdict.
type Undoing uint8

// The kinds of undoing.
const (
	UndoesNothing    Undoing = iota
	UndoesRefusal            // the same request has been answered, and could now have another effect
	UndoesWithdrawal         // it makes an entry whose id was closed, and left no tombstone
)

// Echoes are kept in two generations. One is full at leastEchoes once it has lasted for
// echoLife, so that one operator's flood cannot soon push out another's, and at mostEchoes anyway.
const leastEchoes, mostEchoes, echoLife = 1 << 15, 1 << 19, 60 * second

// echoes remembers one provider's verdicts that a late try could undo, native and standard. It is
// advice for this node's own proposals: no verdict depends on it, and no snapshot holds it.
type echoes struct {
	mu sync.Mutex
	// newer and older map an Echo's hash to the Seq of its latest verdict.
	newer, older map[uint64]uint64
	opened       int64
}

// Echo names a request on an id, apart from all that differs between its tries.
type Echo struct {
	ID     ID
	Undoes Undoing
	// Request tells one refused request from another. Its meaning is the caller's.
	Request uint64
}

// These are the Request of any activation, and of any recovery.
const echoActivate, echoRecover = 1, 2

var echoSeed = maphash.MakeSeed()

// NoteEcho remembers a verdict that party had at seq.
func (x *Index) NoteEcho(party string, e Echo, seq uint64) {
	m, now := x.echoes.of(party), x.RunTime()
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := len(m.newer); n == 0 || n >= mostEchoes || n >= leastEchoes && now-m.opened >= echoLife {
		m.newer, m.older, m.opened = map[uint64]uint64{}, m.newer, now
	}
	m.newer[maphash.Comparable(echoSeed, e)] = seq
}

// Echoed returns the Seq of party's latest such verdict, or 0 if this node remembers none.
func (x *Index) Echoed(party string, e Echo) uint64 {
	m, hash := x.echoes.of(party), maphash.Comparable(echoSeed, e)
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(m.newer[hash], m.older[hash])
}

func (c *Commit) echo(key ID) Echo {
	type request struct {
		Fingerprint
		Token
	}
	return Echo{key, UndoesRefusal, maphash.Comparable(echoSeed, request{c.Fingerprint, c.IfMatch})}
}

// noteEchoes remembers a verdict that a late try could undo. key is the command's key in the fence.
func (x *Index) noteEchoes(party string, key ID, command Command, v *Verdict) {
	switch c := command.(type) {
	case *Commit:
		// A node may refuse a Costly commit on its own.
		if (v.blocked() || v.Outcome == Costly) && c.Standard == nil {
			x.NoteEcho(party, c.echo(key), v.Seq)
		}
	case *Activate:
		if v.blocked() || v.Outcome == NotFound {
			x.NoteEcho(party, Echo{key, UndoesRefusal, echoActivate}, v.Seq)
		}
	case *Recover:
		x.NoteEcho(party, Echo{key, UndoesRefusal, echoRecover}, v.Seq)
	case *Close:
		if v.Outcome == NotFound || v.Outcome == Done && c.Source == FromRaw {
			x.NoteEcho(party, Echo{ID: key, Undoes: UndoesWithdrawal}, v.Seq)
		}
	}
}

// Withdrawn reports whether party has lately closed an id, and left no tombstone.
func (x *Index) Withdrawn(party string, id ID) bool {
	return x.Echoed(party, Echo{ID: scoped(party, id), Undoes: UndoesWithdrawal}) > 0
}

// Undoes says what party's command might undo, by the verdicts that this node has lately applied.
func (x *Index) Undoes(party string, command Command) Undoing {
	refused := false
	switch c := command.(type) {
	case *Commit:
		if c.IfMatch == (Token{}) && x.Withdrawn(party, c.ID) && x.Get(c.ID) == nil {
			return UndoesWithdrawal
		}
		refused = !c.Resumed && x.Echoed(party, c.echo(scoped(party, c.ID))) > 0
	case *Activate:
		refused = x.Echoed(party, Echo{scoped(party, c.ID), UndoesRefusal, echoActivate}) > 0
	case *Recover: // It would withdraw the hazards of a later alarm.
		refused = x.Echoed(party, Echo{scoped(party, c.ID), UndoesRefusal, echoRecover}) > 0
	case *Close:
		e := x.Get(c.ID) // An end may also have been sent before its flight went off nominal.
		refused = c.IfMatch == (Token{}) && e != nil && (x.Withdrawn(party, c.ID) || e.State == Nonconforming || e.State == Contingent)
	}
	if refused {
		return UndoesRefusal
	}
	return UndoesNothing
}

// EncodeTrial returns a command in a form that changes no entry, or nil if it has none.
func (x *Index) EncodeTrial(command Command) []byte {
	switch c := command.(type) {
	case *Commit:
		trial := *c
		trial.Trial = true
		return x.Encode(&trial)
	case *Activate:
		trial := *c
		trial.Trial = true
		return x.Encode(&trial)
	}
	return nil
}
