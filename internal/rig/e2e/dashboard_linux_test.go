package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

// startPrometheus has a real Prometheus scrape a pool's nodes, and returns its address.
func startPrometheus(t *testing.T, p *pool.Pool, caFile string) string {
	var targets []string
	for _, n := range p.Nodes {
		targets = append(targets, fmt.Sprintf("%q", strings.TrimPrefix(n.URL, "https://")))
	}
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "config.yml"), fmt.Appendf(nil, `scrape_configs:
  - {job_name: airpact, scrape_interval: 1s, scheme: https, tls_config: {ca_file: %q}, static_configs: [{targets: [%s]}]}
`, caFile, strings.Join(targets, ", ")), 0o600))
	_, address, _ := strings.Cut(newPlace(t, "prometheus"), "=")
	server := exec.CommandContext(t.Context(), "prometheus", "--web.listen-address", address,
		"--config.file", filepath.Join(dir, "config.yml"), "--storage.tsdb.path", filepath.Join(dir, "data"))
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	return "http://" + address
}

func TestEveryQueryOfTheDashboardReturnsData(t *testing.T) {
	effort.NeedsFull(t)
	needProgram(t, "prometheus")
	t.Parallel()
	a := newAuthority(t)
	p, _ := a.start(2)
	load := startTraffic(t, operators(t, p.Describe()))
	defer load.finish(t)
	server := startPrometheus(t, p, a.root)

	dashboard, err := os.ReadFile("../../../deploy/dashboard.json")
	require.NoError(t, err)
	require.True(t, gjson.ValidBytes(dashboard))
	queries := gjson.GetBytes(dashboard, "panels.#.targets.#.expr|@flatten").Array()
	require.NotEmpty(t, queries)
	for _, query := range queries {
		filled := strings.NewReplacer("$job", "airpact", "$__rate_interval", "1m").Replace(query.Str)
		eventually(t, filled, func() error {
			answer, err := http.PostForm(server+"/api/v1/query", url.Values{"query": {filled}})
			if err != nil {
				return err
			}
			defer answer.Body.Close()
			text, err := io.ReadAll(answer.Body)
			if value := gjson.GetBytes(text, "data.result.0.value.1").Str; value == "" || value == "NaN" {
				return fmt.Errorf("it gives no number: %s", text)
			}
			return err
		})
	}
}
