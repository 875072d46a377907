package index

import (
	"hash/maphash"
	"sync"
)

// Undoing says what a command would undo, if it were a try that its client had
// given up before a recent verdict.
type Undoing uint8

// The kinds of undoing.
const (
	UndoesNothing    Undoing = iota
	UndoesRefusal            // the same request has been answered, and could now have another effect
	UndoesWithdrawal         // it makes an entry whose id was closed, and left no tombstone
)

// maxEchoes is the size of each of two generations.
const maxEchoes = 1 << 15

// echoes remembers one provider's requests whose late copies would undo a verdict. It is
// advice for this node's own proposals: no verdict depends on it, and no snapshot holds it.
type echoes struct {
	mu           sync.Mutex
	newer, older map[uint64]Undoing
}

// echoesOf gives each provider its own, so that none can push out a rival's.
func (x *Index) echoesOf(party string) *echoes {
	m, ok := x.echoes.Load(party)
	if !ok {
		m, _ = x.echoes.LoadOrStore(party, new(echoes))
	}
	return m.(*echoes)
}

// echo names a request, apart from all that differs between its tries.
type echo struct {
	key         ID
	verb        byte
	fingerprint Fingerprint
	ifMatch     Token
}

const (
	echoCommit = iota
	echoActivate
	echoClose
)

var echoSeed = maphash.MakeSeed()

func (m *echoes) add(e echo, undoes Undoing) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.newer == nil || len(m.newer) >= maxEchoes {
		m.newer, m.older = map[uint64]Undoing{}, m.newer
	}
	m.newer[maphash.Comparable(echoSeed, e)] = undoes
}

func (m *echoes) get(e echo) Undoing {
	hash := maphash.Comparable(echoSeed, e)
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(m.newer[hash], m.older[hash])
}

// note takes in a verdict on a command whose fence has this key.
func (m *echoes) note(key ID, command Command, v *Verdict) {
	switch c := command.(type) {
	case *Commit:
		// A node may refuse a Costly commit on its own.
		if (v.blocked() || v.Outcome == Costly) && c.Standard == nil {
			m.add(echo{key, echoCommit, c.Fingerprint, c.IfMatch}, UndoesRefusal)
		}
	case *Activate:
		if v.blocked() || v.Outcome == NotFound {
			m.add(echo{key: key, verb: echoActivate}, UndoesRefusal)
		}
	case *Close:
		if v.Outcome == NotFound || v.Outcome == Done && c.Source == FromRaw {
			m.add(echo{key: key, verb: echoCommit}, UndoesWithdrawal)
			m.add(echo{key: key, verb: echoClose}, UndoesRefusal)
		}
	}
}

// Undoes says what party's command might undo, by the verdicts that this node has lately applied.
func (x *Index) Undoes(party string, command Command) Undoing {
	m := x.echoesOf(party)
	switch c := command.(type) {
	case *Commit:
		key := scoped(party, c.ID)
		if c.IfMatch == (Token{}) && m.get(echo{key: key, verb: echoCommit}) != UndoesNothing && x.Get(c.ID) == nil {
			return UndoesWithdrawal
		}
		if c.Resumed {
			return UndoesNothing
		}
		return m.get(echo{key, echoCommit, c.Fingerprint, c.IfMatch})
	case *Activate:
		return m.get(echo{key: scoped(party, c.ID), verb: echoActivate})
	case *Close:
		if c.IfMatch == (Token{}) && x.Get(c.ID) != nil {
			return m.get(echo{key: scoped(party, c.ID), verb: echoClose})
		}
	}
	return UndoesNothing
}
