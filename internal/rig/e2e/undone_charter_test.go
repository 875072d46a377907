package e2e

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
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

// Each side applies an amendment of the same number, so one of them is lost for good.
func TestAChangeOfTheCharterThatAForkDropsRaisesAnAlarm(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	f := startForkable(t)
	var dirs []string
	for _, n := range f.Nodes[:3] {
		dirs = append(dirs, filepath.Dir(n.Dir))
	}
	rivals := []string{signedAmendment(t, dirs, "--quota", "hazards=501"), signedAmendment(t, dirs, "--quota", "hazards=502")}

	liar, honest, heal := f.fork()
	for side, amendment := range rivals {
		pair := honest[2*side:][:2]
		awaitAssurance(t, client.Majority, pair...)
		eventually(t, "the command gives the change's tier", func() error {
			if !strings.Contains(airpact(t, "charter", "apply", "--dir", filepath.Dir(pair[0].Dir), amendment), "Only a bare majority") {
				return errors.New("it has not")
			}
			return nil
		})
		awaitLogLine(t, pair[0], "the charter has changed")
	}
	liar.Kill()
	heal()

	warns := func(s *client.Status) bool {
		return slices.ContainsFunc(s.Index.Alarms, func(a client.Alarm) bool { return a.Kind == "charter" })
	}
	var loser *pool.Node
	eventually(t, "a node on the losing side raises the alarm", func() error {
		for _, loser = range honest {
			if s, err := nodeClient(t, loser).Status(t.Context()); err == nil && warns(s) {
				return nil
			}
		}
		return errors.New("none has")
	})
	require.NoError(t, loser.Restart())
	awaitStatus(t, nodeClient(t, loser), "the alarm outlasts a restart", warns)
}
