package shifts_test

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/shifts"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

const minute = int64(time.Minute / time.Microsecond)

var (
	acme, other = provider.Caller{Operator: "acme", MaxPriority: 1}, provider.Caller{Operator: "other"}
	wholeDay    = provider.Filter{During: &geo.Period{End: geo.Forever}}
)

// world is a pool on a fake clock. a and b are two nodes of one provider.
type world struct {
	*testing.T
	*providertest.Pool
	// noon is when the first slot begins.
	noon int64
	a, b *providertest.Node
}

func inPool(t *testing.T, test func(w world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		pool := providertest.New(t, providertest.Options{Nodes: 2, BookVersion: 6})
		time.Sleep(2 * time.Second)
		w := world{t, pool, time.Now().Add(time.Hour).UnixMicro(), pool.Node("alpha-2"), pool.Node("alpha-1")}
		test(w)
		require.NoError(t, w.Node("bravo-1").Index.Verify())
	})
}

// request is the context of one that has just arrived.
func (w world) request() context.Context {
	ctx, cancel := context.WithTimeout(w.Context(), 4*time.Second)
	w.Cleanup(cancel)
	return attempts.WithOrigin(ctx, attempts.Origin{Arrived: time.Now()})
}

func arrived() *attempts.Origin { return &attempts.Origin{Arrived: time.Now()} }

// slot is a minute at one of a row of pads.
func (w world) slot(pad, number int) geo.Volume {
	start := w.noon + int64(number)*minute
	return geo.Volume{Center: geo.LngLat{Lng: 0.05, Lat: 0.002 * float64(pad)}, RadiusM: 30, CeilingM: 50, Start: start, End: start + minute}
}

func (w world) plan(volumes ...geo.Volume) *geo.Plan {
	plan, err := geo.NewPlan(volumes)
	require.NoError(w, err)
	return plan
}

func (w world) file(c provider.Caller, name string, volumes ...geo.Volume) *provider.Flight {
	f, _, err := w.b.File(w.request(), c, name, &provider.Request{Plan: w.plan(volumes...), Details: []byte(`{"for":"` + name + `"}`)})
	require.NoError(w, err)
	return f
}

func nameOf(n int) string { return fmt.Sprintf("f%03d", n) }

// queue files flights that follow each other without a gap, at so many pads.
func (w world) queue(flights, pads int) {
	for n := range flights {
		w.file(acme, nameOf(n), w.slot(n%pads, n/pads))
	}
}

func (w world) read(name string) *provider.Flight {
	f, err := w.b.Flight(w.request(), acme, name)
	require.NoError(w, err)
	return f
}

func (w world) try(n *providertest.Node, name string, r shifts.Request) (*client.Shift, error) {
	return shifts.New(n.Provider).Shift(w.request(), writes.Call{Origin: arrived()}, acme, name, r)
}

func (w world) shift(name string, r shifts.Request) *client.Shift {
	w.Helper()
	answer, err := w.try(w.b, name, r)
	require.NoError(w, err)
	return answer
}

func statusOf[T any](_ T, err error) int {
	if e, ok := errors.AsType[*provider.Error](err); ok {
		return e.Status
	}
	return 0
}

// reasons maps each flight that was kept to its code, and the flight that it is behind.
func reasons(answer *client.Shift) map[string]string {
	kept := map[string]string{}
	for _, f := range answer.Kept {
		kept[f.ID] = f.Error.Code + ":" + f.Behind
	}
	return kept
}

func repeated(first *client.Shift) *client.Shift {
	again := *first
	again.Repeated = !first.Repeated
	return &again
}

// fates decides what becomes of each of a node's Shifts, by its number from 0.
func fates(n *providertest.Node, fate func(number int) providertest.Fate) {
	var sent atomic.Int32
	n.IndexLog.Intercept(func(data []byte) providertest.Fate {
		command, _ := index.Decode(data, false, nil)
		if _, shifts := command.(*index.Shift); shifts {
			return fate(int(sent.Add(1)) - 1)
		}
		return providertest.Deliver
	})
}

