package main

import (
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// No link has port 0, so one that passes the guard is refused next, and nothing ever listens.
func TestMavlinkListensBeyondLoopbackOnlyWithAKeyOrUnsigned(t *testing.T) {
	const guarded, passed = "could speak for a drone", "--link: "
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("key", []byte("a passphrase for the fleet"), 0o600))
	for flags, want := range map[string]string{
		"udpin:0.0.0.0:0":                           guarded,
		"tcpin:0.0.0.0:0":                           guarded,
		"udpin:0.0.0.0:0 --unsigned=false":          guarded,
		"udpin:0.0.0.0:0 --signing-key-file=":       guarded,
		"udpin:0.0.0.0:0 --signing-key-file absent": "--signing-key-file: ",
		"udpin:0.0.0.0:0 --signing-key-file key":    passed,
		"udpin:0.0.0.0:0 --unsigned":                passed,
		"udpin:127.0.0.1:0":                         passed,
		"udpin::0":                                  passed,
	} {
		err := runAt(t, http.NotFound, "", io.Discard, strings.Fields("mavlink 1=f --link "+flags)...)
		require.ErrorContains(t, err, want, flags)
	}
}
