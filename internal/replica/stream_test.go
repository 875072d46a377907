package replica

import (
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStreamThatKeepsMovingStillEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go func() {
			for range 100 {
				if _, err := far.Write(make([]byte, streamStepBytes)); err != nil {
					return
				}
				time.Sleep(time.Second)
			}
		}()
		began := time.Now()
		_, err := io.Copy(io.Discard, &stream{Conn: near, end: began.Add(9500 * time.Millisecond)})
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, 9500*time.Millisecond, time.Since(began))
		require.NoError(t, near.Close())
		time.Sleep(time.Second)
	})
}
