package provider_test

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestFileChangeRepeatAndCancel(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		first, created, err := a.File(w.ctx(), operator, "f", w.request(0.01))
		require.NoError(w, err)
		require.True(w, created)
		again, created, err := b.File(w.ctx(), operator, "f", w.request(0.01))
		require.NoError(w, err)
		require.False(w, created)
		require.Equal(w, first.Entry.Token, again.Entry.Token)
		require.Equal(w, first.EndSecret, again.EndSecret)

		w.refused(428, b, operator, "f", w.request(0.02))
		otherDetails := w.request(0.01)
		otherDetails.Details = []byte(`{}`)
		w.refused(428, b, operator, "f", otherDetails)
		second := w.file(b, operator, "f", replacing(first, w.request(0.02)))
		require.Equal(w, first.Entry.ID, second.Entry.ID)
		require.NotEqual(w, first.Entry.Token, second.Entry.Token)
		require.Equal(w, second.Entry.Token, w.file(a, operator, "f", replacing(first, w.request(0.02))).Entry.Token)
		w.refused(412, a, operator, "f", replacing(first, w.request(0.03)))
		w.refused(404, a, operator, "other", replacing(first, w.request(0.03)))
		require.JSONEq(w, `{"at":0.02}`, string(w.read(a, "f").Details))

		w.cancel(a, operator, "f")
		// The answers are the same from the tombstone, the archive and the kept record.
		for _, pause := range []time.Duration{0, 1100 * time.Millisecond, time.Second, time.Minute} {
			w.wait(pause)
			require.Equal(w, index.Cancelled, w.cancel(b, operator, "f").Entry.State)
			f := w.read(b, "f")
			require.Equal(w, second.Entry.Token, f.Entry.Token)
			require.JSONEq(w, `{"at":0.02}`, string(f.Details))
			require.Empty(w, f.Pass)
			w.refused(410, b, operator, "f", w.request(0.02))
			w.refused(410, b, operator, "f", replacing(second, w.request(0.03)))
			w.fails(410, errorOf(b.Activate(w.ctx(), operator, "f", "")))
			w.fails(410, errorOf(b.End(w.ctx(), operator, "f", "")))
		}
		require.Nil(w, a.Index.Get(first.Entry.ID))
	})
}

func TestOperatorsSeeOnlyTheirOwnFlights(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		mine := w.file(a, operator, "f", w.request(0.01))
		w.fails(404, errorOf(a.Flight(w.ctx(), emergency, "f")))
		w.fails(404, errorOf(a.Cancel(w.ctx(), emergency, "f", "")))
		w.fails(404, errorOf(a.Activate(w.ctx(), emergency, "f", "")))
		w.fails(404, errorOf(w.Node("bravo-1").Cancel(w.ctx(), operator, "f", "")))
		w.fails(403, errorOf(a.Remove(w.ctx(), admin, mine.Entry.ID, "")))
		require.NotEqual(w, mine.Entry.ID, w.file(a, emergency, "f", w.request(0.02)).Entry.ID)
		require.Equal(w, index.Accepted, w.read(a, "f").Entry.State)
	})
}

func TestBadInputNamesItsFieldAndChangesNothing(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		for _, test := range []struct {
			status    int
			field, id string
			edit      func(*provider.Request)
		}{
			{400, "id", "", nil},
			{400, "id", "a\x00b", nil},
			{400, "id", strings.Repeat("x", 129), nil},
			{400, "priority", "f", func(r *provider.Request) { r.Priority = -1 }},
			{403, "priority", "f", func(r *provider.Request) { r.Priority = 1 }},
			{400, "delay_up_to_s", "f", func(r *provider.Request) { r.WindowUS = -1 }},
			{413, "details", "f", func(r *provider.Request) { r.Details = make([]byte, provider.MaxDetailsBytes+1) }},
			{400, "volumes", "f", func(r *provider.Request) { r.Plan = w.plan(-time.Hour, time.Minute, 0.01) }},
			{400, "volumes", "f", func(r *provider.Request) { r.Plan = w.plan(40*24*time.Hour, time.Minute, 0.01) }},
		} {
			r := w.request(0.01)
			if test.edit != nil {
				test.edit(r)
			}
			require.Equal(w, test.field, w.refused(test.status, a, operator, test.id, r).Field)
		}
		require.Zero(w, a.Index.Cursor())
	})
}