func holdFrom(first int) func(int) providertest.Fate {
	return func(number int) providertest.Fate {
		if number >= first {
			return providertest.Hold
		}
		return providertest.Deliver
	}
}

func TestADayThatCannotMoveOneByOneMovesAtOnce(t *testing.T) {
	inPool(t, func(w world) {
		w.queue(500, 8)
		first := w.read(nameOf(0))
		alone := &provider.Request{Plan: first.Entry.Plan.Shift(20 * minute), IfMatch: "*"}
		_, _, err := w.b.File(w.request(), acme, first.ID, alone)
		require.Equal(w, http.StatusConflict, statusOf(0, err))

		answer := w.shift("squall", shifts.Request{Filter: wholeDay, ByUS: 20 * minute})
		require.Len(w, answer.Done, 500)
		require.Equal(w, client.Certified, answer.Assurance)
		time.Sleep(30 * time.Second) // The sweep must leave their details.
		for n, done := range answer.Done {
			f := w.read(nameOf(n))
			require.Equal(w, w.plan(w.slot(n%8, n/8+20)).Volumes(), f.Entry.Plan.Volumes())
			require.Equal(w, []any{done.ID, done.Token, `{"for":"` + f.ID + `"}`}, []any{f.ID, f.Entry.Token.String(), string(f.Details)})
		}
		moved := w.read(first.ID)
		require.NotEqual(w, first.EndSecret, moved.EndSecret)
		secret, err := hex.DecodeString(moved.EndSecret)
		require.NoError(w, err)
		require.Equal(w, moved.Entry.EndHash, index.Secret(secret).Hash())

		require.Len(w, w.shift("clear", shifts.Request{Filter: wholeDay, ByUS: -21 * minute}).Done, 500)
		require.Equal(w, -minute, w.read(first.ID).Entry.Delay)
	})
}

func TestAShiftedFlightCanBeChangedBackToItsFirstPlan(t *testing.T) {
	inPool(t, func(w world) {
		was := w.file(acme, "f", w.slot(0, 0)).Entry.Plan
		w.shift("squall", shifts.Request{Flights: []string{"f"}, ByUS: minute})
		f, _, err := w.b.File(w.request(), acme, "f", &provider.Request{Plan: was, IfMatch: "*"})
		require.NoError(w, err)
		require.Equal(w, was.Volumes(), f.Entry.Plan.Volumes())
	})
}

func TestAShiftSaysWhichFlightsItKept(t *testing.T) {
	inPool(t, func(w world) {
		w.queue(3, 1)
		w.file(other, "private", w.slot(0, 3))
		w.file(acme, "free", w.slot(1, 0))
		w.file(acme, "over", w.slot(2, 0))
		w.file(acme, "flying", w.slot(3, -60))
		w.file(acme, "ready", w.slot(4, 0))
		require.Zero(w, statusOf(w.b.Cancel(w.request(), acme, "over", "")))
		require.Zero(w, statusOf(w.b.Activate(w.request(), acme, "flying", "")))
		require.Zero(w, statusOf(w.b.Activate(w.request(), acme, "ready", "")))
		all := []string{"f000", "f001", "f002", "free", "over", "flying", "ready", "private", "free"}
		answer := w.shift("squall", shifts.Request{Flights: all, ByUS: minute})
		require.Equal(w, map[string]string{
			"f000": "conflict:f001", "f001": "conflict:f002", "f002": "conflict:", "over": "gone:", "flying": "wrong_state:", "private": "not_found:",
		}, reasons(answer))
		require.Len(w, answer.Done, 2)
		require.Equal(w, []any{index.Activated, minute}, []any{w.read("ready").Entry.State, w.read("ready").Entry.Delay})

		answer = w.shift("fog", shifts.Request{Filter: wholeDay})
		require.Equal(w, map[string]string{"flying": "wrong_state:"}, reasons(answer))
		require.Len(w, answer.Done, 5)
		require.Equal(w, index.Cancelled, w.read("f001").Entry.State)
	})
}

