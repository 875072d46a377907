package index

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
)

func TestAnEnactmentSendsBackOnlyItsProvidersRequestsForSky(t *testing.T) {
	p := newPool(t)
	f, g := p.file("a", flight("f", pad(minute, 2*minute))), p.file("a", flight("g", pad(3*minute, 4*minute)))
	filing, rivals := p.fresh(flight("h", pad(5*minute, 6*minute))), p.fresh(flight("r", pad(7*minute, 8*minute)))
	activation, cancellation := p.fresh(&Activate{ID: f.ID}), p.fresh(&Close{ID: g.ID, State: Cancelled, Source: FromFlight})
	p.must(Done, "a", &Enact{})

	var saved bytes.Buffer
	write, release := p.Snapshot()
	defer release()
	require.NoError(t, write(&saved))
	restored := emptyPool(t)
	require.NoError(t, restored.Restore(&saved, p.Hash()))

	for _, p := range []pool{p, restored} {
		require.Equal(t, Unvetted, p.send("a", filing).Outcome)
		require.Equal(t, Unvetted, p.send("a", activation).Outcome)
		require.Equal(t, Done, p.send("a", cancellation).Outcome)
		require.Equal(t, Created, p.send("b", rivals).Outcome)
	}
	p.must(Created, "a", filing)
	p.must(Done, "a", activation)
}

func TestNothingIsEnactedBeforeTheGate(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.SetInForce(6) })
	p.must(Invalid, "a", &Enact{})
	require.Zero(t, p.Enacted("a"))
}
