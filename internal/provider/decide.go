package provider

import (
	"context"
	"time"

	"github.com/airpact/airpact/internal/admission"
	"github.com/airpact/airpact/internal/index"
	"github.com/airpact/airpact/internal/replica"
)

const (
	// maxAttempts bounds one request's commands. Its deadline usually comes first.
	maxAttempts = 100
	// eagerAttempts follow each other at once; later ones, and deferred ones, after retryPause.
	eagerAttempts = 8
	retryPause    = 50 * time.Millisecond
)

// attempt builds a command on a basis. last is the verdict on the attempt before, or nil.
type attempt func(basis uint64, last *index.Verdict) (index.Command, error)

// decide proposes commands until one gets a verdict that again does not reject.
// It proposes nothing once the client has stopped waiting, since the client may
// by then have had another answer from another node.
func (p *Provider) decide(ctx context.Context, class replica.Class, build attempt, again func(*index.Verdict) bool) (*index.Verdict, error) {
	v, err := p.propose(ctx, class, build, nil)
	for tries := 1; err == nil && again(v); tries++ {
		if tries == maxAttempts {
			return nil, unknownOutcome()
		}
		if tries >= eagerAttempts || v.Outcome == index.Deferred {
			pause(ctx, retryPause)
		}
		if v.Outcome == index.TooFast {
			p.awaitRate(ctx)
		}
		v, err = p.propose(ctx, class, build, v)
		err = afterProposal(err)
	}
	return v, err
}

func (p *Provider) propose(ctx context.Context, class replica.Class, build attempt, last *index.Verdict) (*index.Verdict, error) {
	if err := p.poolReady(); err != nil {
		return nil, err
	}
	if err := admission.Of(ctx).Place(); err != nil {
		return nil, err
	}
	// The basis comes before the look at the deadline. A node that was paused in
	// between would otherwise take a basis that is past its client's retry.
	basis, err := p.basis(ctx, last)
	if err != nil {
		return nil, err
	}
	if Expired(ctx) {
		return nil, unavailable(thePool, ctx.Err())
	}
	command, err := build(basis, last)
	if err != nil {
		return nil, err
	}
	if !p.stillMeant(ctx, command) {
		return nil, errTooLate
	}
	return p.submit(ctx, class, command)
}

func (p *Provider) submit(ctx context.Context, class replica.Class, command index.Command) (*index.Verdict, error) {
	pending, err := p.log.Submit(index.Encode(command), class)
	if err != nil {
		return nil, unavailable(thePool, err)
	}
	result, err := pending.Wait(ctx)
	v, ok := result.(*index.Verdict)
	if err != nil || !ok {
		return nil, unknownOutcome()
	}
	return v, nil
}

// order is decide for a command that depends on nothing but its basis.
func (p *Provider) order(ctx context.Context, class replica.Class, build func(basis uint64) index.Command) (*index.Verdict, error) {
	return p.decide(ctx, class, func(basis uint64, _ *index.Verdict) (index.Command, error) { return build(basis), nil }, passing)
}

// passing reports whether a verdict says only "not this attempt".
func passing(v *index.Verdict) bool {
	return v.Outcome == index.Superseded || v.Outcome == index.Deferred || v.Outcome == index.Behind || v.Outcome == index.TooFast
}

// passingOrMissed is passing for a commit whose key the node took itself: a
// missed token is then no answer for the operator.
func passingOrMissed(v *index.Verdict) bool {
	return passing(v) || v.Outcome == index.Refused && len(v.Conflicts) == 0 && len(v.ClosedRegions) == 0 && !v.WindowFull
}

// Expired reports whether a request's client has gone. It reads the clock as well,
// because a context's timer may not have run yet in a process that has just been resumed.
func Expired(ctx context.Context) bool {
	deadline, ok := ctx.Deadline()
	hungUp, _ := ctx.Value(hangUpKey{}).(func() bool)
	return ctx.Err() != nil || ok && time.Until(deadline) <= 0 || hungUp != nil && hungUp()
}

type hangUpKey struct{}

// WithHangUp gives requests a way to tell at once that their client has gone.
// A request can wait unread while its client gives up and cancels the flight at
// another node, and its context ends only some time after it is read.
func WithHangUp(ctx context.Context, hungUp func() bool) context.Context {
	return context.WithValue(ctx, hangUpKey{}, hungUp)
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// IsEmergency reports whether a caller's flight has a priority, as far as this node has heard.
func (p *Provider) IsEmergency(c Caller, flight string) bool {
	e := p.index.Get(p.brand.On(p.secret.flightID(c.Operator, flight)))
	return e != nil && e.Priority > 0
}

// classOf serves emergencies first.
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
