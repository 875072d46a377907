package writes

// This file sees through a command that is too much work to judge in the log's order, where
// it would hold up every other. The index answers such a command Costly, and changes nothing.
//
// This node then judges the plan alone, on its own copy. That copy is fresh, since it has just
// applied the Costly verdict, which also keeps earlier tries from landing. So a refusal found
// here is the answer. A plan that is clear at some delay is sent again with that delay, which
// spares the other nodes the search. If that is still too much work, it takes a ticket: every
// node works on it in the background, and it is judged when it is sent once more.

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

// Commit is Decide for the commit c, which build returns each time, and which may prove Costly.
func (w *Writer) Commit(ctx context.Context, call Call, class replica.Class, c *index.Commit, build Attempt, again func(*index.Verdict) bool) (*index.Verdict, error) {
	var local *index.Verdict
	var failed error
	var searched time.Duration
	first := w.index.Undoes(w.id, c) == index.UndoesNothing
	v, err := w.Decide(ctx, call, Commands{Class: class, UnderBylaws: true, Rare: func() int64 { return index.RareWork(c) }, Build: build, Again: func(v *index.Verdict) bool {
		// If a commit that named a least delay finds its window full, the verdict lists what blocks
		// it at that delay. The operator wants what blocks it as asked, so it is judged here too.
		if v.Outcome != index.Costly && (!v.WindowFull || c.From == 0) {
			c.Resumed = c.Resumed && v.Outcome != index.Superseded
			return again(v)
		}
		c.Resumed = first
		if c.OutOfLine && w.awaitTicket(ctx, c.ID) {
			return true
		}
		reader := w.index.Reader(ctx)
		local, failed = w.judgeAlone(ctx, reader, c)
		searched = max(searched, reader.Cost())
		return local == nil && failed == nil
	}})
	if local != nil {
		local.Seq, v = v.Seq, local
	}
	// If judgeAlone failed, the last verdict has changed nothing, and no command is under way.
	if _, overloaded := errors.AsType[*admission.Refusal](failed); overloaded {
		return nil, fail.Explain(failed)
	} else if failed != nil {
		return nil, OutOfTime(searched)
	}
	if e, ok := errors.AsType[*fail.Error](err); ok && e.Status == http.StatusTooManyRequests && searched > longestSearch {
		return nil, OutOfTime(searched)
	}
	return v, err
}

// longestSearch is the most that a plan's search may cost, by the meter, and be sure to fit in a request.
// That must wait for it three times: at its own node, at every node, and as long again for the slower ones.
const longestSearch = time.Second

// OutOfTime is the answer to a plan whose request ran out of time after a search of some cost. A repeat
// searches afresh, so it helps only if the search is within the limit, and the time went on something else.
func OutOfTime(searched time.Duration) error {
	if searched <= longestSearch {
		return fail.ErrTooLong
	}
	return fail.Invalid("volumes", "comparing them with the outlines beside them takes at least %.1f s of work, and the limit is %.0f s; "+
		"file the flight in shorter parts, or with fewer vertices", searched.Seconds(), longestSearch.Seconds())
}

// judgeAlone returns c's verdict if that changes nothing. Otherwise it readies c for its next attempt.
func (w *Writer) judgeAlone(ctx context.Context, reader *index.Reader, c *index.Commit) (*index.Verdict, error) {
	if err := admission.Of(ctx).WorkLong(); err != nil {
		return nil, err
	}
	v, err := reader.Check(w.id, c)
	if err != nil {
		return nil, err
	}
	if v.Outcome == index.Done {
		c.OutOfLine, c.From, c.Only = v.Delay == c.From, v.Delay, v.Alternative
		return nil, nil
	}
	v.Missed = v.MissedBy(c.Key)
	if c.Source == index.FromFlight { // Its node would have given it the tokens of all that does not block it.
		v.Missed = v.Conflicts
	}
	return v, nil
}

// Activate is Decide for c, which takes a ticket once it is Costly. check may refuse each attempt. It runs after
// the attempt has taken its basis, so the fence lets the attempt activate no later plan than check has seen.
//
// A repeat is judged like a new call, and never gets its first try's answer. The flight may have moved since,
// and that answer would tell its pilot to take off in a slot that a rival now holds.
func (w *Writer) Activate(ctx context.Context, call Call, class replica.Class, c *index.Activate, check func() error) (*index.Verdict, error) {
	return w.Decide(ctx, call, Commands{Class: class, UnderBylaws: true, Build: func(basis uint64, _ *index.Verdict) (index.Command, error) {
		c.Basis = basis
		return c, check()
	}, Again: func(v *index.Verdict) bool {
		if v.Outcome != index.Costly {
			return IsTemporary(v)
		}
		c.OutOfLine = true
		w.awaitTicket(ctx, c.ID)
		return true
	}})
}

// awaitTicket reports whether the command about an entry has a ticket that it can use.
func (w *Writer) awaitTicket(ctx context.Context, id index.ID) bool {
	admission.Of(ctx).StepAside()
	return w.index.AwaitTicket(ctx, w.id, id)
}
