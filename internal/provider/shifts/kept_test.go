package shifts_test

// These tests are about what a shift must leave alone, and what it says of that.

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/shifts"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestAShiftOutranksNothingThatMayOutrankDidNotName(t *testing.T) {
	inPool(t, func(w world) {
		named := w.file(other, "named", w.slot(0, 0), w.slot(0, 1), w.slot(0, 2))
		bystander := w.file(other, "bystander", w.slot(0, 3))
		order := &provider.Request{Plan: w.plan(w.slot(0, 0)), Priority: 1, MayOutrank: map[index.ID]bool{named.Entry.ID: true}}
		_, _, err := w.b.File(w.request(), acme, "order", order)
		require.NoError(w, err)

		little := w.shift("little", shifts.Request{Filter: wholeDay, ByUS: minute})
		require.Equal(w, []string{named.Entry.ID.String()}, little.Done[0].Outranks)

		r := shifts.Request{Filter: wholeDay, ByUS: 2 * minute}
		foreseen, err := shifts.New(w.a.Provider).Preview(w.request(), acme, "onto", r)
		require.NoError(w, err)
		for _, answer := range []*client.Shift{foreseen, w.shift("onto", r)} {
			require.Equal(w, map[string]string{"order": "conflict:"}, reasons(answer))
			require.Equal(w, bystander.Entry.ID.String(), answer.Kept[0].BlockedBy)
		}
		require.Len(w, w.shift("past", shifts.Request{Filter: wholeDay, ByUS: 3 * minute}).Done, 1)
	})
}

func TestAShiftThatMovesNothingIsCertifiedOnlyIfThePoolIs(t *testing.T) {
	inPool(t, func(w world) {
		f := w.file(acme, "f", w.slot(0, 0))
		w.file(other, "blocker", w.slot(0, 1))
		blocked, empty := shifts.Request{Filter: wholeDay, ByUS: minute}, shifts.Request{Flights: []string{}, ByUS: minute}
		w.Weaken()
		require.Equal(w, client.Majority, w.shift("blocked", blocked).Assurance)
		require.Equal(w, client.Majority, w.shift("empty", empty).Assurance)
		told, err := records.Store{Book: w.b.Book}.Told(f.Entry.ID)
		require.NoError(w, err)
		require.NotNil(w, told, "a fork could move it unsaid")
		demand := writes.Call{Origin: arrived(), Certified: true}
		require.Equal(w, http.StatusGatewayTimeout, statusOf(shifts.New(w.b.Provider).Shift(w.request(), demand, acme, "blocked", blocked)))
		w.Certify()
		require.Equal(w, client.Certified, w.shift("blocked", blocked).Assurance)
	})
}

func TestAShiftedFlightKeepsItsRouteThroughARefusedChange(t *testing.T) {
	inPool(t, func(w world) {
		request := func(slot int, ifMatch string) *provider.Request {
			r := &provider.Request{IfMatch: ifMatch}
			r.OfferRoute(&client.Route{File: "mission"}, w.plan(w.slot(0, slot)))
			return r
		}
		_, _, err := w.b.File(w.request(), acme, "f", request(0, ""))
		require.NoError(w, err)
		w.file(other, "blocker", w.slot(0, 5))
		moved := w.shift("squall", shifts.Request{Filter: wholeDay, ByUS: minute}).Done[0]
		_, _, err = w.b.File(w.request(), acme, "f", request(5, moved.Token))
		require.Equal(w, http.StatusConflict, statusOf(0, err))
		time.Sleep(2 * time.Minute)
		route, err := records.Store{Book: w.b.Book}.Granted(w.read("f").Entry)
		require.NoError(w, err)
		require.NotNil(w, route)
	})
}