func TestRefusalExplainsAndLeavesTheOldPlan(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		rival := w.file(w.Node("bravo-1"), operator, "f", &provider.Request{Plan: w.plan(0, 10*time.Minute, 0.02)})
		mine := w.file(a, operator, "f", w.request(0.01))
		wanted := replacing(mine, &provider.Request{Plan: w.plan(0, time.Minute, 0.01, 0.02), Details: []byte(`{"new":1}`)})
		dry, err := a.Check(w.ctx(), operator, "f", wanted)
		require.NoError(w, err)
		for _, o := range []*provider.Obstacles{dry, w.refused(409, a, operator, "f", wanted).Obstacles} {
			require.Equal(w, []index.ID{rival.Entry.ID}, ids(o.Conflicts))
			meetings, err := index.Meetings(w.ctx(), o.Plan, o.Conflicts)
			require.NoError(w, err)
			require.Len(w, meetings, 1)
			require.Equal(w, 1, meetings[0].Volume)
			require.Equal(w, (9 * time.Minute).Microseconds(), *o.EarliestDelayUS)
		}
		f := w.read(a, "f")
		require.Equal(w, mine.Entry.Token, f.Entry.Token)
		require.JSONEq(w, `{"at":0.01}`, string(f.Details))

		wanted.WindowUS = time.Minute.Microseconds()
		require.Equal(w, "window_full", w.refused(409, a, operator, "f", wanted).Code)
		wanted.WindowUS = *dry.EarliestDelayUS
		require.Equal(w, wanted.WindowUS, w.file(a, operator, "f", wanted).Entry.Delay)
	})
}

func TestAStaleNodeGivesNoStaleAnswer(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, stale := w.Node("alpha-1"), w.Node("alpha-2")
		stale.IndexLog.Lag(true)
		stale.BookLog.Lag(true)
		blocker := w.file(a, operator, "blocker", w.request(0.02))
		require.JSONEq(w, `{"at":0.02}`, string(w.read(stale, "blocker").Details))
		w.cancel(a, operator, "blocker")
		f := w.file(a, operator, "f", w.request(0.01))
		w.file(stale, operator, "f", replacing(f, w.request(0.02)))

		// The emergency's first key lacks a token, which is no reason to refuse it.
		low := w.file(a, operator, "low", w.request(0.03))
		urgent := w.request(0.03)
		urgent.Priority = 50
		require.Equal(w, []index.ID{low.Entry.ID}, ids(w.file(stale, emergency, "e", urgent).Outranks))

		// The index has forgotten the flight, and this book has not yet heard of the archive.
		stale.IndexLog.Lag(false)
		w.wait(3 * time.Second)
		require.Nil(w, a.Index.Get(blocker.Entry.ID))
		w.refused(410, stale, operator, "blocker", w.request(0.04))
		w.cancel(a, operator, "low")
		w.wait(3 * time.Second)
		require.Equal(w, index.Cancelled, w.cancel(stale, operator, "low").Entry.State)
	})
}

func TestWithoutAMajority(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		f := w.file(a, operator, "f", w.request(0.01))
		a.IndexLog.Cut(true)
		w.fails(503, a.Ready())
		w.refused(503, a, operator, "g", w.request(0.02))
		w.fails(503, errorOf(a.Flight(w.ctx(), operator, "f")))
		w.fails(503, errorOf(a.Reservation(w.ctx(), f.Entry.ID)))
		w.fails(503, errorOf(a.Check(w.ctx(), operator, "", w.request(0.02))))
		a.IndexLog.Cut(false)

		a.IndexLog.Intercept(on(always[*index.Commit](providertest.Shed)))
		w.refused(429, a, operator, "g", w.request(0.02))
		a.IndexLog.Intercept(nil)

		a.BookLog.Cut(true)
		w.refused(503, a, operator, "g", w.request(0.02))
		require.EqualValues(w, 1, a.Index.Cursor())
		require.Equal(w, index.Cancelled, w.cancel(a, operator, "f").Entry.State)
	})
}

func TestOnceProposedNever503(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		attempts := 0
		a.IndexLog.Intercept(on(func(*index.Commit) providertest.Fate {
			if attempts++; attempts > 1 {
				return providertest.Shed
			}
			w.fails(404, errorOf(b.Cancel(w.ctx(), operator, "f", ""))) // This supersedes the first attempt.
			return providertest.Deliver
		}))
		w.refused(504, a, operator, "f", w.request(0.01))
		require.Equal(w, 2, attempts)
	})
}

