package api

// This file says how far an answer can be relied on, and lets a write demand the higher tier.

import (
	"context"
	"net/http"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/undone"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

func appendAssurance(dst []byte, certified bool) []byte {
	return appendName(append(dst, `,"assurance":`...), client.AssuranceOf(certified))
}

// OnFork says why a route may answer while only a bare majority holds what it has written to the index.
type OnFork uint8

// The reasons.
const (
	// Waits is for a route with no reason. Its verdicts are returned only once they are certified.
	Waits OnFork = iota
	// Noted is for a route that notes its answer with package undone, so that its caller learns if a fork undoes that.
	Noted
	// Redone is for a route whose commands change nothing, or are sent again by a node after a fork: new seals, and changes of the charter.
	Redone
)

// noting makes a write wait to be certified, unless its route has a reason not to.
func (c *Call) noting(ctx context.Context) context.Context {
	if c.route.OnFork == Waits {
		return writes.WithoutNotes(ctx)
	}
	return ctx
}

// withAssurance serves a write that may carry the parameter assurance.
func withAssurance(serve Handler) Handler {
	return func(ctx context.Context, c *Call) error {
		switch c.Query.Get("assurance") {
		case client.Certified:
			ctx = writes.DemandCertified(ctx)
		case client.Majority, "":
		default:
			return invalid("assurance", "must be certified or majority")
		}
		return serve(ctx, c)
	}
}

// answerReservation answers with an entry that the call has seen in the index, unless the call failed with err.
func (c *Call) answerReservation(ctx context.Context, status int, e *index.Entry, err error) error {
	if err != nil {
		return c.orUndone(ctx, err)
	}
	certified, err := c.lineage.Certified(ctx, writes.CallOf(ctx), e)
	if err != nil && c.route.ReadsIndex { // A read has no outcome to be unknown.
		return replica.ErrNoMajority
	} else if err != nil {
		return err
	}
	undone, err := c.tellRaw(ctx, e, certified)
	if err != nil {
		return err
	}
	c.beginVersion(status, e)
	c.out = AppendReservation(c.out, e)
	c.out = appendAssurance(c.out[:len(c.out)-1], certified)
	if undone {
		c.out = append(c.out, `,"undone":true`...)
	}
	c.out = append(c.out, '}')
	return nil
}

// tellRaw notes what a write's owner is told of a raw entry, and reports whether an earlier answer about it stays undone.
func (c *Call) tellRaw(ctx context.Context, e *index.Entry, certified bool) (isUndone bool, err error) {
	if e.Source != index.FromRaw {
		return false, nil
	}
	answers, answer := c.lineage.RawAnswers(), undone.AnswerOf(e)
	if c.route.Class == Read {
		return answers.Undone(ctx, answer.Subject)
	}
	if isAdmission := c.Request.PathValue("reservation") != ""; isAdmission { // It does not put back a plan that was undone.
		if isUndone, err := answers.Undone(ctx, answer.Subject); err != nil {
			return false, replica.ErrUnknown
		} else if isUndone {
			return true, nil
		}
	}
	return false, answers.Tell(ctx, answer, certified)
}

// orUndone passes on a call's error, unless that is a 404 for an entry that a fork has taken away.
func (c *Call) orUndone(ctx context.Context, failure error) error {
	id, err := index.ParseID(c.id())
	if err != nil || Problem(failure).Status != http.StatusNotFound {
		return failure
	}
	if isUndone, _ := c.lineage.RawAnswers().Undone(ctx, undone.Subject{Entry: id}); isUndone { // In doubt, the plain 404 is still true.
		return undone.ErrEntryUndone
	}
	return failure
}
