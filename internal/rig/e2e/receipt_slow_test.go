package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rig/link"
)

func TestReceiptsComeOverTheSlowestLinks(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	const roundTrip = 1400 * time.Millisecond
	p, links := newPool(t, pool.Options{Nodes: 1, RoundTrip: roundTrip}), link.New()
	t.Cleanup(links.Close)
	for _, from := range p.Nodes {
		routes := map[string]string{}
		for _, to := range p.Nodes {
			var err error
			routes[to.Name], err = links.Route(from.Name, to.Name, to.PeerAddr)
			require.NoError(t, err)
		}
		require.NoError(t, from.SetPeerRoutes(routes))
	}
	require.NoError(t, p.Start(patient(t)))
	home := operator(t, p.Describe().Providers[0])
	flight := file(t, home, 1)
	links.SetAll(func(_, _ string) link.Condition { return link.Condition{Delay: roundTrip / 2} })
	for _, ask := range []func() (*client.Receipt, error){
		func() (*client.Receipt, error) { return home.FlightReceipt(patient(t), flight.ID) },
		func() (*client.Receipt, error) { return home.ReservationReceipt(patient(t), flight.Reservation) },
	} {
		signed, err := ask()
		require.NoError(t, err)
		require.Equal(t, flight.Token, signed.Token)
	}
}