func TestARetryLearnsTheOutcome(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		a.IndexLog.Intercept(on(always[*index.Commit](providertest.LoseAnswer)))
		w.refused(504, a, operator, "f", w.request(0.01))
		f, created, err := b.File(w.ctx(), operator, "f", w.request(0.01))
		require.NoError(w, err)
		require.False(w, created)
		require.EqualValues(w, 1, f.Entry.Cursor)
	})
}

func TestADelayedFirstTryCannotLand(t *testing.T) {
	for name, answer := range map[string]func(w world, b *node){
		"after a refusal": func(w world, b *node) {
			w.file(b, operator, "blocker", w.request(0.01))
			w.refused(409, b, operator, "f", w.request(0.01))
			w.cancel(b, operator, "blocker")
		},
		"after a cancellation": func(w world, b *node) { w.fails(404, errorOf(b.Cancel(w.ctx(), operator, "f", ""))) },
		"after a long time":    func(w world, _ *node) { w.wait(15 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			inPool(t, options{Nodes: 2}, func(w world) {
				a, b := w.Node("alpha-1"), w.Node("alpha-2")
				a.IndexLog.Intercept(on(always[*index.Commit](providertest.Hold)))
				w.refused(504, a, operator, "f", w.request(0.01))
				answer(w, b)
				a.IndexLog.Release()
				w.fails(404, errorOf(b.Flight(w.ctx(), operator, "f")))
			})
		})
	}
}

func TestNothingIsProposedOnceTheClientHasLeft(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		ctx, leave := context.WithCancel(w.ctx())
		a.IndexLog.Intercept(on(func(*index.Commit) providertest.Fate {
			a.IndexLog.Intercept(nil)
			leave()
			_, _ = b.Cancel(w.ctx(), operator, "f", "")
			return providertest.Deliver
		}))
		_, _, err := a.File(ctx, operator, "f", w.request(0.01))
		w.fails(504, err)
		require.Zero(w, a.Index.Cursor())
	})
}

func TestOneOfManyConcurrentChangesWins(t *testing.T) {
	inPool(t, options{Nodes: 3}, func(w world) {
		f := w.file(w.Node("alpha-1"), operator, "f", w.request(0.001))
		requests, errs := make([]*provider.Request, 12), make([]error, 12)
		var group sync.WaitGroup
		for i := range requests {
			requests[i] = replacing(f, w.request(0.01+float64(i)/1000))
			n, ctx := w.Node("alpha-"+string(rune('1'+i%3))), w.ctx()
			group.Go(func() { _, _, errs[i] = n.File(ctx, operator, "f", requests[i]) })
		}
		group.Wait()
		w.wait(time.Minute)
		var won [][]byte
		for i, err := range errs {
			if err == nil {
				won = append(won, requests[i].Details)
			} else {
				w.fails(412, err)
			}
		}
		require.Equal(w, [][]byte{w.read(w.Node("alpha-3"), "f").Details}, won)
	})
}

func TestRawCommits(t *testing.T) {
	inPool(t, options{}, func(w world) {
		b, id := w.Node("bravo-1"), index.ID{1}
		one := w.file(w.Node("alpha-1"), operator, "one", w.request(0.01))
		two := w.file(w.Node("alpha-1"), operator, "two", w.request(0.02))
		r := &provider.Request{Plan: w.plan(0, time.Minute, 0.01, 0.02), Priority: 10, Key: []string{one.Entry.Token.String(), "junk"}}
		_, _, err := b.Commit(w.ctx(), emergency, id, r)
		w.fails(403, err)
		_, _, err = b.Commit(w.ctx(), admin, id, r)
		dry, dryErr := b.CheckCommit(w.ctx(), admin, id, r)
		require.NoError(w, dryErr)
		for _, o := range []*provider.Obstacles{w.fails(409, err).Obstacles, dry} {
			require.Empty(w, o.Conflicts)
			require.Equal(w, []index.ID{two.Entry.ID}, ids(o.Missed))
		}
		w.wait(2 * time.Second)
		r.Key = append(r.Key, two.Entry.Token.String())
		for _, first := range []bool{true, false} {
			e, created, err := b.Commit(w.ctx(), admin, id, r)
			require.NoError(w, err)
			require.Equal(w, first, created)
			require.Equal(w, "bravo", e.Owner)
		}
		w.fails(403, errorOf(w.Node("alpha-1").Remove(w.ctx(), admin, id, "")))
		w.fails(412, errorOf(b.Remove(w.ctx(), admin, id, "junk")))
		for range 2 {
			removed, err := b.Remove(w.ctx(), admin, id, "")
			require.NoError(w, err)
			require.Equal(w, index.Cancelled, removed.State)
		}
		w.fails(404, errorOf(b.Remove(w.ctx(), admin, index.ID{2}, "")))
		w.fails(404, errorOf(b.Reservation(w.ctx(), id)))

		// The id can be used again once the book has noted that. A new id and a removal do not need the book.
		b.BookLog.Cut(true)
		w.fails(503, errorOf2(b.Commit(w.ctx(), admin, id, r)))
		w.fails(404, errorOf(b.Reservation(w.ctx(), id)))
		require.NoError(w, errorOf2(b.Commit(w.ctx(), admin, index.ID{0xff}, r)))
		require.NoError(w, errorOf(b.Remove(w.ctx(), admin, index.ID{0xff}, "")))
		b.BookLog.Cut(false)
		_, created, err := b.Commit(w.ctx(), admin, id, r)
		require.NoError(w, err)
		require.True(w, created)
		b.BookLog.Cut(true)
		require.NoError(w, errorOf(b.Remove(w.ctx(), admin, id, "")))
	})
}

