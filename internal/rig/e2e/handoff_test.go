package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rig/link"
)

// SkyLedger's flights pass from Corvid's custody to Halden's.
const homeID, senderID, receiverID = "skyledger", "corvid", "halden"

var atSender, atReceiver = client.LngLat{-97.5, 38.9}, client.LngLat{-96.5, 38.9}

// A handoff takes a few link delays, and one falls due every few milliseconds
// around the moment of the kill. So the kill finds some flight at each step.
const (
	handoffLinkDelay = 10 * time.Millisecond
	handoffSpacing   = 3 * time.Millisecond
	handoffFlights   = 60
)

type handoffPool struct {
	*pool.Pool
	clients map[string]*client.Client
}

func TestHandoffsSurviveAKillAtEachStep(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := newPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3], RoundTrip: 2 * handoffLinkDelay})
	links := link.New()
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
	links.SetAll(func(_, _ string) link.Condition { return link.Condition{Delay: handoffLinkDelay} })
	require.NoError(t, p.Start(patient(t)))
	h := handoffPool{p, operators(t, p.Describe())}

	flights := h.killMidway(t, receiverID)
	accepted := 0
	for _, flight := range flights {
		eventually(t, "custody passes, or the operator is told", func() error {
			got, err := h.clients[homeID].Flight(patient(t), flight.ID)
			if err == nil && got.Custodian == receiverID {
				accepted++
			} else if err == nil && (got.Custodian == homeID || got.HandoffOverdue != receiverID) {
				return fmt.Errorf("%s has custody and %q is overdue", got.Custodian, got.HandoffOverdue)
			}
			return err
		})
	}
	t.Logf("the receiver had accepted %d of %d when it died", accepted, len(flights))
	last := flights[len(flights)-1]
	require.Equal(t, senderID, h.report(t, senderID, last).Custodian)
	h.restart(t, receiverID)
	h.awaitCustodian(t, flights, receiverID)
	h.endAll(t, flights)

	for _, victim := range []string{senderID, homeID} {
		flights := h.killMidway(t, victim)
		h.awaitCustodian(t, flights, receiverID)
		require.Equal(t, receiverID, h.report(t, receiverID, flights[0]).Custodian)
		requireBlocks(t, flights[0], h.clients[receiverID])
		_, err := h.clients[receiverID].EndWithSecret(patient(t), flights[0].Reservation, flights[0].Pass, flights[1].EndSecret)
		require.Equal(t, http.StatusForbidden, client.StatusOf(err))
		h.endAll(t, flights)
		h.restart(t, victim)
		got, err := h.clients[homeID].Flight(patient(t), flights[0].ID)
		require.NoError(t, err)
		require.Equal(t, client.StateEnded, got.State)
		require.Equal(t, receiverID, got.Custodian)
	}
}

// killMidway launches flights into the sender's custody, and kills the victim
// while they are falling due. The last flight falls due only after the kill.
func (h handoffPool) killMidway(t *testing.T, victim string) []*client.Flight {
	home, flights := h.clients[homeID], make([]*client.Flight, handoffFlights)
	crossAt := func(i int, due time.Time) error {
		stay := func(at client.LngLat, start, end time.Time) client.Volume {
			floor := float64(20 * i)
			return client.Volume{Circle: &client.Circle{Center: at, RadiusM: 100}, FloorM: floor, CeilingM: floor + 20, Start: start, End: end}
		}
		id, token := fmt.Sprint(victim, "-dies-", i), ""
		if flights[i] != nil {
			token = flights[i].Token
		}
		var err error
		flights[i], err = home.Change(patient(t), id, token, client.FlightRequest{Volumes: []client.Volume{
			stay(atSender, due.Add(-3*time.Hour), due), stay(atReceiver, due, due.Add(time.Hour)),
		}})
		if err == nil && token == "" {
			flights[i], err = home.Activate(patient(t), id)
		}
		return err
	}
	forEach(t, len(flights), func(i int) error { return crossAt(i, time.Now().Add(time.Hour)) })
	h.awaitCustodian(t, flights, senderID)

	middle, last := time.Now().Add(time.Second), len(flights)-1
	forEach(t, last, func(i int) error { return crossAt(i, middle.Add(time.Duration(i-last/2)*handoffSpacing)) })
	time.Sleep(time.Until(middle))
	h.NodesOf(victim)[0].Kill()
	if victim == homeID {
		return flights[:last]
	}
	require.NoError(t, crossAt(last, time.Now()))
	return flights
}

func forEach(t *testing.T, count int, do func(i int) error) {
	t.Helper()
	var group errgroup.Group
	for i := range count {
		group.Go(func() error { return do(i) })
	}
	require.NoError(t, group.Wait())
}

// awaitCustodian also checks that every node that is up then agrees, and that no token changed.
func (h handoffPool) awaitCustodian(t *testing.T, flights []*client.Flight, custodian string) {
	t.Helper()
	allShow := func(at string) func() error {
		return func() error {
			found, err := h.clients[at].Query(patient(t), client.Area{Circle: &client.Circle{Center: atReceiver, RadiusM: 1}})
			if err != nil {
				return err
			}
			held := map[string]string{}
			for _, r := range found.Reservations {
				held[r.Token] = r.Custodian
			}
			for _, flight := range flights {
				if held[flight.Token] != custodian {
					return fmt.Errorf("%s shows %s in the custody of %q", at, flight.ID, held[flight.Token])
				}
			}
			return nil
		}
	}
	eventually(t, custodian+" takes custody", allShow(custodian))
	for _, n := range h.Nodes {
		if n.Running() {
			require.NoError(t, allShow(n.Provider)())
		}
	}
}

func (h handoffPool) report(t *testing.T, at string, flight *client.Flight) *client.PositionResult {
	t.Helper()
	position := client.Position{Point: atReceiver, AltitudeM: flight.Volumes[1].FloorM + 10}
	result, err := h.clients[at].ReportPositionWithPass(patient(t), flight.Reservation, flight.Pass, position)
	require.NoError(t, err)
	require.True(t, result.Conforming)
	return result
}

func (h handoffPool) endAll(t *testing.T, flights []*client.Flight) {
	forEach(t, len(flights), func(i int) error {
		_, err := h.clients[receiverID].EndWithSecret(patient(t), flights[i].Reservation, flights[i].Pass, flights[i].EndSecret)
		return err
	})
}

func (h handoffPool) restart(t *testing.T, provider string) {
	n := h.NodesOf(provider)[0]
	require.NoError(t, n.Start())
	require.NoError(t, pool.WaitReady(patient(t), n))
}
