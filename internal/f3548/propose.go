package f3548

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"time"

	"github.com/airpact/airpact/internal/admission"
	"github.com/airpact/airpact/internal/api"
	"github.com/airpact/airpact/internal/f3548/registry"
	"github.com/airpact/airpact/internal/f3548/wire"
	"github.com/airpact/airpact/internal/index"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/replica"
)

const (
	// The first eagerAttempts follow each other at once, and later ones after retryPause.
	eagerAttempts = 2
	retryPause    = 50 * time.Millisecond
)

var errTooFast = api.Fail(http.StatusTooManyRequests, "",
	"this provider is writing as fast as the charter lets it; nothing was proposed, so try again shortly")

// decide completes a command as the caller's, and proposes it until it has a
// final result. Any but Done is an error.
func (s *Server) decide(ctx context.Context, c *call, id index.ID, command *wire.Command, class replica.Class) (*registry.Result, error) {
	if err := cmp.Or(c.Classify(class == replica.Urgent), admission.Of(ctx).Place()); err != nil {
		return nil, err
	}
	if x := s.Registry.Index(); command.GetPutReference() != nil {
		defer x.EndWrite()
		if !x.BeginWrite(s.Provider) && class != replica.Urgent {
			return nil, errTooFast
		}
	}
	command.Id, command.Manager, command.Nonce = id[:], c.caller.Subject, make([]byte, 16)
	rand.Read(command.Nonce)
	for attempts := 1; ; attempts++ {
		result, err := s.propose(ctx, &c.origin, command, class)
		switch {
		case err != nil && attempts > 1 && !errors.Is(err, provider.ErrNeedsBasis):
			return nil, replica.ErrUnknown
		case err != nil:
			return nil, err
		case result.Outcome == registry.Done:
			return result, nil
		case result.Outcome != registry.Again:
			return nil, refusal{result, c.caller}
		case attempts >= eagerAttempts:
			select {
			case <-ctx.Done():
				return nil, replica.ErrUnknown
			case <-time.After(retryPause):
			}
		}
	}
}

func (s *Server) propose(ctx context.Context, o *provider.Origin, command *wire.Command, class replica.Class) (*registry.Result, error) {
	if err := s.Log.Available(); err != nil || s.Registry.Index().Now() == 0 {
		return nil, replica.ErrNoMajority
	}
	// The basis comes before the look at the deadline. A node that was paused in
	// between would otherwise take a basis that is past its client's retry.
	x := s.Registry.Index()
	basis, err := o.Next(&s.past, x.Floor(), x.Seq())
	if err != nil {
		return nil, err
	}
	command.Basis = basis
	// A relayed write that a verdict not yet applied here would fence comes back, and would be held again.
	if o.Stated && s.Registry.Undoes(command) != index.UndoesNothing {
		if err := s.Log.Barrier(ctx); err != nil {
			return nil, err
		}
	}
	if err := o.Hold(ctx, s.Registry.Undoes(command)); err != nil {
		return nil, err
	}
	if provider.Expired(ctx) {
		return nil, replica.ErrNoMajority
	}
	pending, err := s.Log.Submit(registry.Encode(command), class)
	if err != nil {
		return nil, err
	}
	value, err := pending.Wait(ctx)
	result, ok := value.(*registry.Result)
	if err != nil || !ok {
		return nil, replica.ErrUnknown
	}
	o.Passed = max(o.Passed, result.Passed)
	return result, nil
}
