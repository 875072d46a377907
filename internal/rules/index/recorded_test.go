package index_test

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
)

// recording is a log as a release judged it. Those of 280435f are what that release's own tests
// of the index, the registry and the provider sent: drones, holds, hazards, clocks, intents and
// costly plans. See journal/recorded-logs.md.
type recording struct {
	// Name is the test that sent the commands.
	Name    string
	Charter []byte
	Log     []struct {
		Party   string
		Command []byte
		Outcome string
		// Check is the first byte of the state's hash after the command. Budgets of work fill up
		// again, so a changed price may leave no trace in the last hash.
		Check byte
	}
	// Snapshot is that release's, from before the command Middle.
	Middle           int
	Snapshot         []byte
	MiddleHash, Hash [32]byte
}

func readRecordings(t *testing.T, name string) (all []recording) {
	packed, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	unpacked, err := gzip.NewReader(bytes.NewReader(packed))
	require.NoError(t, err)
	require.NoError(t, gob.NewDecoder(unpacked).Decode(&all))
	require.NotEmpty(t, all)
	return all
}

func (r *recording) empty(t *testing.T) *registry.Machine {
	first := new(charter.Charter)
	require.NoError(t, charter.Decode(r.Charter, first))
	x, err := index.New(first)
	require.NoError(t, err)
	return registry.New(x, first.Providers[0].ID)
}

func (r *recording) replay(t *testing.T, m *registry.Machine, from int) {
	for i := from; i < len(r.Log); i++ {
		step := r.Log[i]
		require.Equal(t, step.Outcome, outcomeOf(m, step.Party, step.Command), "the verdict on command %d", i)
		require.Equal(t, step.Check, m.Hash()[0], "the hash after command %d", i)
	}
	require.Equal(t, r.Hash, m.Hash())
}

func (r *recording) requireRestores(t *testing.T, m *registry.Machine) {
	var saved bytes.Buffer
	write, release := m.Snapshot()
	defer release()
	require.NoError(t, write(&saved))
	require.NoError(t, r.empty(t).Restore(&saved, m.Hash()))
}

// If this fails, a verdict, an encoding or a price of work has changed for a stored log. Keep
// the old rule for replay, as editions.go says. Never record the logs again.
func TestLogsOf280435fReachTheirHashesAndThenTakeThePresentRules(t *testing.T) {
	for _, r := range append(readRecordings(t, "280435f.logs.gz"), readRecordings(t, "280435f-prices.logs.gz")...) {
		t.Run(r.Name, func(t *testing.T) {
			t.Parallel()
			whole, resumed := r.empty(t), r.empty(t)
			r.replay(t, whole, 0)
			require.NoError(t, resumed.Restore(bytes.NewReader(r.Snapshot), r.MiddleHash))
			r.replay(t, resumed, r.Middle)
			r.requireRestores(t, whole)

			// Both copies migrate alike, and what the release left lives on until it expires.
			x := whole.Index()
			for now, end := x.Now(), x.Now()+900e6; now < end; now += 30e6 {
				for _, p := range x.Charter().Providers {
					reading := index.Encode(&index.Clock{Now: now})
					require.Equal(t, outcomeOf(whole, p.ID, reading), outcomeOf(resumed, p.ID, reading))
				}
				require.Equal(t, whole.Hash(), resumed.Hash())
				if now == end-900e6 {
					require.False(t, x.Before4())
					r.requireRestores(t, whole)
				}
			}
			r.requireRestores(t, whole)
		})
	}
}
