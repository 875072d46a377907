package index

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestACopyThatTakesHintsReachesTheSameVerdictsAndState(t *testing.T) {
	hinted := 0
	rapid.Check(t, func(t *rapid.T) {
		seat, mirror := newPool(t), newPool(t)
		log, want := newTraffic(seat, rapid.Uint64().Draw(t, "seed")).record(150)
		prepared := make([]any, len(log))
		for i, ahead, lead := 0, 0, rapid.IntRange(0, 40).Draw(t, "lead"); i < len(log); i++ {
			for ; ahead < min(len(log), i+lead+1); ahead++ {
				prepare := mirror.Prepare
				if want[ahead].Alone() {
					prepare, hinted = mirror.PrepareAlone, hinted+1
				}
				prepared[ahead] = prepare(log[ahead].Party, log[ahead].Command)
			}
			got := mirror.Apply(log[i].Party, prepared[i]).(*Verdict)
			require.Equal(t, told(want[i]), told(got), "command %d", i)
			require.Equal(t, want[i].Alone(), got.Alone(), "command %d", i)
		}
		require.Equal(t, seat.Hash(), mirror.Hash())
	})
	require.Greater(t, hinted, 100)
}

func TestAWrongHintChangesTheHash(t *testing.T) {
	seat, mirror := newPool(t), newPool(t)
	for n, want := range []Outcome{Created, Refused} {
		command := Encode(seat.fresh(flight(n, pad(0, hour))))
		v := seat.Apply("a", seat.Prepare("a", command)).(*Verdict)
		require.Equal(t, want, v.Outcome)
		require.Equal(t, want == Created, v.Alone())
		mirror.Apply("a", mirror.PrepareAlone("a", command))
		require.Equal(t, v.Alone(), seat.Hash() == mirror.Hash())
	}
}
