package e2e

// These tests follow operators through a spell on a bare majority, and through a fork
// that a live copy of the leader makes.

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/provider/receipt"
	"github.com/airpact/airpact/internal/rig/link"
)

func readFlight(t *testing.T, c *client.Client, id string) *client.Flight {
	t.Helper()
	flight, err := c.Flight(patient(t), id)
	require.NoError(t, err)
	return flight
}

func awaitAssurance(t *testing.T, want string, nodes ...*pool.Node) {
	t.Helper()
	for _, n := range nodes {
		c := nodeClient(t, n)
		eventually(t, n.Name+" offers "+want, func() error {
			status, err := c.Status(patient(t))
			if err == nil && (!status.Ready || status.Assurance != want) {
				return fmt.Errorf("its status is %+v", status)
			}
			return err
		})
	}
}

func receiptIsCertified(t *testing.T, n *pool.Node, id string) bool {
	t.Helper()
	r, err := nodeClient(t, n).FlightReceipt(patient(t), id)
	require.NoError(t, err)
	charters, err := node.ReadCharters(n.Dir)
	require.NoError(t, err)
	proof, err := receipt.Verify(r, charters.Present)
	require.NoError(t, err)
	return proof.Certified
}

func isUndone(flags []client.Flag) bool {
	return slices.ContainsFunc(flags, func(flag client.Flag) bool { return flag.Reason == client.FlagUndone })
}

func TestThreeProvidersClearFlightsAndSaySo(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1})
	n, c := p.Nodes[0], nodeClient(t, p.Nodes[0])
	awaitAssurance(t, client.Certified, p.Nodes...)
	old := file(t, c.WithCertified(), 1)
	require.Equal(t, client.Certified, old.Assurance)
	// A certified receipt needs the other survivors to have seen it certified, which one rival's word cannot show them later.
	for i, survivor := range p.Nodes[1:3] {
		file(t, nodeClient(t, survivor).WithCertified(), 11+i)
	}
	last := file(t, c.WithCertified(), 13)

	p.Nodes[3].Kill()
	p.Nodes[4].Kill()
	awaitAssurance(t, client.Majority, n)
	receiptIsCertified(t, n, last.ID) // It has a valid receipt, of whichever tier the survivors can sign.
	weak := file(t, c, 2)
	require.Equal(t, client.Majority, weak.Assurance)
	require.NoError(t, n.Restart())
	awaitAssurance(t, client.Majority, n)
	require.Equal(t, client.Certified, readFlight(t, c, old.ID).Assurance)
	require.Equal(t, client.Majority, readFlight(t, c, weak.ID).Assurance)
	require.True(t, receiptIsCertified(t, n, old.ID))
	require.False(t, receiptIsCertified(t, n, weak.ID))

	_, err := oneTry(t, n, n.Credentials().Operator).WithCertified().Activate(patient(t), old.ID)
	refusal, _ := errors.AsType[*client.Error](err)
	require.NotNil(t, refusal, "%v", err)
	require.Equal(t, "not_certified", refusal.Code)
	refused(t, "too few providers are voting to certify", "activate", "--certified", "--url", n.URL, "--token-file", writeFile(t, n.Credentials().Operator), old.ID)
	require.Equal(t, client.StateAccepted, readFlight(t, c, old.ID).State)
	err = c.Do(patient(t), client.Request{Method: http.MethodPost, Path: "/v1/flights/" + old.ID + "/activate?assurance=certifed"}, nil)
	require.Equal(t, http.StatusBadRequest, client.StatusOf(err))
	raw, err := oneTry(t, n, n.Credentials().Provider).PutReservation(patient(t), "0b7f4d5e-3c1a-4e8b-9d2f-6a5c4b3a2f10", "",
		client.ReservationRequest{Volumes: plan(3).Volumes})
	require.NoError(t, err)
	require.Equal(t, client.Majority, raw.Assurance)
	require.NotContains(t, scrape(t, n), `airpact_log_uncertified_entries{log="index"} 0`+"\n")
	require.Regexp(t, `Certified +through entry \d+.* [1-9]\d* later entries`, airpact(t, "audit", "--dir", n.Dir))

	require.NoError(t, p.Nodes[3].Start())
	flying, err := c.WithCertified().Activate(patient(t), old.ID)
	require.NoError(t, err)
	require.Equal(t, client.Certified, flying.Assurance)
	now := readFlight(t, c, weak.ID)
	require.Equal(t, client.Certified, now.Assurance)
	require.Empty(t, now.Flags)
}

