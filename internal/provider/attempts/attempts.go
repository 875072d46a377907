// Package attempts sees a write through the pool's log, for the native API and the standard's alike.
//
// One request may need several attempts, each a command, because a verdict can say "not this
// time". And one request may reach the provider several times, because a client that hears
// nothing tries again. The danger is a late try. Say that a filing is held up in the network,
// its client files again elsewhere and is refused, and the first try then arrives and is
// cleared. The flight would hold sky that its operator believes it was denied.
//
// So each command bears a basis, which is a position in the log, and the index refuses a
// command whose basis is below its last verdict on the same id. A late try is then harmless as
// long as it gets no basis from after its client gave up. origin.go ensures that. So every
// command needs an origin: a request's, or the node's own (Duty).
//
// Write.Decide is the loop. Before each attempt it waits for the operator's share of the log
// (rare.go, searching.go and package admission), takes a basis, and checks that the client is
// still there. present.go keeps a stalled log's time from being taken for the present.
//
// Every error but replica.ErrUnknown means that the last attempt was not proposed.
package attempts

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// Limit bounds one request's commands. Its deadline usually comes first.
	Limit = 100
	// RetryPause comes before an attempt that was deferred, and before any after the first eagerAttempts.
	RetryPause, eagerAttempts = 50 * time.Millisecond, 8
	// ratePause is how often a request that waits for its provider's rate looks again.
	ratePause = 20 * time.Millisecond
)

// The reasons for which a write is not proposed, beside those of packages replica and admission.
var (
	ErrNeedsBasis = errors.New("nothing has changed; send the request again with the Idempotency-Key or the Airpact-Basis of this answer")
	ErrTooLate    = errors.New("the request waited too long at this node; nothing was proposed, so try again")
	ErrTooFast    = errors.New("this provider is writing as fast as the pool lets it; nothing has changed, so try again shortly")
	ErrNoOrigin   = errors.New("a write is neither a request nor one of the node's duties, so its age is unknown")
	ErrClosed     = errors.New("the client closed its side of the connection, as one does that has given up; " +
		"nothing was proposed, so send the request again and keep the connection open, or send an Idempotency-Key that begins with 'airpact:'")
)

// Log is the part of the index's replica that a Proposer uses.
type Log interface {
	Branches
	SubmitSince(undos int, command []byte, class replica.Class) (replica.Pending, error)
	Barrier(ctx context.Context) error
	JoinRound() replica.Round
	Available() error
}

// Proposer proposes one provider's commands at one node. Log feeds Index. Run and FollowPresent must be running.
type Proposer struct {
	Provider string
	Index    *index.Index
	Log      Log
	// Now is the node's clock.
	Now func() time.Time
	// HasSibling, unless it is nil, reports whether callers would do as well at another of the provider's nodes.
	HasSibling func() bool

	past past
	pace pace
	rare rareLine
	// searches holds a *searching for each operator.
	searches sync.Map
}

// Try is the command of one attempt.
type Try struct {
	Command []byte
	// Undoes says which recent verdict the command would undo, if it were a late try.
	Undoes func() index.Undoing
	// Trial returns the command in a form that cannot be granted: the index refuses it if it would
	// refuse the command, and otherwise defers it. So a repeat of a refused request need not be
	// held to hear the same refusal. Trial may be nil, or return nil.
	Trial func() []byte
}

// Ruling is what a command's result means for its request.
type Ruling struct {
	// Again is set if the result is not the request's answer.
	Again bool
	// Outcome, Seq and Work are those of the index's verdict.
	Outcome index.Outcome
	Seq     uint64
	Work    time.Duration
}

// Write is a request whose commands give results of type *R.
type Write[R any] struct {
	Origin *Origin
	Class  replica.Class
	// NeverShed has an ordinary command offered again as urgent, if the log has no room for it.
	NeverShed bool
	// Rare, which may be nil, returns the index.RareWork of the next command, as far as it is known.
	Rare func() int64
	// Build makes a command on a basis. last is the result of the one before, or nil.
	Build func(basis uint64, last *R) (Try, error)
	Judge func(*R) Ruling
	// Recall, which may be nil, returns the result of an earlier try of the same call, or nil if none has had one.
	Recall func() *R
}