func TestAShiftMovesEachPriorityByItsOwnRules(t *testing.T) {
	inPool(t, func(w world) {
		w.file(acme, "follows", w.slot(0, 0))
		w.file(other, "outranked", w.slot(0, 2))
		_, _, err := w.b.File(w.request(), acme, "urgent", &provider.Request{Plan: w.plan(w.slot(0, 1)), Priority: 1})
		require.NoError(w, err)
		r := shifts.Request{Filter: wholeDay, ByUS: minute}
		answer, err := shifts.New(w.b.Provider).Shift(w.request(), writes.Call{Origin: arrived()}, provider.Caller{Operator: acme.Operator}, "plain", r)
		require.NoError(w, err)
		require.Equal(w, map[string]string{"urgent": "forbidden:", "follows": "conflict:urgent"}, reasons(answer))
		require.Len(w, w.shift("squall", r).Done, 2)
	})
}

func TestASuspendedOperatorMayOnlyCancel(t *testing.T) {
	inPool(t, func(w world) {
		w.queue(1, 1)
		desk, suspended := shifts.New(w.b.Provider), provider.Caller{Operator: acme.Operator, Suspended: true}
		require.Equal(w, http.StatusForbidden, statusOf(desk.Shift(w.request(), writes.Call{Origin: arrived()}, suspended, "move", shifts.Request{Filter: wholeDay, ByUS: minute})))
		require.Zero(w, statusOf(desk.Shift(w.request(), writes.Call{Origin: arrived()}, suspended, "cancel", shifts.Request{Filter: wholeDay})))
		require.Equal(w, []any{index.Cancelled, int64(0)}, []any{w.read("f000").Entry.State, w.read("f000").Entry.Delay})
	})
}

func TestARepeatFinishesAShiftAndThenOnlyGivesItsAnswer(t *testing.T) {
	for landed := range 1 + 99/shifts.BatchFlights { // The try is cut short before each of its commands.
		inPool(t, func(w world) {
			w.queue(100, 2)
			w.file(other, "blocker", w.slot(0, 50))
			r := shifts.Request{Filter: wholeDay, ByUS: minute}
			fates(w.a, holdFrom(landed))
			require.Equal(w, http.StatusGatewayTimeout, statusOf(w.try(w.a, "squall", r)))
			require.NoError(w, w.b.Index.Verify())

			w.file(acme, "newer", w.slot(5, 0))
			answer := w.shift("squall", r)
			require.Equal(w, []int{50, 50}, []int{len(answer.Done), len(answer.Kept)})

			// With the way clear, neither the first try's commands nor a repeat may move what was said to stay.
			require.Zero(w, statusOf(w.b.Cancel(w.request(), other, "blocker", "")))
			w.a.IndexLog.Release()
			again, err := w.try(w.a, "squall", r)
			require.NoError(w, err)
			require.Equal(w, repeated(answer), again)
			for n := range 100 {
				require.Equal(w, int64(n%2)*minute, w.read(nameOf(n)).Entry.Delay)
			}
			require.Zero(w, w.read("newer").Entry.Delay)
			r.ByUS *= 2
			require.Equal(w, http.StatusBadRequest, statusOf(w.try(w.a, "squall", r)))
		})
	}
}

