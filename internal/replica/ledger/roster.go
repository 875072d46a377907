package ledger

import (
	"crypto/ed25519"
	"slices"
	"time"
)

// Roster lists who may take part in a log. It is immutable.
type Roster struct {
	Version   uint64
	RoundTrip time.Duration // expected between parties; timeouts follow it
	Parties   []Party
	// Renumber forgets a node's batch numbers when it leaves the roster, so that its name can be used again.
	Renumber bool
	// CertifiedOnly forbids committing an entry that only a bare majority holds.
	CertifiedOnly bool
}

// Party is a group of nodes that trust each other and share one seat, which
// Nodes[0] holds first.
type Party struct {
	ID    string
	Nodes []Node
}

// Node is one process, known by its name and key.
type Node struct {
	Name string
	Key  ed25519.PublicKey
}

// Find returns a node's party and key, or nil for a node that is not listed.
func (r *Roster) Find(name string) (*Party, ed25519.PublicKey) {
	for i := range r.Parties {
		for _, n := range r.Parties[i].Nodes {
			if n.Name == name {
				return &r.Parties[i], n.Key
			}
		}
	}
	return nil, nil
}

// Has reports whether a party is listed.
func (r *Roster) Has(party string) bool {
	for i := range r.Parties {
		if r.Parties[i].ID == party {
			return true
		}
	}
	return false
}

// With returns a roster that also lists the holders of these seats, without keys.
func (r *Roster) With(seats []Seat) *Roster {
	out := &Roster{Version: r.Version, RoundTrip: r.RoundTrip, Parties: slices.Clone(r.Parties)}
	for _, seat := range seats {
		if party, _ := out.Find(seat.Node); party != nil {
			continue
		}
		if !out.Has(seat.Party) {
			out.Parties = append(out.Parties, Party{ID: seat.Party})
		}
		p := &out.Parties[slices.IndexFunc(out.Parties, func(p Party) bool { return p.ID == seat.Party })]
		p.Nodes = append(slices.Clip(p.Nodes), Node{Name: seat.Node})
	}
	return out
}

// Majority returns the least count that is more than half of n.
func Majority(n int) int { return n/2 + 1 }

// Certifying returns the least count that shares two of n with every majority, and
// so an honest one if at most one lies. It is never more than n.
func Certifying(n int) int { return min(n, n-Majority(n)+2) }

// CertifyTheirRemoval reports whether those that stay of n parties may certify, by themselves, that the rest were removed.
//
// They must be enough to certify among the n. And where a majority is too few for that, a bare one can drop the
// seats, while a branch without that change certifies an entry. So every majority of those that stay must include an
// honest holder of that entry, which it does only if it is as large as before.
func CertifyTheirRemoval(staying, n int) bool {
	if staying < Certifying(n) {
		return false
	}
	return Majority(n) == Certifying(n) || Majority(staying) == Majority(n)
}
