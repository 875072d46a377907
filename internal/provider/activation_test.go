package provider_test

// An activation's 200 describes the plan in force, and that plan has passed the provider's own checks.

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/provider/stops"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// slot is for ten minutes at one place, from so many hours after the start.
func (w world) slot(hours int) *provider.Request {
	return &provider.Request{Plan: w.plan(time.Duration(hours)*time.Hour, 10*time.Minute, 0.01)}
}

// stopSlot makes a ground stop everywhere, for the hour that begins with a slot.
func (w world) stopSlot(n *node, hours int) {
	w.Helper()
	start := w.start.Add(time.Duration(hours) * time.Hour)
	stop := stops.Stop{ID: "squall", Period: geo.Period{Start: start.UnixMicro(), End: start.Add(time.Hour).UnixMicro()}}
	require.NoError(w, errorOf(n.Stops.Put(w.ctx(), admin, stop)))
}

// beforeFirst calls act while a node's first command of type C is on its way to the log.
func beforeFirst[C index.Command](n *node, act func()) {
	n.IndexLog.Intercept(on(func(C) providertest.Fate {
		n.IndexLog.Intercept(nil)
		act()
		return providertest.Deliver
	}))
}

func TestARepeatedActivationNeverShowsASlotThatTheFlightHasLeft(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		token, first := w.file(n, operator, "f", w.slot(1)).Entry.Token.String(), n.Index.Seq()
		f, err := n.Activate(w.try(n, "take off", 0), operator, "f", token)
		require.NoError(w, err)
		again, err := n.Activate(w.try(n, "take off", first), operator, "f", token)
		require.NoError(w, err)
		require.Equal(w, f.Entry.Token, again.Entry.Token)

		w.file(n, operator, "f", replacing(f, w.slot(2)))
		w.file(w.Node("bravo-1"), operator, "rival", w.slot(1))
		w.fails(http.StatusPreconditionFailed, errorOf(n.Activate(w.try(n, "take off", first), operator, "f", token)))
	})
}

func TestARepeatedActivationTakesNoNewPlanPastAGroundStop(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.file(n, operator, "f", w.slot(1))
		first := n.Index.Seq()
		f, err := n.Activate(w.try(n, "take off", 0), operator, "f", "")
		require.NoError(w, err)
		w.stopSlot(n, 2)
		w.file(n, operator, "f", replacing(f, w.slot(2)))
		refusal := w.fails(http.StatusForbidden, errorOf(n.Activate(w.try(n, "take off", first), operator, "f", "")))
		require.Equal(w, client.CodeGroundStop, refusal.Code)
	})
}

func TestAnActivationThatRacesAChangeIntoAGroundStopIsRefused(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		n, sibling := w.Node("alpha-1"), w.Node("alpha-2")
		f := w.file(n, operator, "f", w.slot(1))
		w.stopSlot(n, 2)
		beforeFirst[*index.Activate](n, func() { w.file(sibling, operator, "f", replacing(f, w.slot(2))) })
		refusal := w.fails(http.StatusForbidden, errorOf(n.Activate(w.ctx(), operator, "f", "")))
		require.Equal(w, client.CodeGroundStop, refusal.Code)
		require.Equal(w, index.Accepted, w.read(n, "f").Entry.State)
	})
}
