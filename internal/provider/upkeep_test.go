package provider_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

const drafts, allRecords = "f1d", "f"

func TestNothingIsLeftAfterRetention(t *testing.T) {
	inPool(t, options{Retention: 2 * time.Minute}, func(w world) {
		a := w.Node("alpha-1")
		const flights = 1500 // several batches of every duty
		for i := range flights {
			id, lng := fmt.Sprint("f", i), 1+float64(i)/100
			f := w.file(a, operator, id, w.request(lng))
			w.refused(409, a, operator, id+"-refused", w.request(lng))
			short := replacing(f, &provider.Request{Plan: w.plan(0, 40*time.Second, lng), Details: []byte(`{"short":1}`)})
			w.file(a, operator, id, short)
			w.file(a, operator, id, short)
		}
		_, _, err := a.Commit(w.ctx(), admin, index.ID{1}, w.request(0.01))
		require.NoError(w, err)
		require.NoError(w, errorOf(a.Remove(w.ctx(), admin, index.ID{1}, "")))
		w.until(35 * time.Second)
		require.Equal(w, flights, w.records(a, drafts))

		w.until(65 * time.Second)
		require.Empty(w, a.Index.Tombstones("alpha", 0, 1))
		require.Zero(w, w.records(a, drafts))
		f := w.read(a, "f7")
		require.Equal(w, index.Ended, f.Entry.State)
		require.JSONEq(w, `{"short":1}`, string(f.Details))

		w.until(3 * time.Minute)
		require.Equal(w, 1, w.records(a, allRecords), "only the mark")
		w.fails(404, errorOf(a.Flight(w.ctx(), operator, "f7")))
		require.NotEqual(w, f.EndSecret, w.file(a, operator, "f7", w.request(0.01)).EndSecret)
	})
}

func TestAFlightWithNoRecordKeepsItsSkyAndARepeatSavesItsDetails(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		w.file(b, operator, "f", w.request(0.01))
		w.loseDrafts(b)
		b.Kill()
		w.wait(time.Minute)
		// The drone may be in the air, so the sky stays held.
		require.True(w, w.read(a, "f").DetailsMissing)
		w.refused(409, w.Node("bravo-1"), operator, "g", w.request(0.01))
		w.file(a, operator, "f", w.request(0.01))
		require.JSONEq(w, `{"at":0.01}`, string(w.read(a, "f").Details))
	})
}

func TestDetailsThatArriveAfterTheArchiveAreKept(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		filed := w.file(b, operator, "f", w.request(0.01))
		w.loseDrafts(b) // So the change's draft is the only one, and is not waited for.
		b.BookLog.Intercept(always[[]byte](providertest.Hold))
		go func() {
			time.Sleep(100 * time.Millisecond)
			_, _ = a.Cancel(w.ctx(), operator, "f", "")
			time.Sleep(3 * time.Second)
			b.BookLog.Release()
		}()
		w.file(b, operator, "f", w.moved(filed, 0.02))
		w.wait(time.Minute)
		f := w.read(a, "f")
		require.Equal(w, index.Cancelled, f.Entry.State)
		require.JSONEq(w, `{"at":0.01}`, string(f.Details))
	})
}

func TestALateSweepSparesARetry(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		sweeper, b := w.Node("alpha-1"), w.Node("alpha-2")
		blocker := w.Node("bravo-1")
		w.file(blocker, operator, "blocker", w.request(0.01))
		w.refused(409, b, operator, "f", w.request(0.01))
		sweeper.BookLog.Intercept(always[[]byte](providertest.Hold))
		w.wait(25 * time.Second)
		w.cancel(blocker, operator, "blocker")
		w.file(b, operator, "f", w.request(0.01))
		require.Equal(w, 2, w.records(b, drafts))
		sweeper.BookLog.Release()
		require.Equal(w, 1, w.records(b, drafts))
		require.JSONEq(w, `{"at":0.01}`, string(w.read(b, "f").Details))
	})
}

func TestASweepSparesAnAttemptThatCanStillLand(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		b := w.Node("alpha-2")
		w.until(19 * time.Second)
		b.IndexLog.Intercept(on(always[*index.Commit](providertest.Hold)))
		time.AfterFunc(2*time.Second, b.IndexLog.Release) // A sweep runs at 20 s.
		w.file(b, operator, "f", w.request(0.01))
		require.JSONEq(w, `{"at":0.01}`, string(w.read(b, "f").Details))
	})
}

