package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rig/chaos"
)

// city is an observer's folder, and a client of it.
type city struct {
	*client.Client
	dir string
	// flags point a command at it.
	flags []string
}

// admitCity takes the steps of docs/guides/observe.md, short of running the observer.
func admitCity(t *testing.T, signers ...string) city {
	exported, c := t.TempDir(), city{dir: t.TempDir()}
	_, address, _ := strings.Cut(newPlace(t, ""), "=")
	airpact(t, "charter", "export", "--dir", signers[0], exported)
	initialise := []string{"observer", "init", "--dir", c.dir, "--charters", exported, "--listen", address, "--id"}
	refused(t, "must match", append(initialise, "the city")...)
	airpact(t, append(initialise, "larkmoor")...)
	refused(t, "is not empty", append(initialise, "larkmoor")...)
	amend(t, signers, "--observer", filepath.Join(c.dir, node.ObserverCardFile))
	credential := filepath.Join(c.dir, node.FirstCredentialFile)
	token, err := os.ReadFile(credential)
	require.NoError(t, err)
	c.flags = []string{"--url", "http://" + address, "--token-file", credential}
	c.Client, err = client.New(client.Config{URLs: c.flags[1:2], Token: strings.TrimSpace(string(token)), RetryFor: patience})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func (c city) run(t *testing.T) *process { return background(t, "observer", "run", "--dir", c.dir) }

func (c city) requireSees(t *testing.T, f *client.Flight) {
	t.Helper()
	found, err := c.Query(patient(t), client.Area{Circle: f.Volumes[0].Circle})
	require.NoError(t, err)
	require.Len(t, found.Reservations, 1)
	require.Equal(t, f.Token, found.Reservations[0].Token)
}

func TestTheCitySeesThePoolForItself(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := newPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	clocks := newTimeMachine(t, p)
	require.NoError(t, p.Start(patient(t)))
	providers := p.Describe().Providers
	c := admitCity(t, filepath.Join(p.Dir, providers[0].ID), filepath.Join(p.Dir, providers[1].ID))
	observer := c.run(t)
	awaitStatus(t, c.Client, "it is ready", func(s *client.Status) bool { return s.Ready && s.Observer && !s.Voter })

	home, now := operator(t, providers[0]), time.Now().UTC().Truncate(time.Second)
	parcel, fire := plan(1), client.RestrictionRequest{Volumes: plan(2).Volumes, Reason: "Barn fire", Admits: []string{uuid.NewString()}}
	parcel.Details = []byte(`{"payload":"private-insulin"}`)
	for _, v := range []*client.Volume{&parcel.Volumes[0], &fire.Volumes[0]} {
		v.Start, v.End = now, now.Add(time.Hour)
	}
	require.NoError(t, errOf(home.File(patient(t), "parcel", parcel)))
	flight, err := home.Activate(patient(t), "parcel")
	require.NoError(t, err)
	closed, err := home.WithToken(providers[0].Credentials.Provider).PutRestriction(patient(t), uuid.NewString(), "", fire)
	require.NoError(t, err)
	c.requireSees(t, flight)
	for _, at := range []*client.Client{c.Client, operator(t, providers[2])} {
		for authority, want := range map[string][]string{"": {closed.ID}, pool.Authority: {closed.ID}, "other": nil} {
			var listed []string
			for r, err := range at.Restrictions(patient(t), authority) {
				require.NoError(t, err)
				listed = append(listed, r.ID)
			}
			require.Equal(t, want, listed)
		}
	}
	require.Equal(t, http.StatusForbidden, client.StatusOf(errOf(c.Flight(patient(t), "parcel"))))
	require.Equal(t, http.StatusForbidden, client.StatusOf(errOf(c.File(patient(t), "own", plan(3)))))
	area := client.Area{Circle: &client.Circle{Center: fire.Volumes[0].Circle.Center, RadiusM: 5000}}
	require.Equal(t, http.StatusUnauthorized, client.StatusOf(errOf(c.WithToken(providers[0].Credentials.Provider).Query(patient(t), area))))

	during := time.Now().Add(time.Minute).UTC().Truncate(time.Second)
	clocks.skip(3*time.Minute, during, area, providers...)
	requireRecalls := func() {
		var period *client.Period
		eventually(t, "the observer has the period, signed", func() (err error) {
			if period, err = c.HistoryDuring(patient(t), during, during.Add(10*time.Second), area); err == nil && (!period.Proved || len(period.Gaps) > 0) {
				return fmt.Errorf("%+v", period.Coverage)
			}
			return err
		})
		require.Len(t, period.Holdings, 2)
		held := period.Holdings[slices.IndexFunc(period.Holdings, func(h client.Holding) bool { return h.ID == closed.ID })]
		require.Equal(t, []any{pool.Authority, fire.Reason, fire.Admits}, []any{held.Authority, held.Reason, held.Admits})
	}
	requireRecalls()
	ask := func(args ...string) string { return airpact(t, append(args, c.flags...)...) }
	from, until, near := "--from="+during.Format(time.RFC3339), "--until="+during.Add(10*time.Second).Format(time.RFC3339), "--near=-97.48,38.1"
	require.Contains(t, ask("history", from, until, near), "Barn fire")
	require.Regexp(t, providers[0].ID+` +1 +1 +0 +0 +10s +0s +1 at 0`, ask("activity", from, until))
	answer, charter := ask("history", "--at="+during.Format(time.RFC3339), near, "--json"), filepath.Join(c.dir, node.FirstCharterFile)
	require.Contains(t, airpact(t, "history", "verify", "--charter", charter, writeFile(t, answer)), "Barn fire")
	refused(t, "did not sign", "history", "verify", "--charter", charter, writeFile(t, strings.Replace(answer, "Barn fire", "A parade", 1)))

	require.NoError(t, observer.interrupt())
	require.NoError(t, filepath.WalkDir(c.dir, func(path string, _ os.DirEntry, err error) error {
		if stored, _ := os.ReadFile(path); strings.Contains(string(stored), "private-insulin") {
			return errors.New(path + " has a flight's details")
		}
		return err
	}))
	require.NoError(t, os.RemoveAll(filepath.Join(c.dir, node.DataDir)))
	c.run(t)
	requireRecalls()

	require.NoError(t, os.Remove(filepath.Join(c.dir, node.FirstCredentialFile)))
	require.Equal(t, http.StatusUnauthorized, client.StatusOf(errOf(c.Query(patient(t), area))))
}

func TestAnObserverFollowsNewKeysUntilItIsRemoved(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	providers := p.Describe().Providers
	signers, home := []string{filepath.Join(p.Dir, providers[0].ID), filepath.Join(p.Dir, providers[1].ID)}, operator(t, providers[2])
	c := admitCity(t, signers...)
	for i, dir := range signers { // It knows the keys of only a minority afterwards.
		before, err := home.Status(patient(t))
		require.NoError(t, err)
		airpact(t, "charter", "rotate-key", "--dir", dir, providers[i].Nodes[0].Name)
		awaitStatus(t, operator(t, providers[i]), "it votes with its new key", func(s *client.Status) bool {
			return s.Charter == uint64(3+i) && votes(s) && s.Index.Checkpoint != nil && s.Index.Checkpoint.Index > before.Index.Applied+40 && len(s.Index.Checkpoint.Signers) == 3
		})
	}
	c.run(t)
	c.requireSees(t, file(t, home, 1))

	amend(t, signers, "--remove-observer", "larkmoor")
	var cutOff *client.Status
	awaitStatus(t, c.Client, "it is cut off", func(s *client.Status) bool {
		cutOff = s
		return !s.Ready && strings.Contains(s.Index.Waiting, "lists this observer")
	})
	require.Len(t, cutOff.Index.Peers, 3, "it never had a seat")
	file(t, home, 2)
}

func TestChaosWithAnObserver(t *testing.T) {
	effort.NeedsLong(t)
	result, err := chaos.Run(t.Context(), chaos.Config{Seed: 1, Duration: time.Minute, Observer: true, Binary: binary(t), Progress: t.Output()})
	require.NoError(t, err)
	require.True(t, result.OK(), "%v", result)
	require.Greater(t, result.Observed, 1, "%v", result)
}