func TestATryThatIsOvertakenMovesNothingMore(t *testing.T) {
	inPool(t, func(w world) {
		w.queue(40, 1)
		w.file(other, "blocker", w.slot(0, 40))
		r := shifts.Request{Filter: wholeDay, ByUS: minute}
		fates(w.a, func(number int) providertest.Fate {
			if number == 0 {
				require.Empty(w, w.shift("squall", r).Done)
				require.Zero(w, statusOf(w.b.Cancel(w.request(), other, "blocker", "")))
			}
			return providertest.Deliver
		})
		require.Equal(w, http.StatusGatewayTimeout, statusOf(w.try(w.a, "squall", r)))
		require.Zero(w, w.read(nameOf(39)).Entry.Delay)
	})
}

func TestARepeatMovesNothingTwiceThoughTheBookHasLostItsRecord(t *testing.T) {
	inPool(t, func(w world) {
		w.queue(2, 1)
		r := shifts.Request{Filter: wholeDay, ByUS: minute}
		w.shift("squall", r)
		require.NoError(w, w.b.Book.Do(w.request(), book.Txn{DeleteRanges: []book.Range{book.Prefix(records.NoteKey("shift"))}}))
		again := w.shift("squall", r)
		require.Len(w, again.Done, 2)
		require.Equal(w, []any{60.0, ""}, []any{again.Done[0].MovedS, again.Done[0].Replaced})
		require.Equal(w, minute, w.read("f000").Entry.Delay)
	})
}

func TestAShiftThatIsUndoneFlagsItsFlights(t *testing.T) {
	inPool(t, func(w world) {
		w.queue(2, 1)
		w.Weaken()
		r := shifts.Request{Filter: wholeDay, ByUS: minute}
		require.Equal(w, client.Majority, w.shift("squall", r).Assurance)
		w.Undo()
		time.Sleep(5 * time.Second)
		require.True(w, w.read("f000").Undone)
		require.Equal(w, map[string]string{"f000": "undone:", "f001": "undone:"}, reasons(w.shift("again", r)))
	})
}

// Each flight follows the one before it at one pad, and leads it at another.
func (w world) knot(first, flights, pad int) {
	for n := range flights {
		w.file(acme, nameOf(first+n), w.slot(pad, n), w.slot(pad+1, flights-n))
	}
}

func TestKnotsWaitForTheirTollAndOneThatIsTooLargeStays(t *testing.T) {
	inPool(t, func(w world) {
		for n := range 4 {
			w.knot(150*n, 150, 2*n)
		}
		w.knot(600, index.MaxShifted+1, 8)
		answer := w.shift("squall", shifts.Request{Filter: wholeDay, ByUS: minute})
		require.Equal(w, []int{600, index.MaxShifted + 1}, []int{len(answer.Done), len(answer.Kept)})
	})
}

// Flights that cross in either order form knots. However the commands are cut, and though one
// overtakes another, the set that moves is the largest that can.
func TestAShiftMovesAllThatCanMove(t *testing.T) {
	for seed := range uint64(4) {
		inPool(t, func(w world) {
			const pads, slots, flights = 6, 60, 120
			cells := rand.New(rand.NewPCG(seed, 0)).Perm(pads * slots)
			holder := map[int]int{cells[2*flights]: flights}
			at := func(cell int) geo.Volume { return w.slot(cell%pads, cell/pads) }
			if seed%2 == 0 {
				w.file(other, "blocker", at(cells[2*flights]))
			}
			for n := range flights {
				w.file(acme, nameOf(n), at(cells[2*n]), at(cells[2*n+1]))
				holder[cells[2*n]], holder[cells[2*n+1]] = n, n
			}
			stays := map[int]bool{flights: seed%2 == 0}
			for range flights {
				for cell, n := range holder {
					ahead, held := holder[cell+pads]
					stays[n] = stays[n] || held && stays[ahead]
				}
			}
			fates(w.b, func(number int) providertest.Fate {
				if number > 0 {
					return providertest.Deliver
				}
				time.AfterFunc(time.Second, w.b.IndexLog.Release)
				return providertest.Hold
			})
			kept := reasons(w.shift("squall", shifts.Request{Filter: wholeDay, ByUS: minute}))
			for n := range flights {
				require.Equal(w, []bool{stays[n], stays[n]}, []bool{kept[nameOf(n)] != "", w.read(nameOf(n)).Entry.Delay == 0}, "seed %d, flight %d", seed, n)
			}
		})
	}
}

