package provider_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

// closeAcross closes a circle round a point on the way of w.roundabout.
func (w world) closeAcross(n *node, lng, radiusM float64) {
	authority := provider.Caller{Operator: "fire", Authority: providertest.Authority}
	_, _, err := n.Restrict(w.ctx(), authority, index.ID{1, byte(1000 * lng)}, "", w.disc(lng, 0, radiusM), index.Notice{})
	require.NoError(w, err)
}

func withNoDetour(r *provider.Request) *provider.Request {
	r.Detour = nil
	return r
}

// flyIntoAClosure leaves the flight "f" at the start of its route, activated, with a closure ahead.
func (w world) flyIntoAClosure(n *node, radiusM float64) *provider.Flight {
	w.file(n, operator, "f", withNoDetour(w.roundabout("")))
	w.until(time.Minute)
	_, err := n.Activate(w.ctx(), operator, "f", "")
	require.NoError(w, err)
	w.closeAcross(n, 0.01, radiusM)
	return w.read(n, "f")
}

func TestADroneInTheAirThatAsksForADetourGoesRoundWhatItCouldKeep(t *testing.T) {
	for _, anyVersion := range []bool{false, true} {
		inPool(t, options{Nodes: 2}, func(w world) {
			a := w.Node("alpha-1")
			ifMatch := w.flyIntoAClosure(a, 100).Entry.Token.String()
			if anyVersion {
				ifMatch = "*"
			}
			offer, err := a.Check(w.ctx(), operator, "f", w.roundabout(ifMatch))
			require.NoError(w, err)
			require.Len(w, offer.Conflicts, 1)
			require.NotNil(w, offer.Detour)

			taken := w.file(a, operator, "f", w.roundabout(ifMatch))
			require.NotNil(w, taken.Detour)
			require.Empty(w, taken.Flags)
			again := w.file(w.Node("alpha-2"), operator, "f", w.roundabout(ifMatch))
			require.Equal(w, taken.Entry.Token, again.Entry.Token)
			require.Equal(w, taken.Detour.Route, again.Detour.Route)
		})
	}
}

func TestADroneWithNoWayRoundIsToldSoAndMayStillKeepItsOverlap(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		token := w.flyIntoAClosure(a, 800).Entry.Token.String()
		refusal := w.refused(http.StatusConflict, a, operator, "f", w.roundabout(token))
		require.Len(w, refusal.Obstacles.Conflicts, 1)
		require.Nil(w, refusal.Obstacles.EarliestDelayUS)
		w.wait(10 * time.Second)
		require.Contains(w, w.refused(http.StatusConflict, a, operator, "f", w.roundabout(token)).Message, "from where the drone is")
		require.Len(w, w.file(a, operator, "f", withNoDetour(w.roundabout(token))).Flags, 1)
	})
}

func TestAFlaggedRouteThatIsSentAgainWithADetourIsNoRepeat(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		older := w.file(a, operator, "f", w.request(0.05)).Entry.Token.String()
		w.file(a, operator, "f", withNoDetour(w.roundabout(older)))
		w.closeAcross(a, 0.007, 100)
		w.refused(http.StatusPreconditionFailed, a, operator, "f", w.roundabout(older))
		for _, lng := range []float64{0.007, 0.014} { // The second closure comes over the first detour.
			if lng != 0.007 {
				w.closeAcross(a, lng, 150)
			}
			require.NotEmpty(w, w.read(a, "f").Flags)
			w.refused(http.StatusPreconditionRequired, a, operator, "f", w.roundabout(""))
			taken := w.file(a, operator, "f", w.roundabout("*"))
			require.NotNil(w, taken.Detour)
			require.Empty(w, taken.Flags)
		}
	})
}

func TestANamedRepeatOfARequestForADetourIsShownItsFlag(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		basis := a.Index.Seq()
		first, _, err := a.File(w.try(a, "call", 0), operator, "f", w.roundabout(""))
		require.NoError(w, err)
		w.closeAcross(a, 0.01, 100)
		again, _, err := a.File(w.try(a, "call", basis), operator, "f", w.roundabout(""))
		require.NoError(w, err)
		require.Equal(w, first.Entry.Token, again.Entry.Token)
		require.Len(w, again.Flags, 1)
	})
}
