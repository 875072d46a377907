package provider_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/crewed"
	"github.com/airpact/airpact/internal/provider/wayout"
)

// stallPool returns as the majority comes back, when the index's present is seven seconds old.
func stallPool(w world) {
	cut := func(off bool) {
		for _, name := range []string{"alpha-1", "bravo-1", "charlie-1"} {
			w.Node(name).IndexLog.Cut(off)
		}
	}
	cut(true)
	w.wait(7100 * time.Millisecond)
	cut(false)
}

func TestATrueTrackIsPublishedJustAfterAStall(t *testing.T) {
	inPool(t, options{}, func(w world) {
		stallPool(w)
		tracks := []crewed.Track{{ID: "h", Position: at(0.01)}}
		results, err := crewed.New(w.Node("alpha-1").Provider).Take(w.ctx(), provider.Caller{Provider: true}, tracks)
		require.NoError(w, err)
		require.NoError(w, results[0].Err)
		require.Equal(w, client.TrackPublished, results[0].Outcome)
	})
}

func TestAnExitJustAfterAStallDoesNotDepartAtItsStart(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.launch(a, w.plan(0, 10*time.Minute, 0.01))
		w.report(a, at(0.01))
		w.file(w.Node("bravo-1"), provider.Caller{Operator: "medic", MaxPriority: 100}, "urgent",
			&provider.Request{Plan: w.plan(0, 10*time.Minute, 0.01), Priority: 100})
		stallPool(w)
		resumed, drones := time.Now(), provider.DronesOf(a.Provider)
		guide := wayout.Guide{Flights: a.Provider, Drones: drones, Index: a.Proposer().Index}
		f, _, err := guide.Take(w.ctx(), operator, "f", "", client.ExitRequest{})
		require.NoError(w, err)
		route, err := drones.Route(f.Entry)
		require.NoError(w, err)
		require.WithinDuration(w, resumed, route.Depart, time.Second)
	})
}

func TestAnExitIsNotOfferedForTheTimeAtWhichAStallBegan(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.launch(a, w.plan(0, 10*time.Minute, 0.01))
		w.report(a, at(0.01))
		w.file(w.Node("bravo-1"), provider.Caller{Operator: "medic", MaxPriority: 100}, "urgent",
			&provider.Request{Plan: w.plan(0, 10*time.Second, 0.01), Priority: 100})
		f, err := a.Flight(w.ctx(), operator, "f")
		require.NoError(w, err)
		guide := wayout.Guide{Flights: a.Provider, Drones: provider.DronesOf(a.Provider), Index: a.Proposer().Index}
		stallPool(w)
		require.NotNil(w, guide.Offer(w.ctx(), nil, f.Entry, f.Flags))
		stallPool(w)
		require.Nil(w, guide.Offer(w.ctx(), nil, f.Entry, f.Flags), "what caught the drone is over")
	})
}

func TestNoCredentialIsIssuedThatExpiredDuringAStall(t *testing.T) {
	inPool(t, options{}, func(w world) {
		stallPool(w)
		expired := access.Credential{Operator: "acme", Expires: time.Now().Add(-3 * time.Second)}
		w.fails(http.StatusBadRequest, errorOf(w.Node("alpha-1").Access.Issue(w.ctx(), provider.Caller{Provider: true}, expired)))
	})
}