// Decide proposes commands until one's result is the answer. It proposes nothing once the
// client has stopped waiting, since the client may by then have had another answer elsewhere.
//
// With an error, proposed says that earlier commands went into the log, so the caller must not
// answer that nothing did. It is false if the request is turned away for overload after commands
// that were only Costly or could not pay their toll, since those can never take effect. So it is
// if all were Unvetted.
// The error replica.ErrUnknown always means that the outcome is unknown.
func (w Write[R]) Decide(ctx context.Context, p *Proposer) (result *R, proposed bool, err error) {
	o, err := w.Origin.forWrite()
	if err != nil {
		return nil, false, err
	}
	line := p.searchingOf(ctx)
	var ruling Ruling
	judged, onlyUnvetted := false, true
	for count := 1; ; count++ {
		result, err = w.propose(ctx, p, o, line, result, ruling.Seq)
		if ruling.Outcome == index.TooFast && errors.Is(err, context.DeadlineExceeded) {
			err = ErrTooFast
		}
		if err != nil {
			_, overloaded := errors.AsType[*admission.Refusal](err)
			return nil, !onlyUnvetted && (judged || !overloaded && !errors.Is(err, ErrTooFast)), err
		}
		ruling = w.Judge(result)
		line.note(ruling.Work)
		onlyUnvetted = onlyUnvetted && ruling.Outcome == index.Unvetted
		switch {
		case ruling.Outcome == index.TooFast && ruling.Seq == 0: // It could not pay its toll, and left no trace.
			o.tried = 0
		case ruling.Outcome == index.Superseded:
			judged = true
		default:
			o.passed, judged = ruling.Seq, judged || ruling.Outcome != index.Costly
		}
		switch {
		case !ruling.Again:
			return result, true, nil
		case count == Limit:
			return nil, true, replica.ErrUnknown
		case ruling.Outcome == index.TooFast:
			PauseFor(ctx, admission.Turn, RetryPause)
		case count >= eagerAttempts || ruling.Outcome == index.Deferred:
			Pause(ctx, RetryPause)
		}
		for ruling.Outcome == index.TooFast && p.Index.WritesLeft(p.Provider) == 0 && ctx.Err() == nil {
			PauseFor(ctx, admission.Turn, ratePause)
		}
	}
}

// propose makes one attempt. seen is the position of the attempt before.
func (w Write[R]) propose(ctx context.Context, p *Proposer, o *Origin, line *searching, last *R, seen uint64) (*R, error) {
	if err := cmp.Or(o.follow(p.Log), p.Ready()); err != nil {
		return nil, err
	}
	if err := p.AwaitPresent(ctx); err != nil {
		return nil, err
	}
	if err := p.checkStated(ctx, o); err != nil {
		return nil, err
	}
	if w.Rare != nil {
		if o.Stated && max(o.Basis, o.passed) < max(p.Index.Floor(), 1) { // It need not wait in line to hear this.
			return nil, ErrNeedsBasis
		}
		if err := p.awaitRare(ctx, w.Class, w.Rare()); err != nil {
			return nil, err
		}
	}
	if weight := line.weight(); weight > 0 && w.Class != replica.Urgent {
		if err := line.await(ctx, weight); err != nil {
			return nil, err
		}
		defer line.room.Release(weight)
	}
	if err := awaitShare(ctx); err != nil {
		return nil, err
	}
	// The basis comes before the look at the client. A node that was paused in between
	// would otherwise take a basis that is past the client's retry.
	triedBefore := o.tried
	basis, err := o.next(&p.past, p.Index.Floor(), max(p.Index.Seq(), seen))
	if err != nil {
		return nil, err
	}
	if err := o.gone(ctx); err != nil {
		return nil, err
	}
	if w.Recall != nil { // A try that lands after the basis supersedes this attempt, and the next one recalls it.
		if earlier := w.Recall(); earlier != nil {
			return earlier, nil
		}
	}
	try, err := w.Build(basis, last)
	if err != nil {
		o.tried = triedBefore // The fence that settles a refusal may need this basis.
		return nil, err
	}
	command, err := p.guard(ctx, o, try)
	if err != nil {
		return nil, err
	}
	result, err := submit[R](ctx, p, o, command, w.Class)
	if w.NeverShed && errors.Is(err, replica.ErrOverloaded) {
		result, err = submit[R](ctx, p, o, command, replica.Urgent)
	}
	o.unanswered = o.unanswered || errors.Is(err, replica.ErrUnknown)
	return result, err
}

// awaitShare waits for the request's place in the log, and then for a turn to build its command.
func awaitShare(ctx context.Context) error {
	ticket := admission.Of(ctx)
	if err := ticket.Place(); err != nil {
		return err
	}
	return ticket.Work()
}

// submit proposes one command, and returns its result.
func submit[R any](ctx context.Context, p *Proposer, o *Origin, command []byte, class replica.Class) (*R, error) {
	pending, err := p.Log.SubmitSince(o.undos, command, class)
	if errors.Is(err, replica.ErrUndone) {
		return nil, o.refusal()
	} else if err != nil {
		return nil, err
	}
	defer admission.Of(ctx).Count(admission.Pool, time.Now())
	value, err := pending.Wait(ctx)
	result, ok := value.(*R)
	if err != nil || !ok {
		return nil, replica.ErrUnknown
	}
	return result, nil
}

// Ready says whether a command could be proposed now. A new pool has at first no time to judge plans by.
func (p *Proposer) Ready() error {
	if p.Log.Available() != nil || p.Index.Now() == 0 {
		return replica.ErrNoMajority
	}
	return nil
}

// BeginWrite counts a write against this node's share of the provider's rate, until
// Index.EndWrite, which must follow even an error. An urgent write is never refused: it waits its turn.
func (p *Proposer) BeginWrite(class replica.Class) error {
	if p.Index.BeginWrite(p.Provider) || class == replica.Urgent {
		return nil
	}
	return ErrTooFast
}

// PauseFor is Pause, for a wait that belongs to a stage of the request.
func PauseFor(ctx context.Context, stage admission.Stage, d time.Duration) {
	defer admission.Of(ctx).Count(stage, time.Now())
	Pause(ctx, d)
}

// Pause waits for a while, or until the request ends, and holds up nobody meanwhile.
func Pause(ctx context.Context, d time.Duration) {
	admission.Of(ctx).StepAside()
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
