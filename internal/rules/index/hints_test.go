package index

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestACopyThatTakesHintsReachesTheSameVerdictsAndState(t *testing.T) {
	hinted := map[Hint]int{}
	rapid.Check(t, func(t *rapid.T) {
		seat, mirror := newPool(t), newPool(t)
		log, want := newTraffic(seat, rapid.Uint64().Draw(t, "seed")).record(150)
		prepared := make([]any, len(log))
		for i, ahead, lead := 0, 0, rapid.IntRange(0, 40).Draw(t, "lead"); i < len(log); i++ {
			for ; ahead < min(len(log), i+lead+1); ahead++ {
				hinted[want[ahead].Hint()]++
				prepared[ahead] = mirror.PrepareHinted(log[ahead].Party, log[ahead].Command, want[ahead].Hint())
			}
			got := mirror.Apply(log[i].Party, prepared[i]).(*Verdict)
			if got.Hint() != Blocked {
				require.Equal(t, told(want[i]), told(got), "command %d", i)
			}
			require.Equal(t, []any{want[i].Hint(), want[i].Outcome, want[i].blocked()}, []any{got.Hint(), got.Outcome, got.blocked()}, "command %d", i)
		}
		require.Equal(t, seat.Hash(), mirror.Hash())
	})
	require.Greater(t, min(hinted[Alone], hinted[Blocked]), 100)
}

func TestAWrongHintChangesTheHash(t *testing.T) {
	for _, given := range [][]Hint{{Alone, Blocked}, {Alone, Alone}, {Blocked}} {
		seat, mirror := newPool(t), newPool(t)
		for n, hint := range given {
			command := Encode(seat.fresh(flight(n, pad(0, hour))))
			v := seat.Apply("a", seat.Prepare("a", command)).(*Verdict)
			require.Equal(t, []Hint{Alone, Blocked}[n], v.Hint())
			mirror.Apply("a", mirror.PrepareHinted("a", command, hint))
			require.Equal(t, hint == v.Hint(), seat.Hash() == mirror.Hash())
		}
	}
}
