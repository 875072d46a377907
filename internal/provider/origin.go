package provider

import (
	"context"
	"math"
	"net/http"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/admission"
	"github.com/airpact/airpact/internal/index"
)

const (
	// rebaseFor is how long after its arrival a request that states no basis may take a newer one.
	rebaseFor = time.Second
	// A request that would undo a recent verdict waits so long for its connection
	// to close. Few clients file what they have just withdrawn, so that can wait longer.
	holdRefused, holdWithdrawn = 250 * time.Millisecond, time.Second
)

// Origin says how old a request is. The index refuses a command whose basis is
// older than a verdict on the same id, so a request that was held up is harmless
// as long as its commands take no basis from after its client gave up.
type Origin struct {
	// Basis is the client's own, if it has Stated one. That settles the matter.
	Basis  uint64
	Stated bool
	// Arrived is when a request that states none reached this machine.
	Arrived time.Time
	// Passed is the Seq of its latest command that was not superseded, so that no other verdict came before.
	Passed uint64

	// tried is the latest command's basis.
	tried uint64
	held  bool
}

type originKey struct{}

// WithOrigin returns the context for one request.
func WithOrigin(ctx context.Context, o *Origin) context.Context {
	return context.WithValue(ctx, originKey{}, o)
}

var (
	// ErrNeedsBasis asks whoever stated a basis for a newer one.
	ErrNeedsBasis = failure(http.StatusTooEarly, "needs_basis",
		"nothing has changed; send the request again with the Airpact-Basis of this answer")
	errTooLate = failure(http.StatusServiceUnavailable, "too_late",
		"the request waited too long at this node; nothing was proposed, so try again")
)

// basis returns the newest that a request's next command may have. last is the verdict on the one before, or nil.
func (p *Provider) basis(ctx context.Context, last *index.Verdict) (uint64, error) {
	basis := p.index.Seq()
	if last != nil {
		basis = max(basis, last.Seq)
	}
	o, ok := ctx.Value(originKey{}).(*Origin)
	if !ok {
		return basis, nil
	}
	if last != nil && last.Outcome != index.Superseded {
		o.Passed = last.Seq
	}
	return o.Next(&p.past, p.index.Floor(), basis)
}

// Next returns the newest basis from floor to newest that the request may have, and has not yet tried.
func (o *Origin) Next(past *Past, floor, newest uint64) (uint64, error) {
	limit, refusal := o.limit(past)
	basis := min(newest, max(limit, o.Passed))
	if basis <= o.tried || basis < floor {
		return 0, refusal
	}
	o.tried = basis
	return basis, nil
}

// limit returns the newest basis that the request's age allows, and the answer if it needs a newer one.
func (o *Origin) limit(past *Past) (uint64, error) {
	if o.Stated {
		return o.Basis, ErrNeedsBasis
	}
	return past.seqAt(o.Arrived.Add(rebaseFor)), errTooLate
}

// stillMeant reports whether a command's client still waits, as far as can be told.
func (p *Provider) stillMeant(ctx context.Context, command index.Command) bool {
	o, ok := ctx.Value(originKey{}).(*Origin)
	return !ok || o.Stated || o.Hold(ctx, p.index.Undoes(p.id, command)) == nil
}

// Hold delays, once, a request that would undo a verdict. Its client may have given
// up while it was on the way, and then the connection's close is likely to be just behind.
func (o *Origin) Hold(ctx context.Context, undoes index.Undoing) error {
	switch {
	case o.held || undoes == index.UndoesNothing:
		return nil
	case undoes == index.UndoesWithdrawal:
		admission.Of(ctx).StepAside()
		pause(ctx, holdWithdrawn)
	default:
		admission.Of(ctx).StepAside()
		pause(ctx, holdRefused)
	}
	if o.held = true; Expired(ctx) {
		return errTooLate
	}
	return nil
}

// Timely refuses a request whose client has gone, or that has waited too long
// since it arrived. It is all that guards a subscription against a write at a
// node of v0.2.0, which leaves no stamp.
func Timely(ctx context.Context, arrived time.Time) error {
	if Expired(ctx) || time.Since(arrived) > rebaseFor {
		return errTooLate
	}
	return nil
}

// Past is what this node had applied at some recent moments.
type Past struct {
	mu      sync.Mutex
	moments [64]moment
	noted   int
}

type moment struct {
	seq uint64
	at  time.Time
}

// Note records what is applied now. Call it a few times a second.
func (h *Past) Note(seq uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.moments[h.noted%len(h.moments)] = moment{seq, time.Now()}
	h.noted++
}

// seqAt returns a Seq that had been applied by t, or no limit if t is yet to come.
func (h *Past) seqAt(t time.Time) (seq uint64) {
	if time.Until(t) > 0 {
		return math.MaxUint64
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, m := range h.moments {
		if m.at.Before(t) {
			seq = max(seq, m.seq)
		}
	}
	return seq
}
