package e2e

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
)

// timeMachine sets all of a pool's clocks, so that a test need not wait for history's minutes.
type timeMachine struct {
	t    *testing.T
	pool *pool.Pool
	file string
}

func newTimeMachine(t *testing.T, p *pool.Pool) timeMachine {
	m := timeMachine{t, p, writeFile(t, "0s")}
	for _, n := range p.Nodes {
		n.Args = append(n.Args, "--clock-offset-file", m.file)
	}
	return m
}

// skip puts the clocks so far ahead, and returns once history has the present.
func (m timeMachine) skip(ahead time.Duration, at time.Time, area client.Area, providers ...client.PoolProvider) (past *client.History) {
	if len(providers) > 0 {
		m.awaitReadings(providers[0])
	}
	require.NoError(m.t, os.WriteFile(m.file+".new", []byte(ahead.String()), 0o600))
	require.NoError(m.t, os.Rename(m.file+".new", m.file))
	for _, p := range providers {
		past = provedHistory(m.t, p, at, area)
	}
	return past
}

// awaitReadings lets the log show that the last change has been heard. If it still waited, the leap would look like a stall, which history does not know.
func (m timeMachine) awaitReadings(p client.PoolProvider) {
	var first uint64
	eventually(m.t, "eight rounds of readings are logged", func() error {
		status, err := operator(m.t, p).Status(patient(m.t))
		if err != nil {
			return err
		}
		if first = cmp.Or(first, status.Index.Applied); status.Index.Applied < first+8*uint64(len(m.pool.Nodes)) {
			return errors.New("too few are")
		}
		return nil
	})
}

// provedHistory waits until each of a provider's nodes has a majority's signatures.
func provedHistory(t *testing.T, p client.PoolProvider, at time.Time, area client.Area) (past *client.History) {
	c := operator(t, p)
	for i := range p.Nodes {
		eventually(t, p.Nodes[i].Name+" has the proof", func() (err error) {
			past, err = c.At(i).History(patient(t), at, area)
			if err == nil && !past.Proved {
				return errors.New("too few have signed")
			}
			return err
		})
	}
	return past
}

func TestAfterAnIncidentAProviderShowsWhoHeldTheSky(t *testing.T) {
	t.Parallel()
	p := newPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	clocks := newTimeMachine(t, p)
	require.NoError(t, p.Start(patient(t)))
	providers := p.Describe().Providers
	home, rival := operator(t, providers[0]), operator(t, providers[1])
	request := plan(1)
	request.Volumes[0].Start, request.Volumes[0].End = time.Now().UTC().Truncate(time.Second), time.Now().UTC().Add(time.Hour).Truncate(time.Second)
	area := client.Area{Circle: request.Volumes[0].Circle}
	require.NoError(t, errOf(home.File(patient(t), "parcel", request)))
	flight, err := home.Activate(patient(t), "parcel")
	require.NoError(t, err)
	during := time.Now().Add(time.Minute)
	_, err = rival.History(patient(t), during, area)
	require.Equal(t, http.StatusConflict, client.StatusOf(err))

	clocks.skip(3*time.Minute, during, area, providers...)
	_, err = home.End(patient(t), "parcel")
	require.NoError(t, err)
	require.Empty(t, clocks.skip(6*time.Minute, during.Add(4*time.Minute), area, providers...).Holdings)

	// All nodes are killed, and a rival loses its history.
	for _, n := range p.Nodes {
		n.Kill()
	}
	require.NoError(t, os.RemoveAll(filepath.Join(p.Nodes[1].Dir, node.HistoryDir)))
	for _, n := range p.Nodes {
		require.NoError(t, n.Start())
	}
	past := provedHistory(t, providers[1], during, area)
	require.Len(t, past.Holdings, 1)
	held := past.Holdings[0]
	require.Equal(t, []any{flight.Reservation, flight.Token, "activated", providers[0].ID, flight.Volumes}, []any{held.ID, held.Token, held.State, held.Provider, held.Volumes})
	_, err = rival.History(patient(t), during.Add(-time.Hour), area)
	require.Equal(t, http.StatusNotFound, client.StatusOf(err), "before the pool was founded")

	ask := []string{"history", "--dir", p.Dir, "--provider", providers[1].ID, "--at", during.Format(time.RFC3339)}
	require.Contains(t, airpact(t, ask...), flight.Reservation)
	answer, charter := airpact(t, append(ask, "--json")...), filepath.Join(p.Nodes[2].Dir, node.FirstCharterFile)
	require.Contains(t, airpact(t, "history", "verify", "--charter", charter, writeFile(t, answer)), flight.Reservation)
	refused(t, "did not sign", "history", "verify", "--charter", charter, writeFile(t, strings.Replace(answer, "activated", "accepted", 1)))

	var timeline client.Timeline
	require.NoError(t, json.Unmarshal([]byte(airpact(t, "timeline", "--dir", p.Dir, "--provider", providers[0].ID, "--json", "parcel")), &timeline))
	var events []string
	for _, step := range timeline.Steps {
		if step.Event != "handoff" {
			events = append(events, step.Event)
		}
	}
	require.Equal(t, []string{"filed", "activated", "ended"}, events)
	require.Equal(t, flight.Volumes, timeline.Steps[0].Volumes)
}
