package history_test

import (
	"bufio"
	"encoding/binary"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// hasPage asks a peer for the head of its first page that starts at or after a time.
func (w *world) hasPage(conn net.Conn, from int64) bool {
	_, err := conn.Write(append(binary.BigEndian.AppendUint64(nil, uint64(from)), 0))
	require.NoError(w, err)
	line, err := bufio.NewReader(conn).ReadString('\n')
	require.NoError(w, err)
	return line != "\n"
}

func TestAPageThatIsSettledDuringAnExchangeIsStillSent(t *testing.T) {
	inWorld(t, func(w *world) {
		from := w.now() - 5e6
		for range 1400 {
			conn, err := w.keeper(names[1]).Dial(t.Context(), names[0])
			require.NoError(t, err)
			if w.hasPage(conn, from) { // It has just been signed, and the peers have yet to be asked.
				w.wait(5 * time.Second)
				require.True(t, w.hasPage(conn, from))
				require.NoError(t, conn.Close())
				return
			}
			require.NoError(t, conn.Close())
			w.wait(50 * time.Millisecond)
		}
		t.Fatal("no page was cut")
	})
}
