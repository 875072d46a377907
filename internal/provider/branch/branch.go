// Package branch answers one question for a provider: is this position of the log that the node holds now?
//
// A bare majority clears a flight at position 900. A fork then undoes that entry, and the winning
// side puts another command at 900. Whoever kept only the number would take the one for the other.
// So a position that leaves a node, in an answer or in the book, is a Basis: it has a part of the log's hash there.
//
// Work that stays on one node needs no hash. It notes a count before it looks at the index, and
// compares the count afterwards. Which count depends on what the work fears:
//
//   - Log.Undos, if it proposes a command on what it saw. That rises before the replica takes another command.
//   - provider.Lineage, if it tells somebody what it saw. That also ends when a snapshot replaces the index.
package branch

// Log is the part of the index's replica that tells one branch from another.
type Log interface {
	// Branch returns the log's hash at a position. A node forgets that within a minute
	// under load, and does not know it for a position from before its last snapshot.
	Branch(seq uint64) (hash uint64, known bool)
	// Undos counts the times that applied entries may have been undone.
	Undos() int
}

// Basis is a position in the log, above 16 bits of the log's hash there. Clients send the highest that
// they have heard, so it must be one number that rises. With more bits it would soon pass 2^53, which is all that some can hold.
type Basis uint64

const hashBits = 16

// Unknown is stored in place of a basis by a node that did not know its branch. No log has it.
const Unknown Basis = 1

// At returns the basis for a position that this node has applied, or 0 if it does not know the branch.
func At(log Log, seq uint64) Basis {
	hash, known := log.Branch(seq)
	if !known || seq == 0 {
		return 0
	}
	return Basis(seq<<hashBits | hash%(1<<hashBits))
}

// Seq returns the position.
func (b Basis) Seq() uint64 { return uint64(b >> hashBits) }

// In reports whether a log that has reached b's position did so on b's branch, and whether the node can tell.
func (b Basis) In(log Log) (has, known bool) {
	ours := At(log, b.Seq())
	return ours != 0 && ours == b, ours != 0
}
