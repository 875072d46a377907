package rawtcp

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestReserveFilesGrowsTheTableAndKeepsNoFile(t *testing.T) {
	self, err := procfs.Self()
	require.NoError(t, err)
	limits, err := self.Limits()
	require.NoError(t, err)
	ReserveFiles()
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	room, err := strconv.ParseUint(regexp.MustCompile(`FDSize:\s*(\d+)`).FindStringSubmatch(string(status))[1], 10, 64)
	require.NoError(t, err)
	most := min(limits.OpenFiles, reservedFiles)
	require.GreaterOrEqual(t, room, most)
	open, err := self.FileDescriptors()
	require.NoError(t, err)
	require.NotContains(t, open, uintptr(most-1))
}
