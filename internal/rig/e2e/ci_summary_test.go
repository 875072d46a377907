package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCISummaryShowsTheErrorAndTheLogOfTheNodeThatItNames(t *testing.T) {
	log := "--- FAIL: TestPool (1.00s)\n    pool_test.go:7: \n        \tError Trace:\tpool_test.go:7\n        \tError:\tb-1 has stopped\n"
	for _, node := range []string{"a-1", "b-1", "c-1"} {
		log += "    harness_test.go:111: /pool/" + node + "/node.log ends:\n" + strings.Repeat("        words of "+node+"\n", 15)
	}
	logs := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(logs, "pools.log"), []byte(log+"FAIL\nFAIL\t"+module+"internal/rig/e2e\t1s\n"), 0o600))

	summary, err := exec.Command("../../../.ci/summary", writeFile(t, "pools FAILED 0 1\n"), logs).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(summary), "TestPool\n    b-1 has stopped\njobs:", "the last lines have the error too")
	require.Contains(t, string(summary), "words of b-1")
	require.NotContains(t, string(summary), "words of a-1")
}
