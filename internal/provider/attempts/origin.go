package attempts

// This file keeps a late try from landing, by limiting the basis that a request may have.

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// rebaseFor is how long after its arrival a request that states no basis may take a newer one.
	rebaseFor = time.Second
	// A request that would undo a verdict is held until so long after it was read. Few
	// clients file what they have just withdrawn, so that can wait longer.
	holdRefused, holdWithdrawn = 250 * time.Millisecond, time.Second
	// noteInterval is how often a node notes how far it has applied the log.
	noteInterval = 250 * time.Millisecond
	// seqPause is how often a request looks whether the index has moved on.
	seqPause = 5 * time.Millisecond
)

// Undated is the Repeats of a try that may follow others of any age. It gets the answer of one that is remembered,
// and is otherwise taken for the first.
const Undated = math.MaxUint64

// Origin says how old a request is.
//
// A client that states a basis settles the matter: it heard that basis before it sent the try,
// so every later verdict is above it. Any other request has three guards. It gets no basis from
// long after it reached the machine. It is dropped if its connection has closed. And if it would
// undo a recent verdict, it is first held, since a late try's close is usually just behind it.
type Origin struct {
	Basis  uint64
	Stated bool
	// Relayed is set if the basis was stated by another node, for a client that stated none.
	Relayed bool
	// Arrived is when a request that states no basis reached this machine.
	Arrived time.Time
	// Call is the same for every try of one call, and for no other. It is "" if the client did not name it.
	Call string
	// Repeats is the basis of the call's first try that got no answer, or 0 if there has been none.
	Repeats uint64
	// HungUp, which may be nil, reports whether the client has closed the connection.
	HungUp func() bool
	// AfterHold, which may be nil, refuses a request whose caller has lost its access, or has other rights than it came with.
	AfterHold func(context.Context) error
	// Vetted is what Index.Enacted was just before the request last waited for the book to check its caller.
	Vetted uint64

	// named is the basis as it was stated, and onBranch says that this node has found it to be of its own log (basis.go).
	named    Basis
	onBranch bool
	// undos is the log's count of them when the request was first looked at, once following is set.
	undos     int
	following bool
	// duty is set for the node's own work.
	duty bool
	// read is when the request first came to be judged. Its last byte had arrived by then.
	read time.Time
	// tried is the latest command's basis. passed is the position of the latest command that was
	// not superseded. No other request had a verdict on the id between that command's basis and
	// passed, so the next command may take passed as its basis, however old the request is.
	tried, passed uint64
	held          bool
	// unanswered is set once a command has been proposed and no result has come.
	unanswered bool
}

type originKey struct{}

// WithOrigin returns the context for one request.
func WithOrigin(ctx context.Context, o Origin) context.Context {
	return context.WithValue(ctx, originKey{}, &o)
}

// WithOriginOf returns ctx as another context of the request that has the given one.
func WithOriginOf(ctx, request context.Context) context.Context {
	return context.WithValue(ctx, originKey{}, request.Value(originKey{}))
}

// AsDuty returns the context for the node's own work, which is never late. Goroutines may share it.
func AsDuty(ctx context.Context) context.Context { return context.WithValue(ctx, originKey{}, Duty) }

// Duty is the origin of the node's own work. Nothing changes it.
var Duty = &Origin{duty: true}

// OriginOf returns a context's origin, or nil.
func OriginOf(ctx context.Context) *Origin {
	o, _ := ctx.Value(originKey{}).(*Origin)
	return o
}

// forWrite returns the origin in which one write keeps its state. o may be nil.
func (o *Origin) forWrite() (*Origin, error) {
	switch {
	case o == nil:
		return nil, ErrNoOrigin
	case o.duty:
		return &Origin{duty: true}, nil
	}
	return o, nil
}

// Named returns the origin's Call and Repeats, or neither if its call has no name. o may be nil.
func (o *Origin) Named() (call string, repeats uint64) {
	if o == nil || o.Call == "" {
		return "", 0
	}
	return o.Call, o.Repeats
}

// IsDuty reports whether the origin is that of the node's own work.
func (o *Origin) IsDuty() bool { return o.duty }

// Date gives a named request that states no basis the Repeats that its provider has found for it.
func (o *Origin) Date(repeats uint64) { o.Repeats = repeats }

// Qualify adds to the name of a request's call, before anything has used that name.
func Qualify(ctx context.Context, more string) {
	if o, ok := ctx.Value(originKey{}).(*Origin); ok && o.Call != "" {
		o.Call += "\x00" + more
	}
}

// Beside returns the context for one of several writes that a request carries. Each is as old as the request.
func Beside(ctx context.Context) context.Context {
	if o, ok := ctx.Value(originKey{}).(*Origin); ok {
		return WithOrigin(ctx, *o)
	}
	return ctx
}

// AsksForBasis reports whether a context's request states the basis 0, on which no write lands.
func AsksForBasis(ctx context.Context) bool {
	o, ok := ctx.Value(originKey{}).(*Origin)
	return ok && o.Stated && o.Basis == 0
}

// MayStillLand reports whether a context's request has proposed a command and had no result. A wait can end
// long before the deadline, and the command stay on offer. Nothing is kept of the node's own work.
func MayStillLand(ctx context.Context) bool {
	o, ok := ctx.Value(originKey{}).(*Origin)
	return ok && o.unanswered
}

// limit returns the newest basis that the request's age allows, and the error if it needs a newer one.
func (o *Origin) limit(past *past) (uint64, error) {
	if o.Stated {
		return o.Basis, o.refusal()
	}
	return past.seqAt(o.Arrived.Add(rebaseFor), o.undos), o.refusal()
}

// refusal is the error for a request that can have no basis that will do.
func (o *Origin) refusal() error {
	if o.Stated {
		return ErrNeedsBasis
	}
	return ErrTooLate
}

