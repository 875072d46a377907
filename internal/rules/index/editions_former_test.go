package index_test

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rig/recorded"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
)

// formerLog is seeded traffic as v0.4.0 wrote and judged it: drones, strays, hazards, wrong
// clocks and standard intents. Snapshot is that release's, from before the command Middle.
type formerLog struct {
	Charter []byte
	Log     []struct {
		Party   string
		Command []byte
	}
	Outcomes         []string
	Middle           int
	Snapshot         []byte
	Hash, MiddleHash [32]byte
}

type machine interface {
	Prepare(party string, command []byte) any
	Apply(party string, prepared any) any
	Hash() [32]byte
	Reset()
	Snapshot() (func(io.Writer) error, func())
	Restore(io.Reader, [32]byte) error
}

var outcomeOf = recorded.Apply

func TestALogOfV040ReachesItsHashAndThenTakesThePresentRules(t *testing.T) {
	for name, standard := range map[string]bool{"v0.4.0": false, "v0.4.0-standard": true, "v0.4.0-plain-overlap": true} {
		t.Run(name, func(t *testing.T) {
			packed, err := os.ReadFile("testdata/" + name + ".log.gz")
			require.NoError(t, err)
			unpacked, err := gzip.NewReader(bytes.NewReader(packed))
			require.NoError(t, err)
			var r formerLog
			require.NoError(t, gob.NewDecoder(unpacked).Decode(&r))
			empty := func() (*index.Index, machine) {
				first := new(charter.Charter)
				require.NoError(t, charter.Decode(r.Charter, first))
				x, err := index.New(first)
				require.NoError(t, err)
				if standard {
					return x, registry.New(x, "a")
				}
				return x, x
			}
			requireRestores := func(m machine) {
				var saved bytes.Buffer
				write, release := m.Snapshot()
				defer release()
				require.NoError(t, write(&saved))
				_, other := empty()
				require.NoError(t, other.Restore(&saved, m.Hash()))
			}
			for _, from := range []int{0, r.Middle} {
				x, m := empty()
				if from > 0 {
					require.NoError(t, m.Restore(bytes.NewReader(r.Snapshot), r.MiddleHash))
				}
				for i := from; i < len(r.Log); i++ {
					require.Equal(t, r.Outcomes[i], outcomeOf(m, r.Log[i].Party, r.Log[i].Command), "command %d", i)
				}
				require.Equal(t, r.Hash, m.Hash())
				require.True(t, x.Former() && !x.Legacy())
				requireRestores(m)

				require.Equal(t, "done", outcomeOf(m, "a", index.Encode(&index.Forget{})))
				require.False(t, x.Former())
				require.Equal(t, "invalid", outcomeOf(m, r.Log[0].Party, r.Log[0].Command))
				requireRestores(m)

				// What v0.4.0 left lives on under the present rules, until it expires.
				for now, end := x.Now(), x.Now()+3600e6; now < end; now += 20e6 {
					for _, p := range x.Charter().Providers {
						outcomeOf(m, p.ID, index.Encode(&index.Clock{Now: now}))
					}
				}
				requireRestores(m)
			}
		})
	}
}
