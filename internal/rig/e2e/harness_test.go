package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

// patience bounds every wait. It is not a measure of speed.
const patience = 60 * time.Second

var binaryDir string

func TestMain(m *testing.M) {
	var err error
	if binaryDir, err = os.MkdirTemp("", "airpact-e2e"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDir)
	m.Run()
}

var build = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("go", "build", "-o", binaryDir, module+"cmd/airpact").CombinedOutput()
})

func binary(t testing.TB) string {
	if testing.Short() {
		t.Skip("runs real processes")
	}
	machine.take(t)
	output, err := build()
	require.NoError(t, err, "%s", output)
	return filepath.Join(binaryDir, "airpact")
}

func patient(t testing.TB) context.Context {
	machine.take(t) // Neither the wait for a slot nor the program's build may use up the patience.
	if !testing.Short() {
		_, _ = build() // binary reports a failure.
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

// airpact runs a command that must succeed, and returns its output.
func airpact(t *testing.T, args ...string) string {
	t.Helper()
	output, err := exec.CommandContext(patient(t), binary(t), args...).CombinedOutput()
	require.NoError(t, err, "airpact %s\n%s", strings.Join(args, " "), output)
	return string(output)
}

// refused runs a command that must fail, and say why in the given words.
func refused(t *testing.T, why string, args ...string) {
	t.Helper()
	output, err := exec.CommandContext(patient(t), binary(t), args...).CombinedOutput()
	require.Error(t, err, "airpact %s\n%s", strings.Join(args, " "), output)
	require.Contains(t, string(output), why)
}

// process is a command that stays in the foreground.
type process struct {
	*exec.Cmd
	exited chan error
}

// background starts a command, and stops it when the test ends.
func background(t *testing.T, args ...string) *process {
	log, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer log.Close()
	p := &process{Cmd: exec.Command(binary(t), args...), exited: make(chan error, 1)}
	p.Stdout, p.Stderr = log, log
	require.NoError(t, p.Start())
	go func() {
		p.exited <- p.Wait()
		close(p.exited)
	}()
	t.Cleanup(func() {
		_ = p.interrupt()
		checkLog(t, log.Name())
	})
	return p
}

func (p *process) interrupt() error {
	_ = p.Process.Signal(os.Interrupt)
	select {
	case err := <-p.exited:
		return err
	case <-time.After(patience):
		return fmt.Errorf("it ignored SIGINT; killed: %w", p.Process.Kill())
	}
}

// checkLog fails the test on a panic or a data race, and shows the log of a failed test.
func checkLog(t testing.TB, path string) {
	text, _ := os.ReadFile(path)
	if found := pool.PanicIn(text); found != "" {
		t.Errorf("%s:\n%s", path, found)
	} else if t.Failed() {
		t.Logf("%s ends:\n%s", path, text[max(0, len(text)-2500):])
	}
}

// newPool lays out a pool, whose nodes are stopped when the test ends.
func newPool(t *testing.T, options pool.Options) *pool.Pool {
	program := binary(t)
	options.Dir = t.TempDir()
	p, err := pool.Create(options)
	require.NoError(t, err)
	adopt(t, p, program)
	return p
}

// adopt gives a pool its program, and removes the pool when the test ends.
func adopt(t testing.TB, p *pool.Pool, program string) {
	p.Binary = program
	t.Cleanup(func() {
		for _, n := range p.Nodes {
			n.Kill()
			checkLog(t, filepath.Join(n.Dir, pool.LogFile))
		}
		require.NoError(t, p.Remove())
	})
}

func startPool(t *testing.T, options pool.Options) *pool.Pool {
	p := newPool(t, options)
	require.NoError(t, p.Start(patient(t)))
	return p
}

// operator returns a client of all of a provider's nodes, which retries.
func operator(t *testing.T, p client.PoolProvider) *client.Client {
	c, err := client.New(client.Config{URLs: p.URLs(), Token: p.Credentials.Operator, TLS: p.TLS(), RetryFor: patience})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

// operators returns a client for each provider, by its id.
func operators(t *testing.T, p *client.Pool) map[string]*client.Client {
	clients := map[string]*client.Client{}
	for _, provider := range p.Providers {
		clients[provider.ID] = operator(t, provider)
	}
	return clients
}

var departure = time.Now().Add(time.Hour).Truncate(time.Second).UTC()

// plan is a flight over Larkmoor. Plans meet only if their numbers are equal.
func plan(number int) client.FlightRequest {
	center := client.LngLat{-97.5 + 0.01*float64(number%100), 38.1 + 0.01*float64(number/100)}
	return client.FlightRequest{Volumes: []client.Volume{{
		Circle: &client.Circle{Center: center, RadiusM: 100}, FloorM: 400, CeilingM: 450, Start: departure, End: departure.Add(10 * time.Minute),
	}}}
}

func file(t *testing.T, c *client.Client, number int) *client.Flight {
	t.Helper()
	flight, err := c.File(patient(t), fmt.Sprint("flight-", number), plan(number))
	require.NoError(t, err)
	return flight
}

// requireBlocks checks that a rival cannot take the sky that a flight holds.
func requireBlocks(t *testing.T, flight *client.Flight, rival *client.Client) {
	t.Helper()
	_, err := rival.File(patient(t), "rival-"+flight.Reservation, client.FlightRequest{Volumes: flight.Volumes})
	blocked := client.Refusal(err)
	require.NotNil(t, blocked, "%s: want a refusal, got %v", flight.ID, err)
	require.Len(t, blocked.Conflicts, 1)
	require.Equal(t, flight.Reservation, blocked.Conflicts[0].ID)
	require.Equal(t, flight.Token, blocked.Conflicts[0].Token)
}

// eventually repeats a check until it passes.
func eventually(t *testing.T, what string, check func() error) {
	t.Helper()
	began := time.Now()
	for err := check(); err != nil; err = check() {
		require.Less(t, time.Since(began), patience, "%s: %v", what, err)
		time.Sleep(50 * time.Millisecond)
	}
}
