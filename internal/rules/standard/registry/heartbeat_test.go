package registry

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/standard/wire"
)

func TestAHeartbeatIsItsOwnProvidersAndGoesWithItsNode(t *testing.T) {
	p := newRemotePool(t)
	beat := func(party, node string, at int64) Outcome {
		id := HeartbeatID(node)
		return p.send(party, Encode(&wire.Command{
			Id: id[:], Manager: "cron", Nonce: id[:], Basis: p.Seq(),
			Action: &wire.Command_PutHeartbeat{PutHeartbeat: &wire.Heartbeat{Node: node, Source: "test", At: at, Provider: "e", Reporter: "forged"}},
		})).(*Result).Outcome
	}
	require.Equal(t, Forbidden, beat("a", "e1", epoch))
	require.Equal(t, Forbidden, beat("a", "a2", epoch))
	require.Equal(t, Invalid, beat("e", "e1", lastInstant+1))
	require.Equal(t, Done, beat("e", "e1", epoch))
	require.NoError(t, p.twin.Restore(bytes.NewReader(saved(t, p.Snapshot)), p.Hash()))
	require.Equal(t, "cron", p.twin.Heartbeat("e1").GetReporter())

	p.expel("e")
	require.Nil(t, p.Heartbeat("e1"))
	require.Equal(t, Done, beat("a", "a1", epoch))
	require.Equal(t, 1, p.state.Load().heartbeats.Len())
	require.Equal(t, p.Hash(), p.twin.Hash())
}
