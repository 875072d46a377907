//go:build race

package rawtcp

import (
	"net"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// A race fails the test that has it, so each is run in a process of its own.
func TestTheDetectorSeesRacesOnBuffers(t *testing.T) {
	const variable = "AIRPACT_RACE_ON"
	calls := map[string]func(*Conn, []byte){
		"read":  func(c *Conn, p []byte) { _, _ = c.Read(p) },
		"write": func(c *Conn, p []byte) { _, _ = c.Write(p) },
		"offer": func(c *Conn, p []byte) { c.Offer(p) },
	}
	if call := calls[os.Getenv(variable)]; call != nil {
		raceWith(t, call)
		return
	}
	for name := range calls {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), variable+"="+name, "GORACE=")
		out, _ := child.CombinedOutput()
		require.Contains(t, string(out), "DATA RACE", name)
	}
}

func raceWith(t *testing.T, call func(*Conn, []byte)) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	near, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	far, err := listener.Accept()
	require.NoError(t, err)
	_, err = far.Write([]byte("a message"))
	require.NoError(t, err)
	conn, buffer, done := New(near).(*Conn), make([]byte, 8), make(chan struct{})
	go func() {
		buffer[0]++
		close(done)
	}()
	call(conn, buffer)
	<-done
}
