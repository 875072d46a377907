package provider

// This file proposes commands to the pool's log and waits for their verdicts. Every native
// write to the index that needs an answer comes through decideRare. Package attempts picks
// each attempt's basis and its time; this file says which verdicts call for another.

import (
	"context"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/logs"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

// attempt builds a command on a basis. last is the verdict on the attempt before, or nil.
type attempt func(basis uint64, last *index.Verdict) (index.Command, error)

// decide proposes commands until one gets a verdict for which again is false.
func (p *Provider) decide(ctx context.Context, class replica.Class, build attempt, again func(*index.Verdict) bool) (*index.Verdict, error) {
	return p.decideRare(ctx, class, nil, build, again)
}

// decideRare is decide for commands that may have large outlines or long keys, of which a
// provider may send only so many. rare, which may be nil, returns the next command's index.RareWork.
func (p *Provider) decideRare(ctx context.Context, class replica.Class, rare func() int64, build attempt, again func(*index.Verdict) bool) (*index.Verdict, error) {
	if err := logs.AboutToWrite(ctx); err != nil {
		return nil, err
	}
	var command index.Command
	first := firstTry{p: p}
	v, proposed, err := attempts.Write[index.Verdict]{
		Class: class, Rare: rare,
		Recall: func() *index.Verdict {
			if earlier := p.recall(ctx); earlier != nil && !again(earlier) { // A verdict on the way is not the call's answer.
				return earlier
			}
			return nil
		},
		Build: func(basis uint64, last *index.Verdict) (attempts.Try, error) {
			var err error
			command, err = build(basis, last)
			if err == nil {
				err = first.date(ctx, command)
			}
			if err == nil {
				err = p.nameCall(ctx, command)
			}
			if err != nil {
				return attempts.Try{}, err
			}
			p.setAnswerBy(command)
			p.seal(command)
			return attempts.Try{
				Command: p.index.Encode(command),
				Undoes:  func() index.Undoing { return p.index.Undoes(p.id, command) },
				Trial:   func() []byte { return p.index.EncodeTrial(command) },
			}, nil
		},
		Judge: func(v *index.Verdict) attempts.Ruling {
			return attempts.Ruling{Again: again(v), Outcome: v.Outcome, Seq: v.Seq, Work: v.Work}
		},
	}.Decide(ctx, p.proposer)
	if err == nil {
		first.settle(ctx, v)
	}
	switch {
	case err != nil && proposed:
		return nil, afterProposal(err)
	case err == nil && v.Outcome == index.Refused: // Explaining a refusal can be as costly as a dry run.
		err = admission.Of(ctx).Work()
	}
	if err != nil {
		return nil, Explain(err)
	}
	if _, activates := command.(*index.Activate); activates {
		call, repeats := attempts.CallOf(ctx)
		return orEarlierActivation(v, repeats, func() (*index.Verdict, bool) {
			return p.index.RecallActivation(p.id, p.changeName(call), repeats)
		})
	}
	return p.orEarlierChange(ctx, command, v)
}

// setAnswerBy dates a command that may let a drone into some sky. The index then allows for
// any drone that will be overdue by the time that the answer is given.
func (p *Provider) setAnswerBy(command index.Command) {
	switch c := command.(type) {
	case *index.Commit:
		c.AnswerBy = p.proposer.AnswerBy()
	case *index.Activate:
		c.AnswerBy = p.proposer.AnswerBy()
	}
}

// beginWrite refuses a commit or an activation that is over the provider's rate, or that demands
// a certification which the pool cannot give. A repeat of what the index holds is let through.
// index.EndWrite must follow, even after an error.
func (p *Provider) beginWrite(ctx context.Context, class replica.Class, id index.ID, repeats func(*index.Entry) bool) error {
	err := p.proposer.BeginWrite(class)
	if err == nil {
		return p.mayCertify(ctx, id, repeats)
	}
	if e := p.index.Get(id); e != nil && repeats(e) {
		return nil
	}
	return Explain(err)
}

// order is decide for a command that depends on nothing but its basis.
func (p *Provider) order(ctx context.Context, class replica.Class, build func(basis uint64) index.Command) (*index.Verdict, error) {
	return p.decide(ctx, class, func(basis uint64, _ *index.Verdict) (index.Command, error) { return build(basis), nil }, isTemporary)
}

// isTemporary reports whether a verdict says only "not this attempt".
func isTemporary(v *index.Verdict) bool {
	return v.Outcome == index.Superseded || v.Outcome == index.Deferred || v.Outcome == index.Behind || v.Outcome == index.TooFast
}

// isTemporaryOrMissed also counts a refusal for nothing but missed tokens. This node took a
// flight's key from its own copy of the index, so it is for this node to take it again.
func isTemporaryOrMissed(v *index.Verdict) bool {
	return isTemporary(v) || v.Outcome == index.Refused && len(v.Conflicts) == 0 && len(v.ClosedRegions) == 0 && !v.WindowFull
}

// IsEmergency reports whether a caller's flight has a priority, as far as this node has heard.
func (p *Provider) IsEmergency(c Caller, flight string) bool {
	e := p.index.Get(p.brand.On(p.secret.FlightID(c.Operator, flight)))
	return e != nil && e.Priority > 0
}

// classOf puts any priority above 0 ahead of ordinary writes.
func classOf(priority int) replica.Class {
	if priority > 0 {
		return replica.Urgent
	}
	return replica.Ordinary
}

// ifMatch reads a token that may be absent.
func ifMatch(token string) index.Token {
	if token == "" {
		return index.Token{}
	}
	return index.ParseToken(token)
}

// orderUrgent orders a command whose verdict is its whole answer.
func (p *Provider) orderUrgent(ctx context.Context, build func(basis uint64) index.Command) (*index.Entry, error) {
	v, err := p.order(ctx, replica.Urgent, build)
	if err == nil {
		err = verdictError(v)
	}
	if err != nil {
		return nil, err
	}
	return v.Entry, nil
}
