package mesh

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestALinkBetweenRivalsTakesUpBBRAgainAndAgain(t *testing.T) {
	t.Parallel()
	if allowed, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_allowed_congestion_control"); !strings.Contains(string(allowed), "bbr") {
		t.Skip("this kernel does not offer BBR")
	}
	a, b := pair(t, "a-1", "b-1")
	sendUntilHeard(t, a, b, "hello")
	to := (*a.links.Load())["b-1"]
	to.mu.Lock()
	socket := to.out.socket
	to.mu.Unlock()
	raw, err := socket.SyscallConn()
	require.NoError(t, err)
	usesBBR := func() bool {
		var name string
		_ = raw.Control(func(fd uintptr) { name, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
		return name == "bbr"
	}
	require.True(t, usesBBR())
	require.NoError(t, useCongestionControl(socket, "reno"))
	require.Eventually(t, usesBBR, patience, renewEvery/40)
}
