package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/airpact/airpact/internal/admin/pool"
)

// confinedProgram names, in the environment, a program that this test binary should
// become once it has taken on the restrictions of deploy/airpact@.service.
const confinedProgram = "AIRPACT_TEST_CONFINED"

func init() {
	program := os.Getenv(confinedProgram)
	if program == "" {
		return
	}
	for option, value := range map[int]uintptr{unix.PR_SET_MDWE: unix.PR_MDWE_REFUSE_EXEC_GAIN, unix.PR_SET_NO_NEW_PRIVS: 1} {
		if err := unix.Prctl(option, value, 0, 0, 0); err != nil {
			panic(err)
		}
	}
	syscall.Umask(0o077)
	panic(syscall.Exec(program, append([]string{program}, os.Args[1:]...), os.Environ()))
}

// The kernel enforces these three settings without systemd, in the way that systemd asks it to.
func TestNodesRunUnderTheRestrictionsOfTheShippedUnit(t *testing.T) {
	t.Parallel()
	if _, err := unix.PrctlRetInt(unix.PR_GET_MDWE, 0, 0, 0, 0); err != nil {
		t.Skip("the kernel cannot deny writable code")
	}
	unit, err := os.ReadFile(filepath.Join("..", "..", "..", "deploy", "airpact@.service"))
	require.NoError(t, err)
	require.Subset(t, strings.Split(string(unit), "\n"), []string{"MemoryDenyWriteExecute=yes", "NoNewPrivileges=yes", "UMask=0077"})

	p := newPool(t, pool.Options{Nodes: 1})
	for _, n := range p.Nodes {
		n.Env = []string{confinedProgram + "=" + p.Binary}
	}
	p.Binary, err = os.Executable()
	require.NoError(t, err)
	require.NoError(t, p.Start(patient(t)))
	providers := p.Describe().Providers
	requireBlocks(t, file(t, operator(t, providers[0]), 1), operator(t, providers[1]))
}
