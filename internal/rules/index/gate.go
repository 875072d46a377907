package index

// This file ties the index to the pool version, which the charter holds: see package versions.
//
// Rules and prices follow the state's version, and never a command's format. So a command that
// is under way at the gate is judged by the new rules, and need not be sent again.

import "github.com/airpact/airpact/internal/base/versions"

// version is the pool version in force. A command may ask for it while it is prepared, since it
// is prepared again if the gate comes before its turn.
func (s *state) version() versions.Pool { return s.rules.Load().charter.InForce() }

// PoolVersion returns the version in force.
func (x *Index) PoolVersion() versions.Pool { return x.state.Load().version() }

// Outdated returns a versions.TooNewError once the index has met a gate that this program cannot
// pass. The index then shows what it did before the gate, and must be given no more commands.
func (x *Index) Outdated() error { return versions.Pool(x.state.Load().lastGate.Load()).Check() }

// reachGate reports whether this program can pass a valid gate, and if so readies the state for that.
func (s *state) reachGate(to versions.Pool) bool {
	s.lastGate.Store(uint32(to))
	if !to.Runs() {
		return false
	}
	// A survey runs in the background, so each node's would meet the new prices at another point.
	for _, t := range s.tickets.open {
		s.tickets.drop(t)
	}
	s.clock.ReachGate(s.cursor)
	return true
}

// Encode returns the bytes to propose to this index. It does not change c.
func (x *Index) Encode(c Command) []byte { return encodeIn(x.PoolVersion(), c) }

// aheadOf reports whether a command is in a format that a version does not have yet.
func aheadOf(v versions.Pool, command []byte) bool {
	return len(command) > 0 && command[0] > v.Formats().Index
}
