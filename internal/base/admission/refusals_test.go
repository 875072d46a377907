package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// refusedEachSecond has some connections ask again as soon as they are refused, which takes at least 100 ms.
func refusedEachSecond(t *testing.T, connections int, caller Caller, class Class) (perSecond int) {
	synctest.Test(t, func(t *testing.T) {
		s, began := New(1), time.Now()
		var refused atomic.Int64
		var all sync.WaitGroup
		for range connections {
			all.Go(func() {
				for time.Since(began) < 8*time.Second {
					if time.Since(began) >= 4*time.Second {
						refused.Add(1)
					}
					ticket := &Ticket{Context: t.Context()}
					_ = ticket.Enter(s, caller, class) // It counts as refused either way.
					ticket.Leave()
					time.Sleep(max(100*time.Millisecond, ticket.RefusalWait()))
				}
			})
		}
		all.Wait()
		perSecond = int(refused.Load() / 4)
	})
	return perSecond
}

func TestOnlyAHeedlessCallersFloodOfRefusalsIsSlowed(t *testing.T) {
	heedless := Caller{Heedless: true}
	require.Equal(t, 400, refusedEachSecond(t, 40, heedless, Write), "a few are quick")
	require.InDelta(t, refusalsPerSecond, refusedEachSecond(t, 800, heedless, Write), 50)
	require.InDelta(t, 1500, refusedEachSecond(t, 3000, heedless, Write), 100, "none takes over 2 s")
	require.Equal(t, 2000, refusedEachSecond(t, 200, Caller{}, Write))
	require.Equal(t, 2000, refusedEachSecond(t, 200, heedless, Urgent))
}

func TestAnotherOperatorsRefusalIsNotHeldForAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		refuse := func(name string) time.Duration {
			ticket := enter(t, s, Caller{Name: name, Heedless: true}, Write)
			ticket.Leave()
			return ticket.RefusalWait()
		}
		for range 5000 {
			refuse("flood")
		}
		require.Equal(t, longestRefusal, refuse("flood"))
		require.Zero(t, refuse("other"))
	})
}

func TestAFloodsRepeatsAreBookedAtAPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, flood := New(1), Caller{Name: "flood", Heedless: true}
		book := func(caller Caller, class Class) time.Duration {
			ticket := enter(t, s, caller, class)
			defer ticket.Leave()
			return ticket.BookRepeat()
		}
		inSecond := map[int]int{}
		for range 10 * refusalsPerSecond {
			inSecond[int(book(flood, Write).Seconds())]++
		}
		for second := 1; second < 9; second++ {
			require.Equal(t, refusalsPerSecond, inSecond[second])
		}
		for range 30 * refusalsPerSecond {
			book(flood, Write)
		}
		require.Equal(t, longestAdvice, book(flood, Write))
		require.Zero(t, book(Caller{Name: "other", Heedless: true}, Write))
		require.Zero(t, book(Caller{Name: "flood"}, Write))
		require.Zero(t, book(flood, Urgent))
		require.Zero(t, book(flood, Read))
		time.Sleep(longestAdvice + time.Second)
		require.Zero(t, book(flood, Write))
	})
}