func TestADeposedLeadersUpkeepDoesNoHarm(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, old := w.Node("alpha-1"), w.Node("alpha-2")
		w.file(a, operator, "f", w.request(0.01))
		w.until(15 * time.Second)
		// Its book will show a draft that neither its index nor its archive knows.
		old.BookLog.Depose(true)
		w.cancel(a, operator, "f")
		a.BookLog.Intercept(func([]byte) providertest.Fate {
			if time.Since(w.start) > 19*time.Second {
				return providertest.Hold // the true leader's sweep
			}
			return providertest.Deliver
		})
		w.until(25 * time.Second)
		require.JSONEq(w, `{"at":0.01}`, string(w.read(a, "f").Details))
		w.refused(410, a, operator, "f", w.request(0.01))
	})
}

func TestALostBookDoesNotStopClearing(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(0.01))
		w.cancel(a, operator, "f")
		w.wait(3 * time.Second)
		require.NoError(w, a.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{book.Prefix(allRecords)}}))
		w.file(a, operator, "g", w.request(0.01))
	})
}

func TestListing(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		b.IndexLog.Lag(true)
		b.BookLog.Lag(true)
		for i, id := range []string{"b", "a", "a-1", "a.", "c", "d"} {
			f := w.file(a, operator, id, w.request(1+float64(i)))
			w.file(a, operator, id, replacing(f, w.request(10+float64(i))))
		}
		w.file(a, emergency, "theirs", w.request(20))
		w.cancel(a, operator, "a-1")
		w.wait(30 * time.Second)
		w.cancel(a, operator, "c")
		w.refused(409, a, operator, "a-refused", w.request(20))
		list := func(l provider.Listing) (all []string) {
			for {
				flights, next, err := b.Flights(w.ctx(), operator, l)
				require.NoError(w, err)
				for _, f := range flights {
					require.JSONEq(w, fmt.Sprintf(`{"at":%v}`, f.Entry.Plan.Volume(0).Center.Lng), string(f.Details))
					all = append(all, f.ID)
				}
				if l.Page = next; next == "" {
					return all
				}
			}
		}
		for limit := range 4 {
			require.Equal(w, []string{"a", "a-1", "a.", "b", "c", "d"}, list(provider.Listing{Limit: limit}))
			require.Equal(w, []string{"a", "a.", "b", "d"}, list(provider.Listing{Limit: limit, Live: true}))
		}
	})
}

// TestAcknowledgedDetailsSurviveAnySchedule delays, drops and reorders the
// commands of both logs, the sweep's too, while a few plans are tried again and again.
func TestAcknowledgedDetailsSurviveAnySchedule(t *testing.T) {
	for seed := range effort.Pick[uint64](1, 4, 300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inPool(t, options{Nodes: 3}, func(w world) { runSchedule(w, rand.New(rand.NewPCG(seed, 1))) })
		})
	}
}

func runSchedule(w world, random *rand.Rand) {
	nodes := []*node{w.Node("alpha-1"), w.Node("alpha-2"), w.Node("alpha-3")}
	acknowledged := map[index.Token][]byte{}
	tokens, closed := map[string]string{}, map[string]bool{}
	for step := range 300 {
		n, id := nodes[random.IntN(3)], fmt.Sprint("f", step/40+random.IntN(2))
		log := []*providertest.Log{n.IndexLog, n.BookLog}[random.IntN(2)]
		switch roll := random.IntN(100); {
		case roll < 45:
			r := w.request(1 + float64(step/20+random.IntN(3)))
			if random.IntN(4) > 0 {
				r.IfMatch = tokens[id]
			}
			if f, _, err := n.File(w.ctx(), operator, id, r); err == nil {
				require.False(w, closed[id], "a cancelled flight came back")
				acknowledged[f.Entry.Token] = r.Details
			}
		case roll < 48:
			closed[id] = errorOf(n.Cancel(w.ctx(), operator, id, "")) == nil || closed[id]
		case roll < 58:
			log.Intercept(always[[]byte](providertest.Fate(1 + random.IntN(3))))
		case roll < 80:
			log.Intercept(nil)
		case roll < 88:
			log.Release()
		case roll < 93:
			log.Lag(random.IntN(2) == 0)
		default:
			w.wait(time.Duration(random.IntN(25_000)) * time.Millisecond)
		}
		f, err := nodes[random.IntN(3)].Flight(w.ctx(), operator, id)
		if e, ok := errors.AsType[*provider.Error](err); ok && e.Status == 404 {
			require.Empty(w, tokens[id], "a flight vanished")
			continue
		}
		require.NoError(w, err)
		if tokens[id] = f.Entry.Token.String(); acknowledged[f.Entry.Token] != nil {
			require.Equal(w, acknowledged[f.Entry.Token], f.Details)
		}
	}
	require.NotEmpty(w, acknowledged)
}
