package attempts

// This file gives out bases, and checks those that come back. A basis from a
// branch that a fork has undone says nothing of a request's age: see package branch.

import (
	"context"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/branch"
	"github.com/airpact/airpact/internal/rules/index"
)

// follow ties a request to the branch on which this node first looks at it. Its positions mean
// nothing on another, so it is refused once entries have been undone.
func (o *Origin) follow(log branch.Log) error {
	undos := log.Undos()
	if !o.following {
		o.undos, o.following = undos, true
	}
	if o.undos != undos {
		return o.refusal()
	}
	return nil
}

// Newest returns the basis to give in an answer. Just after a snapshot is loaded, that takes one more command.
func Newest(ctx context.Context, x *index.Index, log branch.Log) branch.Basis {
	for {
		if basis := branch.At(log, x.Seq()); basis != 0 || x.Seq() == 0 || ctx.Err() != nil {
			return basis
		}
		Pause(ctx, seqPause)
	}
}

// State gives an origin the basis that its request states. It looks at the branch at once, since
// a long upload outlasts the node's memory of that.
func (o *Origin) State(basis branch.Basis, x *index.Index, log branch.Log) {
	o.Basis, o.Stated, o.named = basis.Seq(), true, basis
	o.undos, o.following = log.Undos(), true
	if o.Basis <= x.Seq() {
		o.onBranch, _ = basis.In(log)
	}
}

// checkStated refuses a basis that is not of this log: one that it has yet to reach, or reached on another branch.
func (p *Proposer) checkStated(ctx context.Context, o *Origin) error {
	if !o.Stated {
		return nil
	}
	if o.Basis > p.Index.Seq() {
		if err := admission.Await(ctx, admission.Pool, p.Log.Barrier); err != nil {
			return err
		}
	}
	if o.Basis > p.Index.Seq() {
		return ErrNeedsBasis
	}
	if has, known := o.named.In(p.Log); known {
		o.onBranch = has
	}
	if o.named.Seq() != 0 && !o.onBranch {
		return ErrNeedsBasis
	}
	return nil
}

// Rebase returns the next basis to state for a request that is relayed to another node,
// which has offered one, or 0.
func (p *Proposer) Rebase(ctx context.Context, offered branch.Basis) (branch.Basis, error) {
	o, err := originOf(ctx)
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
	return branch.At(p.Log, seq), err
}
