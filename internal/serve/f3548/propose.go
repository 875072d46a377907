package f3548

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// decide completes a command as the caller's, and proposes it until it has a
// final result. Any but Done is an error.
func (s *Server) decide(ctx context.Context, c *call, id index.ID, command *wire.Command, class replica.Class) (*registry.Result, error) {
	if command.GetPutReference() != nil {
		defer s.Registry.Index().EndWrite()
		if err := s.Proposer.BeginWrite(class); err != nil {
			return nil, err
		}
	}
	command.Id, command.Manager, command.Nonce = id[:], c.caller.Subject, make([]byte, 16)
	rand.Read(command.Nonce)
	result, err := s.propose(ctx, c, command, class)
	if err == nil && result.CheckKey != nil {
		var checked uint64
		if result, checked, err = result.CheckKey(ctx); err != nil {
			return nil, fail.ErrTooLong
		} else if result == nil {
			command.GetPutReference().Checked = checked
			result, err = s.propose(ctx, c, command, class)
		}
	}
	if err != nil {
		return nil, err
	}
	if result.Outcome != registry.Done {
		return nil, refusal{result, c.caller}
	}
	return result, nil
}

// decideNoted is decide for a manager's write of a reference or a subscription, whose answer the book may have to note first.
func (s *Server) decideNoted(ctx context.Context, c *call, id index.ID, command *wire.Command, class replica.Class) (*registry.Result, error) {
	undos := s.Undos()
	result, err := s.decide(ctx, c, id, command, class)
	if err != nil {
		return nil, err
	}
	isDeletion := command.GetDeleteReference() != nil || command.GetDeleteSubscription() != nil
	return result, s.notebook.noteWrite(ctx, undos, result, isDeletion)
}

// propose sends a command until the log has judged it.
func (s *Server) propose(ctx context.Context, c *call, command *wire.Command, class replica.Class) (*registry.Result, error) {
	result, proposed, err := attempts.Write[registry.Result]{
		Origin: attempts.OriginOf(ctx),
		Class:  class, Judge: ruling, Rare: func() int64 { return c.rare },
		Build: func(basis uint64, _ *registry.Result) (attempts.Try, error) {
			if c.vet != nil {
				if err := c.vet(ctx); err != nil {
					return attempts.Try{}, err
				}
			}
			command.Basis, command.AnswerBy = basis, s.Proposer.AnswerBy()
			return attempts.Try{
				Command: s.Registry.Encode(command),
				Undoes:  func() index.Undoing { return s.Registry.Undoes(command) },
			}, nil
		},
	}.Decide(ctx, s.Proposer)
	switch {
	case err != nil && proposed && !errors.Is(err, attempts.ErrNeedsBasis):
		return nil, replica.ErrUnknown
	case err != nil:
		return nil, err
	}
	admission.Of(ctx).Continue() // The answer may list many references.
	return result, nil
}

// ruling words the registry's result as package attempts expects the index's. A command whose
// basis was too old counts as superseded, and any other that must be tried again as deferred.
func ruling(r *registry.Result) attempts.Ruling {
	if r.Unpaid {
		return attempts.Ruling{Again: true, Outcome: index.TooFast}
	} else if r.Passed == 0 {
		return attempts.Ruling{Again: r.Outcome == registry.Again, Outcome: index.Superseded, Work: r.Work}
	}
	return attempts.Ruling{Again: r.Outcome == registry.Again, Outcome: index.Deferred, Seq: r.Passed, Work: r.Work}
}