// forkable is a pool of single nodes whose links can be cut and diverted.
type forkable struct {
	*pool.Pool
	t     *testing.T
	links *link.Network
}

func startForkable(t *testing.T) forkable { return startForkableOf(t, 5) }

func startForkableOf(t *testing.T, providers int, env ...string) forkable {
	f := forkable{newPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:providers]}), t, link.New()}
	t.Cleanup(f.links.Close)
	for _, n := range f.Nodes {
		f.route(n, n.Name)
		n.Env = append(n.Env, env...)
	}
	require.NoError(t, f.Start(patient(t)))
	awaitAssurance(t, client.Certified, f.Nodes...)
	return f
}

func (f forkable) route(n *pool.Node, name string) {
	routes := map[string]string{}
	for _, to := range f.Nodes {
		var err error
		routes[to.Name], err = f.links.Route(name, to.Name, to.PeerAddr)
		require.NoError(f.t, err)
	}
	require.NoError(f.t, n.SetPeerRoutes(routes))
}

// copied names a live copy among the links.
const copied = "the copy"

// fork leaves the leader with the first half of its rivals, and shows a live copy of it to the rest.
func (f forkable) fork() (liar *pool.Node, honest []*pool.Node, heal func()) {
	liar = f.Leader(patient(f.t))
	require.NotNil(f.t, liar)
	honest = slices.DeleteFunc(slices.Clone(f.Nodes), func(n *pool.Node) bool { return n == liar })
	liar.Pause()
	time.Sleep(100 * time.Millisecond)
	twin, err := liar.Twin(filepath.Join(f.t.TempDir(), "twin"))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { twin.Kill(); require.NoError(f.t, node.RemoveMarks(twin.Dir)) })
	f.route(twin, copied)
	f.links.Add(copied, twin.PeerAddr)
	withCopy := sideOfCopy(honest)
	f.links.SetAll(func(from, to string) link.Condition {
		condition := link.Condition{Cut: withCopy[from] != withCopy[to]}
		if withCopy[from] && to == liar.Name {
			condition.Divert = copied
		}
		return condition
	})
	require.NoError(f.t, twin.Start())
	liar.Resume()
	return liar, honest, func() {
		twin.Kill()
		f.links.SetAll(func(_, _ string) link.Condition { return link.Condition{} })
	}
}

// sideOfCopy names those that fork puts with the copy.
func sideOfCopy(honest []*pool.Node) map[string]bool {
	side := map[string]bool{copied: true}
	for _, n := range honest[len(honest)/2:] {
		side[n.Name] = true
	}
	return side
}

// side is an operator on one side of a fork.
type side struct {
	*pool.Node
	client         *client.Client
	stream         *client.Stream
	cursor         string
	changed, filed *client.Flight
}

func TestOperatorIsToldWhatAForkUndid(t *testing.T) { tellWhatAForkUndid(t, false) }

func TestOperatorIsToldWhatAForkUndidBehindASnapshot(t *testing.T) { tellWhatAForkUndid(t, true) }

// awaitUncertifiedSnapshot returns once a node has saved a snapshot, and has kept an earlier one to fall back on.
func awaitUncertifiedSnapshot(t *testing.T, n *pool.Node) {
	began := time.Now()
	require.Eventually(t, func() bool {
		saved, err := os.Stat(filepath.Join(n.Dir, node.IndexDir, "snapshot"))
		return err == nil && saved.ModTime().After(began) && errOf(os.Stat(filepath.Join(n.Dir, node.IndexDir, "fallback"))) == nil
	}, patience, 100*time.Millisecond)
}

