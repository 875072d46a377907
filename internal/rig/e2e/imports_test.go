package e2e

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const module = "github.com/airpact/airpact/"

// layers lists the packages from the top down. A package belongs to the longest
// entry that is it or a folder above it, and imports only from its own layer
// and those below.
var layers = [][]string{
	{"cmd", "bench", "internal/rig/e2e"},
	{"internal/rig/recorded"},
	{"internal/rig/chaos", "internal/rig/variant"},
	{"internal/rig/sim"},
	{"internal/rig/link"},
	{"internal/rig/check"},
	{"internal/admin/successor"},
	{"internal/admin/pool"},
	{"internal/admin/audit", "internal/admin/drill"},
	{"internal/node"},
	{"internal/serve"},
	{"internal/serve/web"},
	{"internal/provider"},
	{"internal/provider/reports", "internal/provider/seals"},
	{"internal/provider/undone", "internal/provider/tracks", "internal/provider/conformity"},
	{"internal/provider/timeline", "internal/provider/webhooks"},
	{"internal/provider/news", "internal/provider/usage"},
	{"internal/provider/writes"},
	{"internal/provider/passes"},
	{"internal/provider/lookup"},
	{"internal/provider/access", "internal/provider/shipping"},
	{"internal/provider/backup", "internal/provider/logs"},
	{"internal/provider/feed", "internal/provider/receipt", "internal/provider/records"},
	{"internal/provider/fail", "internal/provider/secret"},
	{"internal/provider/attempts"},
	{"internal/provider/book"},
	{"internal/replica"},
	{"internal/mavlink"},
	{"internal/rules/standard", "internal/rules/geozone", "internal/rules/detour"},
	{"internal/rules/index"},
	{"internal/rules/pooltime"},
	{"internal/rules/charter"},
	{"internal/rules/space", "internal/rules/route"},
	{"internal/rules/heights"},
	{"internal/rules/geo"},
	{"client"},
	{"internal/base"},
}

func layerOf(t *testing.T, path string) int {
	for within := path; within != ""; within = within[:max(0, strings.LastIndexByte(within, '/'))] {
		if i := slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, within) }); i >= 0 {
			return i
		}
	}
	require.FailNow(t, "a package has no layer", "add %s to layers in this file", path)
	return 0
}

func TestImportsPointDown(t *testing.T) {
	t.Parallel()
	// A pattern of import paths would have Go fetch the go.mod of every module that might match it.
	listing, err := exec.Command("go", "list", "-C", "../../..", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...").Output()
	require.NoError(t, err)
	require.Contains(t, string(listing), module+"internal/node ")
	for line := range strings.Lines(string(listing)) {
		fields := strings.Fields(line)
		importer := strings.TrimPrefix(fields[0], module)
		layer := layerOf(t, importer)
		for _, path := range fields[1:] {
			require.NotEqual(t, "C", path, "%s uses cgo", importer)
			imported, ours := strings.CutPrefix(path, module)
			if !ours {
				continue
			}
			require.GreaterOrEqual(t, layerOf(t, imported), layer, "%s imports %s, which is above it", importer, imported)
			if layer == layerOf(t, "internal/rig/check") {
				require.Contains(t, []int{layer, layerOf(t, "client")}, layerOf(t, imported),
					"the checker must share no code with what it judges, but imports %s", imported)
			}
		}
	}
}