func TestARepeatDoesNotSayThatAnUndoneShiftWasDone(t *testing.T) {
	for _, by := range []int64{minute, 0} {
		inPool(t, func(w world) {
			w.queue(1, 1)
			w.Weaken()
			w.file(acme, "lost", w.slot(1, 0))
			r := shifts.Request{Filter: wholeDay, ByUS: by}
			answer := w.shift("squall", r)
			require.Equal(w, repeated(answer), w.shift("squall", r))
			w.Undo()
			time.Sleep(5 * time.Second)
			want := map[string]string{"f000": "undone:"}
			if by != 0 { // A flight whose filing was undone is as good as cancelled.
				want["lost"] = "undone:"
			}
			answer = w.shift("squall", r)
			require.Equal(w, want, reasons(answer))
			require.Len(w, answer.Done, 2-len(want))
			require.Equal(w, []any{index.Accepted, int64(0)}, []any{w.read("f000").Entry.State, w.read("f000").Entry.Delay})
		})
	}
}

func TestAShiftCanDemandToBeCertified(t *testing.T) {
	inPool(t, func(w world) {
		w.queue(2, 1)
		r := shifts.Request{Filter: wholeDay, ByUS: minute}
		demand := func(name string) (*client.Shift, error) {
			return shifts.New(w.b.Provider).Shift(w.request(), writes.Call{Origin: arrived(), Certified: true}, acme, name, r)
		}
		w.Weaken()
		require.Equal(w, http.StatusServiceUnavailable, statusOf(demand("squall")))
		require.Zero(w, w.read("f000").Entry.Delay)
		require.Equal(w, client.Majority, w.shift("squall", r).Assurance)
		require.Equal(w, http.StatusGatewayTimeout, statusOf(demand("squall")))
		w.Certify()
		answer, err := demand("squall")
		require.NoError(w, err)
		require.Equal(w, []any{client.Certified, 2}, []any{answer.Assurance, len(answer.Done)})
		require.Equal(w, minute, w.read("f000").Entry.Delay)
	})
}

func TestAShiftListsTheFlightsThatItCannotName(t *testing.T) {
	inPool(t, func(w world) {
		w.file(acme, "nameless", w.slot(1, 0))
		w.file(acme, "tonight", w.slot(1, 600))
		const drafts = "f1d"
		require.NoError(w, w.b.Book.Do(w.request(), book.Txn{DeleteRanges: []book.Range{book.Prefix(drafts), book.Prefix(records.ListPrefix)}}))
		w.queue(1, 1)
		r := shifts.Request{Filter: provider.Filter{During: &geo.Period{End: w.noon + 60*minute}}, ByUS: minute}
		answer := w.shift("squall", r)
		require.Empty(w, w.shift("by-id", shifts.Request{Flights: []string{"f000"}, ByUS: minute}).Unnamed)
		require.Equal(w, []string{w.read("nameless").Entry.ID.String()}, answer.Unnamed)
		require.Equal(w, repeated(answer), w.shift("squall", r))
	})
}

