package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/audit"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
)

func TestReceiptsAndAudit(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	require.NoError(t, p.WriteFile())
	home, rival := operator(t, p.Describe().Providers[0]), operator(t, p.Describe().Providers[1])
	request := plan(1)
	request.Details = json.RawMessage(`{"payload":"insulin"}`)
	flight, err := home.File(patient(t), "delivery-17", request)
	require.NoError(t, err)

	signed, err := home.ReservationReceipt(patient(t), flight.Reservation)
	require.NoError(t, err)
	require.Equal(t, flight.Token, signed.Token)
	require.Equal(t, flight.Volumes, signed.Volumes)
	_, err = rival.ReservationReceipt(patient(t), flight.Reservation)
	require.Equal(t, http.StatusNotFound, client.StatusOf(err), "asking would tell rivals who is interested")

	// A new key brings a snapshot, which the audit must start from.
	airpact(t, "charter", "rotate-key", "--dir", filepath.Join(p.Dir, p.Nodes[1].Provider))
	kept := p.Nodes[0]
	eventually(t, "a running node passes, from a snapshot", func() error {
		var report audit.Report
		require.NoError(t, json.Unmarshal([]byte(airpact(t, "audit", "--json", "--dir", kept.Dir)), &report))
		if report.Snapshot == 0 || report.Checkpoints < 2 || report.Reservations != 1 {
			return fmt.Errorf("%+v", report)
		}
		return nil
	})

	p.Nodes[2].Kill()
	text := airpact(t, "receipt", "get", "--dir", p.Dir, "delivery-17")
	require.NotContains(t, text, "delivery-17")
	require.NotContains(t, text, "insulin")
	_, err = home.Cancel(patient(t), "delivery-17")
	require.NoError(t, err)
	_, err = home.FlightReceipt(patient(t), "delivery-17")
	require.Equal(t, http.StatusGone, client.StatusOf(err))
	p.Stop()

	charterFile := filepath.Join(kept.Dir, node.FirstCharterFile)
	verify := func(text string) []string {
		path := filepath.Join(t.TempDir(), "receipt.json")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return []string{"receipt", "verify", "--charter", charterFile, path}
	}
	require.Contains(t, airpact(t, verify(text)...), "Valid: 2 of 3 providers")
	refused(t, "valid signatures from 0 providers", verify(strings.Replace(text, `"radius_m":100`, `"radius_m":900`, 1))...)
	refused(t, "valid signatures from 1 providers", verify(strings.Replace(text, kept.Name, p.Nodes[2].Name, 1))...)

	require.Contains(t, airpact(t, "audit", "--dir", kept.Dir, "--charter", charterFile), "The log is sound")
	require.Contains(t, airpact(t, "audit", "--dir", p.Nodes[2].Dir), "The log is sound", "it was killed")
	replaceInFiles(t, filepath.Join(kept.Dir, node.IndexDir), p.Nodes[1].Name, strings.ToUpper(p.Nodes[1].Name))
	refused(t, "the audit failed", "audit", "--dir", kept.Dir)
}

func replaceInFiles(t *testing.T, dir, from, to string) {
	files, err := filepath.Glob(filepath.Join(dir, "*"))
	require.NoError(t, err)
	for _, file := range files {
		data, err := os.ReadFile(file)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(file, bytes.Replace(data, []byte(from), []byte(to), 1), 0o600))
	}
}
