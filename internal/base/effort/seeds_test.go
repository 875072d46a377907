package effort

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryPackageWithPropertiesHasItsSeedFixed(t *testing.T) {
	const module = "github.com/airpact/airpact/"
	listing, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .TestImports " "}} {{join .XTestImports " "}}`, module+"...").Output()
	require.NoError(t, err)
	require.Contains(t, string(listing), "pgregory.net/rapid")
	for line := range strings.Lines(string(listing)) {
		if imports := strings.Fields(line); slices.Contains(imports, "pgregory.net/rapid") {
			require.Contains(t, imports, module+"internal/base/effort", "the tests of %s must import effort", imports[0])
		}
	}
}

// The test runs itself as a child, whose seed 501 fails.
func TestASeedThatFailsInASearchJoinsTheFixedOnes(t *testing.T) {
	if os.Getenv("EFFORT_CHILD") != "" {
		EachSeed(t, 3, func(t *testing.T, seed uint64) { require.NotEqualValues(t, 501, seed) })
		return
	}
	dir := t.TempDir()
	run := func(firstSeed string) string {
		child := exec.Command(os.Args[0], "-test.run="+t.Name())
		child.Dir, child.Env = dir, []string{"EFFORT_CHILD=1", "AIRPACT_FIRST_SEED=" + firstSeed}
		output, _ := child.CombinedOutput() // The output says whether it failed.
		return string(output)
	}
	require.Equal(t, "PASS\n", run(""))
	require.Contains(t, run("500"), "--- FAIL: "+t.Name()+"/501")
	require.Contains(t, run(""), "--- FAIL: "+t.Name()+"/501")
}
