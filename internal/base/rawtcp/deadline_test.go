package rawtcp

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADeadlineThatWasPutOffEndsNothing(t *testing.T) {
	for _, later := range []time.Time{{}, time.Now().Add(time.Hour)} {
		served, caller := pair(t)
		require.NoError(t, served.SetDeadline(time.Now()))
		require.NoError(t, served.SetDeadline(later))
		_, err := served.Write([]byte{1})
		require.NoError(t, err)
		_, err = caller.Write([]byte{1})
		require.NoError(t, err)
		_, err = served.Read(make([]byte, 1))
		require.NoError(t, err)

		require.NoError(t, served.SetDeadline(time.Now()))
		require.NoError(t, served.SetDeadline(later))
		raw, err := served.SyscallConn()
		require.NoError(t, err)
		require.NoError(t, raw.Read(func(uintptr) bool { return true }))
	}
}

func TestADeadlineHoldsWhicheverWayItWasMoved(t *testing.T) {
	for _, first := range []time.Duration{0, time.Millisecond, time.Hour} {
		served, _ := pair(t)
		require.NoError(t, served.SetDeadline(time.Now().Add(first)))
		due := time.Now().Add(20 * time.Millisecond)
		require.NoError(t, served.SetDeadline(due))
		_, err := served.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.False(t, time.Now().Before(due))
		for err = nil; err == nil; {
			_, err = served.Write(make([]byte, 1<<20))
		}
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	}
}