func TestALateNoteOfARemovalDoesNotReplaceALaterOne(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, slow, id := w.Node("alpha-1"), w.Node("alpha-2"), index.ID{1}
		slow.BookLog.Intercept(always[[]byte](providertest.Hold))
		var last *index.Entry
		for _, n := range []*node{slow, a} {
			var err error
			last, _, err = n.Commit(w.ctx(), admin, id, w.request(inAlpha))
			require.NoError(w, err)
			require.NoError(w, errorOf(n.Remove(w.ctx(), admin, id, "")))
		}
		slow.BookLog.Release()
		repeated, err := a.Remove(w.ctx(), admin, id, "")
		require.NoError(w, err)
		require.Equal(w, last.Token, repeated.Token)

		// A node whose book lags still notes its own removal.
		slow.BookLog.Intercept(nil)
		slow.BookLog.Lag(true)
		for _, n := range []*node{a, slow} {
			last, _, err = n.Commit(w.ctx(), admin, id, w.request(inAlpha))
			require.NoError(w, err)
			require.NoError(w, errorOf(n.Remove(w.ctx(), admin, id, "")))
		}
		repeated, err = a.Remove(w.ctx(), admin, id, "")
		require.NoError(w, err)
		require.Equal(w, last.Token, repeated.Token)
	})
}

func TestAClaimDelaysALowerPriorityButDoesNotRefuseIt(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "low", w.request(0.01))
		_, _, err := w.Node("bravo-1").Commit(w.ctx(), admin, index.ID{1}, &provider.Request{Plan: w.plan(0, time.Minute, 0.01, 0.02), Priority: 10})
		require.Equal(w, "missed_tokens", w.fails(409, err).Code)
		w.file(a, operator, "f", w.request(0.02))
		require.GreaterOrEqual(w, time.Since(w.start), 500*time.Millisecond)
	})
}

func TestNothingPrivateIsProposed(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, who := w.Node("alpha-1"), provider.Caller{Operator: "MARKER"}
		var mu sync.Mutex
		var proposed []byte
		a.IndexLog.Intercept(func(command []byte) providertest.Fate {
			mu.Lock()
			defer mu.Unlock()
			proposed = append(proposed, command...)
			return providertest.Deliver
		})
		f := w.file(a, who, "MARKER", &provider.Request{Plan: w.plan(0, time.Second, inAlpha, inBravo, inAlpha), Details: []byte(`{"MARKER":1}`)})
		require.NoError(w, errorOf(a.Activate(w.ctx(), who, "MARKER", "")))
		require.NoError(w, errorOf(a.Declare(w.ctx(), who, "MARKER", index.Nonconforming, nil)))
		w.wait(5 * time.Second)
		w.cancel(a, who, "MARKER")
		mu.Lock()
		defer mu.Unlock()
		require.True(w, bytes.Contains(proposed, f.Entry.ID[:]))
		require.False(w, bytes.Contains(proposed, []byte("MARKER")))
	})
}

func TestAFilingGoesByItsCallAndNotByItsContext(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1").Provider
		_, _, err := a.File(w.ctx(), writes.Call{}, operator, "f", w.request(0.01))
		require.Error(w, err, "a call with no origin")
		_, created, err := a.File(w.Context(), writes.Duty, operator, "f", w.request(0.01))
		require.NoError(w, err)
		require.True(w, created)
	})
}
