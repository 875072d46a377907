package writes

// This file proposes commands to the pool's log and waits for their verdicts. Every native
// write to the index that needs an answer comes through Decide. Package attempts picks
// each attempt's basis and its time; this file says which verdicts call for another.

import (
	"context"
	"math"
	"net/http"
	"time"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/passes"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/secret"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

// Attempt builds a command on a basis. last is the verdict on the attempt before, or nil.
type Attempt func(basis uint64, last *index.Verdict) (index.Command, error)

// Commands says how to make a write's commands.
type Commands struct {
	Class replica.Class
	// NeverShed is as in attempts.Write.
	NeverShed bool
	Build     Attempt
	// Again reports whether a verdict calls for another attempt. It is IsTemporary if nil.
	Again func(*index.Verdict) bool
	// Rare is for commands that may have large outlines or long keys, of which a provider may send only so many.
	// It returns the next command's index.RareWork, and may be nil.
	Rare func() int64
	// Alarms is the flight that the commands declare off nominal, or zero.
	Alarms index.ID
	// UnderBylaws is for commands that ask for sky. Vet then comes before each Build, which checks any bylaw that depends on the plan.
	UnderBylaws bool
}

// Decide proposes commands until one gets a verdict that answers the call.
func (w *Writer) Decide(ctx context.Context, call Call, commands Commands) (*index.Verdict, error) {
	again := commands.Again
	if again == nil {
		again = IsTemporary
	}
	if err := call.AboutToWrite(ctx); err != nil {
		return nil, err
	}
	var command index.Command
	first, undos := w.Repeats.FirstTry(call), w.proposer.Log.Undos()
	v, proposed, err := attempts.Write[index.Verdict]{
		Origin: call.Origin, Class: commands.Class, NeverShed: commands.NeverShed, Rare: commands.Rare,
		Recall: func() *index.Verdict {
			if earlier := w.Repeats.Recall(call); earlier != nil && !again(earlier) { // A verdict on the way is not the call's answer.
				return earlier
			}
			return w.Repeats.recallAlarm(call, commands.Alarms)
		},
		Build: func(basis uint64, last *index.Verdict) (attempts.Try, error) {
			if commands.UnderBylaws {
				if err := w.Vet(ctx, call); err != nil {
					return attempts.Try{}, err
				}
			}
			var err error
			command, err = commands.Build(basis, last)
			if err == nil {
				err = first.date(ctx, command)
			}
			if err == nil {
				err = w.Repeats.name(call, command)
			}
			if err != nil {
				return attempts.Try{}, err
			}
			w.setAnswerBy(command)
			w.seal(command)
			return attempts.Try{
				Command: w.index.Encode(command),
				Undoes:  func() index.Undoing { return w.index.Undoes(w.id, command) },
				Trial:   func() []byte { return w.index.EncodeTrial(command) },
			}, nil
		},
		Judge: func(v *index.Verdict) attempts.Ruling {
			return attempts.Ruling{Again: again(v) || v.Outcome == index.Unvetted, Outcome: v.Outcome, Seq: v.Seq, Work: v.Work}
		},
	}.Decide(ctx, w.proposer)
	if err == nil {
		first.Settle(ctx, v)
	}
	switch {
	case err != nil && proposed:
		return nil, fail.AfterProposal(err)
	case err == nil && v.Outcome == index.Refused: // Explaining a refusal can be as costly as a dry run.
		err = admission.Of(ctx).Work()
	}
	if err != nil {
		return nil, fail.Explain(err)
	}
	if call.Unnoted && !w.awaitCertified(ctx, undos) {
		return nil, fail.Uncertified()
	}
	return w.Repeats.orEarlierChange(call, command, v)
}

// awaitCertified reports whether all that the index has applied becomes certified, with the log's count of undos unchanged.
func (w *Writer) awaitCertified(ctx context.Context, undos int) bool {
	if next := w.index.Cursor() + 1; !w.log.IsCertified(next) { // A verdict may move no cursor.
		admission.Of(ctx).StepAside()
		defer admission.Of(ctx).Count(admission.Behind, time.Now())
		if w.log.AwaitCertified(ctx, next) != nil {
			return false
		}
	}
	return w.proposer.Log.Undos() == undos
}

// setAnswerBy dates a command that may let a drone into some sky. The index then allows for
// any drone that will be overdue by the time that the answer is given.
func (w *Writer) setAnswerBy(command index.Command) {
	switch c := command.(type) {
	case *index.Commit:
		c.AnswerBy = w.proposer.AnswerBy()
	case *index.Activate:
		c.AnswerBy = w.proposer.AnswerBy()
	}
}

// Begin refuses a commit or an activation that is over the provider's rate, or that demands
// a certification which the pool cannot give. A repeat of what the index holds is let through.
// index.EndWrite must follow, even after an error.
func (w *Writer) Begin(ctx context.Context, call Call, class replica.Class, id index.ID, repeats func(*index.Entry) bool) error {
	err := w.proposer.BeginWrite(class)
	if err == nil {
		return w.MayCertify(ctx, call, id, repeats)
	}
	if e := w.index.Get(id); e != nil && repeats(e) {
		return nil
	}
	return fail.Explain(err)
}

// Order is Decide for a command that depends on nothing but its basis.
func (w *Writer) Order(ctx context.Context, call Call, class replica.Class, build func(basis uint64) index.Command) (*index.Verdict, error) {
	return w.Decide(ctx, call, Commands{Class: class, Build: func(basis uint64, _ *index.Verdict) (index.Command, error) { return build(basis), nil }})
}

// IsTemporary reports whether a verdict says only "not this attempt".
func IsTemporary(v *index.Verdict) bool {
	switch v.Outcome {
	case index.Superseded, index.Deferred, index.Behind, index.TooFast, index.Unvetted:
		return true
	}
	return false
}

// IsTemporaryOrMissed also counts a refusal for nothing but missed tokens. This node took a
// flight's key from its own copy of the index, so it is for this node to take it again.
func IsTemporaryOrMissed(v *index.Verdict) bool {
	return IsTemporary(v) || v.Outcome == index.Refused && len(v.Conflicts) == 0 && len(v.ClosedRegions) == 0 && !v.WindowFull
}

// ClassOf puts any priority above 0 ahead of ordinary writes.
func ClassOf(priority int) replica.Class {
	if priority > 0 {
		return replica.Urgent
	}
	return replica.Ordinary
}

// OrderUrgent orders a command whose verdict is its whole answer.
func (w *Writer) OrderUrgent(ctx context.Context, call Call, build func(basis uint64) index.Command) (*index.Entry, error) {
	v, err := w.Order(ctx, call, replica.Urgent, build)
	if err == nil {
		err = fail.OfVerdict(v)
	}
	if err != nil {
		return nil, err
	}
	return v.Entry, nil
}

// certifyWait is how long a request that demands certification waits for the pool to be able to give it.
const certifyWait = 500 * time.Millisecond

// MayCertify refuses a write that demands what the pool cannot now give, before anything is proposed.
func (w *Writer) MayCertify(ctx context.Context, call Call, id index.ID, repeats func(*index.Entry) bool) error {
	const everything = math.MaxUint64
	if w.log.IsCertified(everything) || !call.Certified {
		return nil
	}
	if err := w.logs.Fresh(ctx); err != nil {
		return err
	}
	if e := w.index.Get(id); e != nil && repeats(e) && w.log.IsCertified(records.DecidedAt(e)) {
		return nil
	}
	admission.Of(ctx).StepAside()
	defer admission.Of(ctx).Count(admission.Behind, time.Now())
	briefly, cancel := context.WithTimeout(ctx, certifyWait)
	defer cancel()
	if w.log.AwaitCertified(briefly, everything) == nil {
		return nil
	}
	return fail.New(http.StatusServiceUnavailable, "not_certified",
		"too few providers are voting to certify anything; nothing was proposed, so try again later, or do without assurance=certified")
}

// seal gives a command that publishes the hash of a pass or an end secret the flight's seal, as this node knows it.
// A new flight gets a new one, so nothing that was given out for an earlier flight with its id works for it.
func (w *Writer) seal(command index.Command) {
	sealOf := func(id index.ID, first uint64) uint64 {
		if e := w.index.Get(id); e != nil {
			return e.Seal
		} else if first != 0 {
			return first
		}
		return w.secret.Seal(id, secret.NoOrder)
	}
	switch c := command.(type) {
	case *index.Commit:
		if c.Source == index.FromFlight {
			c.Seal = sealOf(c.ID, c.Seal)
			c.EndHash = w.secret.EndSecret(c.ID, c.Fingerprint, c.Seal, c.Basis).Hash()
		}
	case *index.Activate:
		c.Seal = sealOf(c.ID, 0)
		pass := passes.Make(w.secret, c.ID, c.Seal)
		c.PassHash, c.PassKey = passes.Hash(pass), index.KeyOfPass(pass)
	}
}

// EndHash is the hash of the end secret that a flight has once a shift has moved it on a basis.
func (w *Writer) EndHash(e *index.Entry, basis uint64) [32]byte {
	return w.secret.EndSecret(e.ID, e.Fingerprint, e.Seal, basis).Hash()
}

// Announce proposes a command whose verdict nobody needs: the duty that sent it
// looks at the index again, and sends another if it must.
func (w *Writer) Announce(command index.Command) {
	_, _ = w.log.Submit(w.index.Encode(command), replica.Urgent)
}