func tellWhatAForkUndid(t *testing.T, behindASnapshot bool) {
	effort.NeedsFull(t)
	t.Parallel()
	var env []string
	if behindASnapshot {
		env = []string{smallSnapshots}
	}
	f := startForkableOf(t, 5, env...)
	area := client.Area{Circle: plan(50).Volumes[0].Circle}
	before := map[*pool.Node]*client.Flight{}
	for i, n := range f.Nodes {
		before[n] = file(t, nodeClient(t, n).WithCertified(), i)
		_, err := nodeClient(t, n).Subscribe(patient(t), "area", client.SubscriptionRequest{Area: area})
		require.NoError(t, err)
	}

	liar, honest, heal := f.fork()
	sides := []*side{{Node: honest[0]}, {Node: honest[2]}}
	for i, s := range sides {
		awaitAssurance(t, client.Majority, s.Node)
		var err error
		s.client = nodeClient(t, s.Node)
		s.stream, err = s.client.Events(patient(t), client.EventOptions{Flights: true})
		require.NoError(t, err)
		defer s.stream.Close()
		s.changed, err = s.client.Change(patient(t), before[s.Node].ID, before[s.Node].Token, plan(20+i))
		require.NoError(t, err)
		s.filed = file(t, s.client, 50)
		require.Equal(t, client.Majority, s.filed.Assurance, "both sides clear the same sky, and say how far to trust that")
		found, err := s.client.Query(patient(t), area)
		require.NoError(t, err)
		s.cursor = found.Cursor
	}
	if behindASnapshot { // The liar and one honest provider fall silent, and the other three must end the fork alone.
		for i := range 300 { // With the longer log, the pair have no use for the third's snapshot.
			file(t, nodeClient(t, honest[1]), 100+i)
		}
		for _, n := range honest[:3] {
			awaitUncertifiedSnapshot(t, n)
		}
		liar.Kill()
		honest[3].Kill()
		heal()
		for i, n := range honest[:3] {
			require.Eventually(t, func() bool { return errOf(nodeClient(t, n).File(patient(t), "after-the-fork", plan(60+i))) == nil }, patience, time.Second)
		}
		boot(t, liar, honest[3])
	}
	heal()
	awaitAssurance(t, client.Certified, honest...)

	winner, loser := sides[0], sides[1]
	if isUndone(readFlight(t, winner.client, winner.filed.ID).Flags) {
		winner, loser = loser, winner
	}
	for _, was := range []*client.Flight{winner.filed, winner.changed} {
		now := readFlight(t, winner.client, was.ID)
		require.Equal(t, []any{was.Token, client.Certified, false}, []any{now.Token, now.Assurance, isUndone(now.Flags)})
	}
	requireToldOfUndoing(t, loser.stream, loser.filed.ID, loser.changed.ID)

	require.NoError(t, loser.Restart())
	awaitAssurance(t, client.Certified, loser.Node)
	lost, unchanged := readFlight(t, loser.client, loser.filed.ID), readFlight(t, loser.client, loser.changed.ID)
	require.Equal(t, []any{client.StateCancelled, client.Majority, true}, []any{lost.State, lost.Assurance, isUndone(lost.Flags)})
	require.Equal(t, []any{before[loser.Node].Token, client.Certified, true}, []any{unchanged.Token, unchanged.Assurance, isUndone(unchanged.Flags)})
	resumed, err := loser.client.Events(patient(t), client.EventOptions{Flights: true, After: loser.cursor})
	require.NoError(t, err)
	defer resumed.Close()
	requireToldOfUndoing(t, resumed, lost.ID, unchanged.ID)

	_, err = loser.client.File(patient(t), lost.ID, plan(50))
	require.Equal(t, http.StatusGone, client.StatusOf(err))
	requireBlocks(t, winner.filed, loser.client)
	_, err = loser.client.Activate(patient(t), unchanged.ID)
	require.Equal(t, http.StatusConflict, client.StatusOf(err))
	flying, err := loser.client.ActivateVersion(patient(t), unchanged.ID, unchanged.Token)
	require.NoError(t, err)
	require.Empty(t, flying.Flags)
}

// requireToldOfUndoing reads until a stream has asked for a resync and flagged each of the flights.
func requireToldOfUndoing(t *testing.T, stream *client.Stream, flights ...string) {
	t.Helper()
	for resynced := false; !resynced || len(flights) > 0; {
		event, err := stream.Next()
		require.NoError(t, err, "resynced: %t; not flagged: %v", resynced, flights)
		resynced = resynced || event.Type == client.EventResync
		if news := event.Flight; news != nil && isUndone(news.Flags) {
			flights = slices.DeleteFunc(flights, func(id string) bool { return id == news.ID })
		}
	}
}
