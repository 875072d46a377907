package attempts

// This file is the form in which a basis leaves a node and comes back. After a fork the log uses its positions
// again, and a basis from the branch that lost says nothing of a request's age. So a basis names its branch too.

import (
	"context"
	"time"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

// Basis is a position in the log, above 16 bits of the log's hash there. Clients send the highest that
// they have heard, so it must be one number that rises. With more bits it would soon pass 2^53, which is all that some can hold.
type Basis uint64

const branchBits = replica.ShownBranchBits

// Seq returns the position.
func (b Basis) Seq() uint64 { return uint64(b >> branchBits) }

// Branches is the part of the index's replica that tells one branch from another.
type Branches interface {
	Branch(seq uint64) (hash uint64, known bool)
	Undos() int
}

// follow ties a request to the branch on which this node first looks at it. Its positions mean
// nothing on another, so it is refused once entries have been undone.
func (o *Origin) follow(log Branches) error {
	undos := log.Undos()
	if !o.following {
		o.undos, o.following = undos, true
	}
	if o.undos != undos {
		return o.refusal()
	}
	return nil
}

// BasisAt returns the basis for a position that this node has applied, or 0 if it does not know the branch.
func BasisAt(log Branches, seq uint64) Basis {
	hash, known := log.Branch(seq)
	if !known || seq == 0 {
		return 0
	}
	return Basis(seq<<branchBits | hash%(1<<branchBits))
}

// Newest returns the basis to give in an answer. Just after a snapshot is loaded, that takes one more command.
func Newest(ctx context.Context, x *index.Index, log Branches) Basis {
	for {
		if basis := BasisAt(log, x.Seq()); basis != 0 || x.Seq() == 0 || ctx.Err() != nil {
			return basis
		}
		PauseFor(ctx, admission.Behind, seqPause)
	}
}

// State gives an origin the basis that its request states. It looks at the branch at once, since
// a long upload outlasts the node's memory of that.
func (o *Origin) State(basis Basis, x *index.Index, log Branches) {
	o.Basis, o.Stated, o.named = basis.Seq(), true, basis
	o.undos, o.following = log.Undos(), true
	o.onBranch = o.Basis <= x.Seq() && BasisAt(log, o.Basis) == basis
}

// checkStated refuses a basis that is not of this log: one that it has yet to reach, or reached on another branch.
func (p *Proposer) checkStated(ctx context.Context, o *Origin) error {
	if !o.Stated {
		return nil
	}
	if o.Basis > p.Index.Seq() {
		if err := p.awaitSeq(ctx, o.Basis); err != nil {
			return err
		}
	}
	if o.Basis > p.Index.Seq() {
		return ErrNeedsBasis
	}
	if ours := BasisAt(p.Log, o.Basis); ours != 0 {
		o.onBranch = ours == o.named
	}
	if o.named.Seq() != 0 && !o.onBranch {
		return ErrNeedsBasis
	}
	return nil
}

// awaitSeq returns once the index has reached a position, or a read round has shown that the log has not.
//
// A client often states what it has just heard from a sibling that is a moment ahead of this node. The entry is then
// on its way, and comes long before a round would end. The request goes on as one that had arrived a moment later.
func (p *Proposer) awaitSeq(ctx context.Context, seq uint64) error {
	const leastPause = 500 * time.Microsecond
	began, round := time.Now(), p.Log.JoinRound()
	defer admission.Of(ctx).Count(admission.Pool, began)
	for p.Index.Seq() < seq {
		// A node that is far behind has many such requests, so each looks less often the longer it has waited.
		pause, cancel := context.WithTimeout(ctx, max(leastPause, time.Since(began)/4))
		err := round.Wait(pause)
		onlyPaused := err != nil && pause.Err() != nil && ctx.Err() == nil
		cancel()
		if !onlyPaused {
			return err
		}
	}
	return nil
}

// Rebase returns the next basis to state for a request that is relayed to another node,
// which has offered one, or 0.
func (p *Proposer) Rebase(ctx context.Context, offered Basis) (Basis, error) {
	o, err := OriginOf(ctx).forWrite()
	if err != nil {
		return 0, err
	}
	if err := o.follow(p.Log); err != nil {
		return 0, err
	}
	seq, err := o.next(&p.past, 0, max(p.Index.Seq(), offered.Seq()))
	if seq == offered.Seq() {
		return offered, err
	}
	return BasisAt(p.Log, seq), err
}