// next returns the newest basis from floor to newest that the request may have, and has not yet tried.
func (o *Origin) next(past *past, floor, newest uint64) (uint64, error) {
	if o.duty {
		return newest, nil
	}
	limit, refusal := o.limit(past)
	basis := min(newest, max(limit, o.passed))
	if basis <= o.tried || basis < floor {
		return 0, refusal
	}
	o.tried = basis
	return basis, nil
}

// gone says why the client no longer waits, if it does not. It reads the clock as well as the
// context, whose timer may not have run yet in a process that has just been resumed.
func (o *Origin) gone(ctx context.Context) error {
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) <= 0 {
		return context.DeadlineExceeded
	}
	if o.HungUp != nil && o.HungUp() {
		return ErrClosed
	}
	return ctx.Err()
}

// mayBeHeld reports whether the request has yet to show, by waiting, that its client is there.
func (o *Origin) mayBeHeld() bool { return !o.duty && !o.held && (!o.Stated || o.Relayed) }

// hold keeps back a request that would undo a verdict, and then looks again whether its client
// is still there. The request gives up its turn and its place meanwhile.
func (o *Origin) hold(ctx context.Context, undoes index.Undoing) error {
	wait := holdRefused
	if undoes == index.UndoesWithdrawal {
		wait = holdWithdrawn
	}
	o.held = true
	Pause(ctx, wait-time.Since(o.read))
	if err := admission.Of(ctx).Place(); err != nil {
		return err
	}
	if o.AfterHold != nil && ctx.Err() == nil {
		if err := o.AfterHold(ctx); err != nil {
			return err
		}
	}
	return o.gone(ctx)
}

// guard returns the command to propose for a try, once any hold is over.
func (p *Proposer) guard(ctx context.Context, o *Origin, try Try) ([]byte, error) {
	o.read = cmp.Or(o.read, time.Now())
	if !o.mayBeHeld() || try.Undoes() == index.UndoesNothing {
		return try.Command, nil
	}
	// A relayed write that a verdict not yet applied here would fence comes back, and would be held again.
	if o.Relayed {
		if err := admission.Await(ctx, admission.Pool, p.Log.Barrier); err != nil {
			return nil, err
		}
	}
	undoes := try.Undoes()
	if undoes == index.UndoesNothing {
		return try.Command, nil
	}
	// A repeat that is refused again undoes nothing, so it need not wait.
	if undoes == index.UndoesRefusal && o.passed == 0 && try.Trial != nil {
		if trial := try.Trial(); trial != nil {
			return trial, nil
		}
	}
	return try.Command, o.hold(ctx, undoes)
}

// GuardRecord guards a write that only the book holds. It refuses a request that may have been
// sent before the index reached stamp, and holds one that would undo something.
func (p *Proposer) GuardRecord(ctx context.Context, o *Origin, stamp uint64, undoes index.Undoing) error {
	o, err := o.forWrite()
	if err != nil {
		return err
	}
	o.read = cmp.Or(o.read, time.Now())
	if err := cmp.Or(o.follow(p.Log), p.checkStated(ctx, o)); err != nil {
		return err
	}
	limit, refusal := o.limit(&p.past)
	kept := !o.Stated && o.passed > 0                      // KeepBasis has outlasted the node's past.
	if (limit < stamp || limit == 0 && !kept) && !o.duty { // A try that only asks for a basis never lands.
		for o.Stated && p.Index.Seq() < stamp && ctx.Err() == nil { // So that the answer's basis will do.
			PauseFor(ctx, admission.Behind, seqPause)
		}
		return refusal
	}
	if o.mayBeHeld() && undoes != index.UndoesNothing {
		return o.hold(ctx, undoes)
	}
	return o.gone(ctx)
}

// KeepBasis is for a request that takes longer to read than a basis lasts. Until stop is called,
// the request's basis moves on with the log, for as long as its provider has no verdict on id.
// The request must propose nothing meanwhile, and its next command must be about that id.
func (p *Proposer) KeepBasis(ctx context.Context, id index.ID) (stop func()) {
	o, err := OriginOf(ctx).forWrite()
	if err != nil || o.follow(p.Log) != nil {
		return func() {} // Its command will be refused.
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var keeping sync.WaitGroup
	keeping.Go(func() {
		for ticks := time.Tick(noteInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			if limit, _ := o.limit(&p.past); limit != math.MaxUint64 {
				o.passed = p.Index.Unjudged(p.Provider, id, max(limit, o.passed))
			}
		}
	})
	return func() { cancel(); keeping.Wait() }
}

// past is what this node had applied at some recent moments.
type past struct {
	mu      sync.Mutex
	moments [64]moment
	noted   int
}

type moment struct {
	undos int
	seq   uint64
	at    time.Time
}

// Run keeps the node's recent past until ctx ends.
func (p *Proposer) Run(ctx context.Context) {
	for h := &p.past; ctx.Err() == nil; Pause(ctx, noteInterval) {
		undos := p.Log.Undos()
		if p.Log.Available() != nil { // The index may still show what has been undone.
			continue
		}
		now := moment{undos, p.Index.Seq(), time.Now()}
		h.mu.Lock()
		h.moments[h.noted%len(h.moments)] = now
		h.noted++
		h.mu.Unlock()
	}
}

// seqAt returns a position that had been applied by t on the branch after so many undos, or no limit if t is yet to come.
func (h *past) seqAt(t time.Time, undos int) (seq uint64) {
	if time.Until(t) > 0 {
		return math.MaxUint64
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, m := range h.moments {
		if m.undos == undos && m.at.Before(t) {
			seq = max(seq, m.seq)
		}
	}
	return seq
}
