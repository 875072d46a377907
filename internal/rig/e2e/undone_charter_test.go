package e2e

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

// Keys are replaced on both sides of a fork, and the old ones destroyed. The liar then falls silent.
func TestChangesOfTheCharterOutliveTheForkThatUndidThem(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	f := startForkable(t)

	liar, honest, heal := f.fork()
	for side := 0; side < len(honest); side += 2 {
		first, second := honest[side], honest[side+1]
		awaitAssurance(t, client.Majority, first, second)
		airpact(t, "charter", "rotate-key", "--dir", filepath.Dir(first.Dir))
		airpact(t, "charter", "rotate-key", "--dir", filepath.Dir(second.Dir), second.Name)
		airpact(t, "charter", "rotate-key", "--dir", filepath.Dir(second.Dir))
		require.NoError(t, first.Restart())
		awaitAssurance(t, client.Majority, first, second)
	}
	liar.Kill()
	heal()

	for _, n := range honest {
		eventually(t, n.Name+" has saved all six changes", func() error {
			charters, err := node.ReadCharters(n.Dir)
			if err == nil && charters.Present.Version != charters.First.Version+6 {
				return errors.New("it has not")
			}
			return err
		})
	}
	awaitAssurance(t, client.Certified, honest...)
	for i, n := range honest {
		airpact(t, "charter", "rotate-key", "--dir", filepath.Dir(n.Dir)) // The log lists the key that its provider has.
		require.Equal(t, client.Certified, file(t, nodeClient(t, n).WithCertified(), i).Assurance)
	}
}
