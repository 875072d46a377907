package writes

import (
	"context"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/logs"
)

// Call is all that a write knows of the request that it serves. Its context only times its waits.
type Call struct {
	// Origin says how old the request is, and which earlier tries it may repeat. A write without one is refused.
	Origin *attempts.Origin
	// BeforeWrite, unless it is nil, must return nil before each write to either log.
	BeforeWrite func(context.Context) error
	// Certified says that the write is to be answered only once it is certified.
	Certified bool
	// Unnoted says that nobody would tell the caller if a fork undid this write. Decide then returns only a certified verdict.
	Unnoted bool
}

// Duty is the call of the node's own work, which is never late and repeats nothing.
var Duty = Call{Origin: attempts.Duty}

// CallOf returns the call that a server has described in a request's context.
func CallOf(ctx context.Context) Call {
	return Call{attempts.OriginOf(ctx), logs.StepBeforeWrites(ctx), ctx.Value(demandKey{}) != nil, ctx.Value(unnotedKey{}) != nil}
}

type demandKey struct{}

// DemandCertified returns the context of a request whose Call is Certified.
func DemandCertified(ctx context.Context) context.Context {
	return context.WithValue(ctx, demandKey{}, true)
}

type unnotedKey struct{}

// WithoutNotes returns the context of a request whose Call is Unnoted.
func WithoutNotes(ctx context.Context) context.Context {
	return context.WithValue(ctx, unnotedKey{}, true)
}

// AboutToWrite takes the step BeforeWrite, if there is one.
func (c Call) AboutToWrite(ctx context.Context) error {
	if c.BeforeWrite == nil {
		return nil
	}
	return c.BeforeWrite(ctx)
}
