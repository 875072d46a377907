//go:build linux

package chaos

import (
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAProcessRunsUntilItHasStopped(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	require.True(t, runs(child.Process.Pid))
	require.NoError(t, child.Process.Signal(syscall.SIGSTOP))
	require.True(t, await(t.Context(), recoveryLimit, func() bool { return !runs(child.Process.Pid) }))
}
