package sender

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestHandshakesWithANodeTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers = 3 * greetingsAtOnce
		g, failures := NewGreeter(nil, "node"), make(chan error)
		accepted := make(chan net.Conn, callers)
		var dials atomic.Int32
		for range callers {
			go func() {
				_, err := g.Greet(t.Context(), func(context.Context) (net.Conn, error) {
					near, far := net.Pipe()
					dials.Add(1)
					accepted <- far
					return near, nil
				})
				failures <- err
			}()
		}
		for ended := range callers {
			synctest.Wait()
			require.EqualValues(t, min(ended+greetingsAtOnce, callers), dials.Load())
			require.NoError(t, (<-accepted).Close())
			require.True(t, new(Dialling).NoteRefusal(<-failures), "nothing was sent")
		}
	})
}
