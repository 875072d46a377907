package provider

import (
	"context"
	"math"
	"net/http"
	"sync"
	"time"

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

	// tried is the latest command's basis, and passed the Seq of the latest that was not superseded.
	tried, passed uint64
	held          bool
}

type originKey struct{}

// WithOrigin returns the context for one request.
func WithOrigin(ctx context.Context, o *Origin) context.Context {
	return context.WithValue(ctx, originKey{}, o)
}

var (
	errNeedsBasis = failure(http.StatusTooEarly, "needs_basis",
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
		o.passed = last.Seq // No other verdict came before this one.
	}
	limit, refusal := o.Basis, errNeedsBasis
	if !o.Stated {
		limit, refusal = p.past.seqAt(o.Arrived.Add(rebaseFor)), errTooLate
	}
	if basis = min(basis, max(limit, o.passed)); basis <= o.tried || basis < p.index.Floor() {
		return 0, refusal
	}
	o.tried = basis
	return basis, nil
}

// stillMeant reports whether a command's client still waits, as far as can be
// told. One that states no basis may have given up while its request was on the
// way, and then the connection's close is likely to be just behind.
func (p *Provider) stillMeant(ctx context.Context, command index.Command) bool {
	o, ok := ctx.Value(originKey{}).(*Origin)
	if !ok || o.Stated || o.held {
		return true
	}
	switch p.index.Undoes(p.id, command) {
	case index.UndoesNothing:
		return true
	case index.UndoesWithdrawal:
		pause(ctx, holdWithdrawn)
	case index.UndoesRefusal:
		pause(ctx, holdRefused)
	}
	o.held = true
	return !Expired(ctx)
}

// past is what this node had applied at some recent moments.
type past struct {
	mu      sync.Mutex
	moments [64]moment
	noted   int
}

type moment struct {
	seq uint64
	at  time.Time
}

func (h *past) note(seq uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.moments[h.noted%len(h.moments)] = moment{seq, time.Now()}
	h.noted++
}

// seqAt returns a Seq that had been applied by t, or no limit if t is yet to come.
func (h *past) seqAt(t time.Time) (seq uint64) {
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
