package index

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A dry run remembers no pad, so it says what each delay must be. The twin prepares each
// command one turn early, and is now and then replaced by a snapshot.
func TestWhatIsRememberedOfABookedPadChangesNoDelay(t *testing.T) {
	t.Parallel()
	skipped := 0
	for seed := range uint64(20) {
		rng, p, twin := rand.New(rand.NewPCG(seed, 1)), newPool(t), newPool(t)
		var booked []*Entry
		var early any
		follow := func() {
			if early != nil {
				twin.Apply("a", early)
			}
		}
		send := func(c Command) *Verdict {
			command, before := Encode(p.fresh(c)), p.Hash()
			next := twin.Prepare("a", command)
			follow()
			require.Equal(t, before, twin.Hash(), "seed %d", seed)
			if early = next; rng.IntN(30) == 0 {
				var snapshot bytes.Buffer
				write, _ := p.Snapshot()
				require.NoError(t, write(&snapshot))
				require.NoError(t, twin.Restore(&snapshot, before))
			}
			return p.Apply("a", p.Prepare("a", command)).(*Verdict)
		}
		for i := range 300 {
			start, at := int64(rng.IntN(3))*7*second, rng.IntN(len(booked)+1)
			column := disc(1000, 1000, float64(30+rng.IntN(2)), start, start+int64(5+rng.IntN(2))*second)
			c := flight(i, column, rectangle(1040, float64(900+20*rng.IntN(9)), 500, 20, start+5*second, start+12*second)).window(12 * minute)
			switch draw := rng.IntN(40); {
			case draw < 2 && at < len(booked):
				send(&Close{ID: booked[at].ID, State: Cancelled})
				continue
			case draw < 5 && at < len(booked):
				c.ID, c.IfMatch = booked[at].ID, anyToken
			case draw == 5 && seed%2 == 0:
				closed := restriction(i, pad(int64(at)*5*second, int64(at)*5*second+minute))
				closed.Notice = &Notice{Admits: []ID{idOf(i + 3), idOf(i + 30), idOf(i + 60)}[rng.IntN(4):]}
				slices.SortFunc(closed.Notice.Admits, ID.Compare)
				require.Equal(t, Created, send(closed).Outcome)
				continue
			case draw < 9:
				c.Priority = 1
			}
			c.Key = p.Key(c)
			if p.state.Load().knownBlocked(&survey{request: request{self: c.ID, asked: c.Plan, window: c.Window}}) > 0 {
				skipped++
			}
			want, got := p.Check("a", c), send(c)
			if got.Outcome == Gone {
				continue
			}
			require.Equal(t, []any{want.Delay, want.WindowFull, want.Conflicts}, []any{got.Delay, got.WindowFull, got.Conflicts}, "seed %d, step %d", seed, i)
			if got.Outcome == Created {
				booked = append(booked, got.Entry)
			}
		}
		require.NoError(t, p.Verify())
	}
	require.Greater(t, skipped, 500)
}
