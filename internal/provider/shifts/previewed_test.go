package shifts_test

import (
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/shifts"
	"github.com/airpact/airpact/internal/rules/geo"
)

// preview makes a dry run, and returns it with the request that is bound to it.
func (w world) preview(c provider.Caller, r shifts.Request) (*client.Shift, shifts.Request) {
	foreseen, err := shifts.New(w.a.Provider).Preview(w.request(), c, "check", r)
	require.NoError(w, err)
	r.Preview = foreseen.Preview
	return foreseen, r
}

func cancelled(answer *client.Shift) (ids []string) {
	for _, f := range answer.Done {
		if f.Cancelled {
			ids = append(ids, f.ID)
		}
	}
	return ids
}

func TestADryRunSaysWhichFlightsWouldBeCancelled(t *testing.T) {
	total := 0
	for seed := range uint64(6) {
		inPool(t, func(w world) {
			const pads, slots, flights, blockers = 6, 24, 50, 8
			cells := rand.New(rand.NewPCG(seed, 2)).Perm(pads * slots)
			at := func(cell int) geo.Volume { return w.slot(cell%pads, cell/pads) }
			for n := range flights {
				w.file(acme, nameOf(n), at(cells[2*n]), at(cells[2*n+1]))
			}
			for n := range blockers {
				w.file(other, nameOf(n), at(cells[2*flights+n]))
			}
			foreseen, r := w.preview(acme, shifts.Request{Filter: wholeDay, ByUS: minute, CancelBlocked: true})
			done := w.shift("squall", r)
			require.Equal(w, cancelled(foreseen), cancelled(done), "seed %d", seed)
			require.Equal(w, minutes(foreseen), minutes(done), "seed %d", seed)
			require.Len(w, done.Done, flights)
			total += len(cancelled(done))
		})
	}
	require.Positive(t, total)
}

func TestADryRunSaysWhichFlightsWouldLookForALaterSlot(t *testing.T) {
	inPool(t, func(w world) {
		w.queue(2, 2)
		w.file(other, "rival", w.slot(0, 1))
		foreseen, r := w.preview(acme, shifts.Request{Filter: wholeDay, ByUS: minute, WindowUS: 60 * minute})
		require.Len(w, foreseen.Kept, 1)
		require.True(w, foreseen.Kept[0].MayMove)
		done := w.shift("squall", r)
		require.Empty(w, done.Kept)
		require.Greater(w, done.Done[0].MovedS, 60.0)
	})
}

func TestAShiftDoesNoMoreThanItsPreviewShowed(t *testing.T) {
	for _, r := range []shifts.Request{{CancelBlocked: true}, {WindowUS: 60 * minute}} {
		inPool(t, func(w world) {
			w.queue(3, 3)
			r.Filter, r.ByUS = wholeDay, 7*minute
			_, r := w.preview(acme, r)
			w.file(acme, "filed-since", w.slot(4, 0))
			w.file(other, "rival", w.slot(0, 7))
			w.shift("colleague", shifts.Request{Flights: []string{nameOf(1)}, ByUS: 7 * minute})

			done := w.shift("squall", r)
			require.Equal(w, map[string]string{nameOf(0): "conflict:", nameOf(1): "changed:", "filed-since": "not_previewed:"}, reasons(done))
			for name, delay := range map[string]int64{nameOf(0): 0, nameOf(1): 7 * minute, nameOf(2): 7 * minute, "filed-since": 0} {
				require.Equal(w, delay, w.read(name).Entry.Delay, name)
				require.False(w, w.read(name).Entry.State.Closed(), name)
			}
			require.Equal(w, repeated(done), w.shift("squall", r))
		})
	}
}

func TestAShiftListsTheFlightsThatItsPreviewKept(t *testing.T) {
	inPool(t, func(w world) {
		w.queue(3, 3)
		w.file(other, "rival", w.slot(0, 1))
		require.Zero(w, statusOf(w.b.Cancel(w.request(), acme, nameOf(1), "")))
		_, r := w.preview(acme, shifts.Request{Flights: []string{nameOf(0), nameOf(1), nameOf(2), "mistyped"}, ByUS: minute})
		require.Zero(w, statusOf(w.b.Cancel(w.request(), other, "rival", "")))

		done := w.shift("squall", r)
		require.Equal(w, map[string]string{nameOf(0): "not_previewed:", nameOf(1): "gone:", "mistyped": "not_found:"}, reasons(done))
		require.Len(w, done.Done, 1)
		require.Zero(w, w.read(nameOf(0)).Entry.Delay)
		require.Equal(w, repeated(done), w.shift("squall", r))
	})
}

func TestAPreviewServesOnlyItsOwnRequestAndOperator(t *testing.T) {
	inPool(t, func(w world) {
		w.queue(1, 1)
		w.file(other, "theirs", w.slot(1, 0))
		asked := shifts.Request{Filter: wholeDay, ByUS: minute}
		_, theirs := w.preview(other, asked)
		_, further := w.preview(acme, asked)
		cut := further
		further.ByUS, cut.Preview = 2*minute, cut.Preview[:len(cut.Preview)-4]
		for name, r := range map[string]shifts.Request{"theirs": theirs, "further": further, "cut": cut} {
			require.Equal(w, http.StatusBadRequest, statusOf(w.try(w.b, name, r)), name)
		}
	})
}
