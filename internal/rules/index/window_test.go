package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBurstForOnePadIsServedInLogOrder(t *testing.T) {
	p := newPool(t)
	var prepared []any
	for i := range 600 {
		c := flight(i, pad(0, 6*second), rectangle(1000, 990, 500, 20, 5*second, 9*second)).window(50 * minute)
		prepared = append(prepared, p.Prepare(parties[i%5], Encode(c)))
	}
	for i, c := range prepared {
		v := p.Apply(parties[i%5], c).(*Verdict)
		// Each must leave the lane, which starts on the pad, before the next takes the pad.
		if delay := int64(i) * 9 * second; delay <= 50*minute {
			require.Equal(t, Created, v.Outcome)
			require.Equal(t, delay, v.Entry.Delay)
		} else {
			require.Equal(t, Refused, v.Outcome)
			require.True(t, v.WindowFull)
			require.Equal(t, []ID{idOf(0)}, ids(v.Conflicts...))
		}
	}
	require.NoError(t, p.Verify())
}

func TestWindowTakesASlotFreedAfterPrepare(t *testing.T) {
	p := newPool(t)
	for i := range int64(10) {
		p.file("a", flight(i, pad(i*minute, (i+1)*minute)))
	}
	prepared := p.Prepare("b", Encode(flight("f", pad(0, minute)).window(5*minute)))
	p.must(Done, "a", &Close{ID: idOf(5), State: Cancelled})
	require.Equal(t, 5*minute, p.Apply("b", prepared).(*Verdict).Entry.Delay)
}

func TestStaleTokenRefusesAndNeverPostpones(t *testing.T) {
	p := newPool(t)
	p.file("a", flight("peer", pad(0, minute)).priority(50))
	low := p.file("a", flight("low", pad(minute, 2*minute)))
	c := flight("f", pad(0, minute)).priority(50).window(hour)
	v := p.must(Refused, "b", c)
	require.Equal(t, minute, v.Delay)
	require.Equal(t, []*Entry{low}, v.Missed)
	c.Key = p.Key(c)
	require.Equal(t, minute, p.file("b", c).Delay)
}

func TestDryRunSaysWhereWhenAndHowLong(t *testing.T) {
	p := newPool(t)
	rival := p.file("a", flight("rival", disc(9000, 1000, 30, 0, hour), pad(2*minute, 5*minute)))
	c := flight("f", disc(3000, 1000, 30, 0, minute), pad(minute, 3*minute))
	before := p.Hash()
	v := p.Check("b", c)
	require.Equal(t, Refused, v.Outcome)
	meetings, err := Meetings(t.Context(), c.Plan, v.Conflicts)
	require.NoError(t, err)
	require.Equal(t, []Meeting{{rival, 1, t0 + 2*minute, t0 + 3*minute}}, meetings)
	delay, ok := p.EarliestDelay("a", c)
	require.True(t, ok)
	require.Equal(t, 4*minute, delay)
	require.Equal(t, Done, p.Check("b", c.window(delay)).Outcome)
	require.True(t, p.Check("b", c.window(delay-1)).WindowFull)
	require.Equal(t, []*Entry{rival}, p.Check("b", c.priority(1)).Outranks)
	require.Equal(t, Forbidden, p.Check("e", c.priority(1)).Outcome)
	require.Equal(t, before, p.Hash())
}