// A 403 would say that nothing has changed.
func TestTheRepeatOfAShiftThatIsHalfDoneIsNotRefused(t *testing.T) {
	overFiled, suspended := acme, acme
	overFiled.Limits.FiledMiBPerDay, suspended.Suspended = 1, true
	for _, c := range []struct {
		caller provider.Caller
		done   int
	}{{overFiled, 1000}, {suspended, 960}} {
		inPool(t, func(w world) {
			w.queue(1000, 20)
			r := shifts.Request{Filter: wholeDay, ByUS: 60 * minute}
			fates(w.a, holdFrom(960/shifts.BatchFlights))
			desk := shifts.New(w.a.Provider)
			require.Equal(w, http.StatusGatewayTimeout, statusOf(desk.Shift(w.request(), writes.Call{Origin: arrived()}, overFiled, "squall", r)))
			w.a.IndexLog.Intercept(nil)
			require.Equal(w, http.StatusForbidden, statusOf(desk.Shift(w.request(), writes.Call{Origin: arrived()}, c.caller, "another", r)))
			answer, err := desk.Shift(w.request(), writes.Call{Origin: arrived()}, c.caller, "squall", r)
			require.NoError(w, err)
			require.Equal(w, []int{c.done, 1000 - c.done}, []int{len(answer.Done), len(answer.Kept)})
		})
	}
}

func TestAShiftLeavesFlightsThatAreChangedUnderIt(t *testing.T) {
	inPool(t, func(w world) {
		w.queue(6, 3)
		fates(w.a, func(number int) providertest.Fate {
			if number == 0 {
				require.Zero(w, statusOf(w.b.Activate(w.request(), acme, "f003", "")))
				_, _, err := w.b.File(w.request(), acme, "f004", &provider.Request{Plan: w.plan(w.slot(2, 2)), IfMatch: "*"})
				require.NoError(w, err)
			}
			return providertest.Deliver
		})
		answer, err := w.try(w.a, "squall", shifts.Request{Filter: wholeDay, ByUS: minute})
		require.NoError(w, err)
		require.Equal(w, map[string]string{
			"f000": "conflict:f003", "f003": "changed:", "f004": "changed:", "f005": "conflict:f004", "f002": "conflict:f005",
		}, reasons(answer))
	})
}

func TestAShiftWhoseRecordIsLostTakesNoMoreFlights(t *testing.T) {
	for _, by := range []int64{minute, 0} {
		inPool(t, func(w world) {
			w.queue(1, 1)
			r := shifts.Request{Filter: wholeDay, ByUS: by}
			w.shift("squall", r)
			w.shift("fog", r)
			later := w.file(acme, "later", w.slot(1, 0))
			require.NoError(w, w.b.Book.Do(w.request(), book.Txn{DeleteRanges: []book.Range{book.Prefix(records.NoteKey("shift"))}}))

			fates(w.a, holdFrom(0)) // This repeat makes a new record, and gets no answer.
			require.Equal(w, http.StatusGatewayTimeout, statusOf(w.try(w.a, "squall", r)))
			require.Equal(w, "record_lost:", reasons(w.shift("squall", r))["later"])
			require.Equal(w, 2*by, w.read("f000").Entry.Delay)
			require.Equal(w, later.Entry, w.read("later").Entry)
			require.Empty(w, w.shift("hail", r).Kept, "a new shift has no record either")
		})
	}
}

func TestAShiftThatChoseNothingTakesNothingOnceItsRecordIsLost(t *testing.T) {
	inPool(t, func(w world) {
		r := shifts.Request{Filter: wholeDay}
		w.shift("squall", r)
		w.queue(1, 1)
		require.NoError(w, w.b.Book.Do(w.request(), book.Txn{DeleteRanges: []book.Range{book.Prefix(records.NoteKey("shift"))}}))
		require.Empty(w, w.shift("squall", r).Done)
	})
}

func TestAShiftIsRememberedHoweverManyOtherIDsAreUsed(t *testing.T) {
	inPool(t, func(w world) {
		r := shifts.Request{Filter: wholeDay}
		w.shift("squall", r)
		w.queue(1, 1)
		require.NoError(w, w.b.Book.Do(w.request(), book.Txn{DeleteRanges: []book.Range{book.Prefix(records.NoteKey("shift"))}}))
		for n := range 1 << 16 {
			w.b.Index.KeepID("alpha", index.ID{1, byte(n), byte(n >> 8)})
		}
		require.Empty(w, w.shift("squall", r).Done)
	})
}
