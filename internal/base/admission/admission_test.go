package admission

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// These tests run on a simulated clock, where a turn's work is a sleep.

func enter(t testing.TB, s *Scheduler, caller Caller, class Class) *Ticket {
	ticket := &Ticket{Context: t.Context()}
	require.NoError(t, ticket.Enter(s, caller, class))
	return ticket
}

// tally gathers the waits of requests by their outcome: "served", or a refusal's code.
type tally struct {
	mu    sync.Mutex
	waits map[string][]time.Duration
	all   sync.WaitGroup
}

// send starts a request that computes for cost.
func (a *tally) send(s *Scheduler, name string, class Class, cost time.Duration) {
	a.all.Go(func() {
		ticket, began, outcome := &Ticket{Context: context.Background()}, time.Now(), "served"
		defer ticket.Leave()
		err := ticket.Enter(s, Caller{Name: name}, class)
		if err == nil {
			err = ticket.Work()
		}
		if refusal, ok := errors.AsType[*Refusal](err); ok {
			outcome, cost = refusal.Code, 0
		}
		a.mu.Lock()
		if a.waits == nil {
			a.waits = map[string][]time.Duration{}
		}
		a.waits[outcome] = append(a.waits[outcome], time.Since(began))
		a.mu.Unlock()
		time.Sleep(cost)
	})
}

func (a *tally) longest(outcome string) time.Duration { return slices.Max(a.waits[outcome]) }

func TestWhoeverOverloadsANodeIsRefusedAndNobodyElseWaits(t *testing.T) {
	for _, cost := range []time.Duration{time.Millisecond, 20 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := New(2)
			var greedy, modest, cancellations tally
			for i := range 20_000 {
				time.Sleep(250 * time.Microsecond)
				greedy.send(s, "greedy", Read, cost)
				if i%40 == 0 {
					modest.send(s, fmt.Sprint("modest", i%7), Write, 100*time.Microsecond)
				}
				if i%400 == 0 && cost < time.Second {
					cancellations.send(s, "greedy", Urgent, 100*time.Microsecond)
				}
			}
			greedy.all.Wait()
			modest.all.Wait()
			cancellations.all.Wait()
			require.Len(t, modest.waits["served"], 500)
			require.Less(t, modest.longest("served"), time.Millisecond)
			require.Len(t, greedy.waits, 2)
			require.LessOrEqual(t, greedy.longest("over_share"), patience+sweepInterval)
			if cost < time.Second {
				require.Len(t, cancellations.waits["served"], 50)
				require.LessOrEqual(t, cancellations.longest("served"), cost)
				waits := slices.Sorted(slices.Values(greedy.waits["over_share"]))
				require.LessOrEqual(t, waits[len(waits)/2], shortPatience+sweepInterval, "most refusals are quick")
			}
			require.Equal(t, New(2).gates[shortTurns].free, s.gates[shortTurns].free)
			require.Equal(t, memoryBytes, s.free)
		})
	}
}

func TestBusyOperatorsGetEqualTimeWhateverTheirRequestsCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(2)
		costs := []time.Duration{100 * time.Microsecond, 500 * time.Microsecond, time.Millisecond, 2 * time.Millisecond}
		tallies := make([]tally, len(costs))
		for range 20_000 {
			time.Sleep(100 * time.Microsecond)
			for i, cost := range costs {
				tallies[i].send(s, fmt.Sprint(i), Read, cost)
			}
		}
		var used []time.Duration
		for i, cost := range costs {
			tallies[i].mu.Lock()
			used = append(used, cost*time.Duration(len(tallies[i].waits["served"])))
			tallies[i].mu.Unlock()
		}
		for i := range tallies {
			tallies[i].all.Wait()
		}
		require.InEpsilon(t, slices.Max(used), slices.Min(used), 0.05)
	})
}

func TestABurstAndAStallAreNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(2)
		var requests tally
		stalled := enter(t, s, Caller{Name: "one"}, Write)
		require.NoError(t, stalled.Work())
		time.AfterFunc(1500*time.Millisecond, stalled.Leave)
		for i := range 4000 {
			time.Sleep(time.Millisecond)
			requests.send(s, "one", Write, 200*time.Microsecond)
			for burst := 0; i == 3000 && burst < 600; burst++ {
				requests.send(s, "one", Write, 200*time.Microsecond)
			}
		}
		requests.all.Wait()
		require.Len(t, requests.waits["served"], 4600)
	})
}

func TestAnOperatorWhoseTurnsProveCostlyGetsFewerAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(8)
		served := func(cost time.Duration, count int) time.Duration {
			var requests tally
			began := time.Now()
			for range count {
				requests.send(s, "one", Read, cost)
			}
			requests.all.Wait()
			return time.Since(began)
		}
		require.Equal(t, 500*time.Millisecond, served(100*time.Millisecond, 15), "seven at once, and then two for those that waited")
		require.Equal(t, 400*time.Millisecond, served(100*time.Millisecond, 8), "two at once")
		served(30*time.Microsecond, 100)
		require.Equal(t, 400*time.Millisecond, served(100*time.Millisecond, 8), "a few cheap turns change nothing")
		served(100*time.Microsecond, 2000)
		require.Equal(t, time.Millisecond, served(time.Millisecond, 7), "seven again")
	})
}

func TestAStallingMachineDoesNotMakeCheapTurnsCostly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(8)
		var requests tally
		began := time.Now()
		for i := range 7000 {
			cost := 100 * time.Microsecond
			if i%700 >= 693 { // All seven processors stall for as long as they have worked.
				cost = 10 * time.Millisecond
			}
			requests.send(s, "one", Read, cost)
			synctest.Wait()
		}
		requests.all.Wait()
		require.Len(t, requests.waits["served"], 7000)
		require.Less(t, time.Since(began), 210*time.Millisecond, "seven at once throughout")
	})
}

func TestTurnsLeaveProcessorsToACollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for collecting, want := range map[bool]time.Duration{false: 500 * time.Microsecond, true: 700 * time.Microsecond} {
			s, began := New(8), time.Now()
			s.SpareDuring(func() bool { return collecting })
			var requests tally
			for range 35 {
				requests.send(s, "one", Read, 100*time.Microsecond)
			}
			requests.all.Wait()
			require.Equal(t, want, time.Since(began), "seven at once, or five")
		}
	})
}

func TestTurnsDuringACollectionProveNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := New(8), time.Now()
		s.SpareDuring(func() bool { return true })
		var requests tally
		for range 20 {
			requests.send(s, "one", Read, 10*time.Millisecond)
		}
		requests.all.Wait()
		require.Equal(t, 40*time.Millisecond, time.Since(began), "five at once throughout")
	})
}

func TestAStreamGoesBeforeItsOperatorsNewReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := New(2), time.Now()
		var requests tally
		for range 100 {
			requests.send(s, "one", Read, 100*time.Microsecond)
		}
		synctest.Wait()
		stream := enter(t, s, Caller{Name: "one"}, Read)
		require.NoError(t, stream.Stream())
		require.NoError(t, stream.Work())
		require.Equal(t, 100*time.Microsecond, time.Since(began))
		stream.Rest()
		requests.all.Wait()
	})
}

func TestAWaitEndsATurnAndNoneStartsPastTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(2)
		first, second := enter(t, s, Caller{}, Read), enter(t, s, Caller{}, Read)
		require.NoError(t, first.Work())
		waiting, cancel := context.WithTimeout(first, time.Second)
		defer cancel()
		require.Same(t, first, Of(waiting))
		require.NoError(t, second.Work())

		first.Context, cancel = context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		began := time.Now()
		require.Error(t, first.Work())
		require.Equal(t, time.Second-leastTimeLeft, time.Since(began))
		second.Leave()
		time.Sleep(leastTimeLeft)
		require.Error(t, first.Work())
	})
}

func TestOperatorsThatHoardMemoryLeaveSomeForOthersAndForEmergencies(t *testing.T) {
	s := New(2)
	for hoarder := range 4 {
		ticket := enter(t, s, Caller{Name: fmt.Sprint(hoarder)}, Write)
		var err error
		for err == nil {
			err = ticket.Reserve(64 << 10)
		}
		require.Same(t, errOwnMemory, err)
		if hoarder == 0 {
			require.InDelta(t, memoryBytes/2, ticket.bytes, 64<<10)
			emergency := enter(t, s, Caller{Name: "0"}, Urgent)
			require.NoError(t, emergency.Reserve(4<<20))
			emergency.Leave()
		}
	}
	require.NoError(t, enter(t, s, Caller{Name: "another"}, Write).Reserve(4<<20))
}

func TestOrdinaryWritesHoldAtMostHalfOfTheLogsPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, one := New(2), Caller{Name: "one"}
		var last *Ticket
		for range logPlaces { // Two processors have twice as many.
			last = enter(t, s, one, Write)
			require.NoError(t, last.Place())
		}
		require.ErrorContains(t, enter(t, s, one, Write).Place(), "writes in progress")
		require.NoError(t, enter(t, s, one, Urgent).Place())
		last.StepAside()
		require.NoError(t, enter(t, s, one, Write).Place())
		require.NoError(t, enter(t, s, Caller{Name: "two"}, Write).Place())
	})
}

func TestLimitsOfRateAndStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, caller := New(2), Caller{Name: "one", RequestsPerSecond: 10, Streams: 1}
		for range 10 * burstSeconds {
			require.NoError(t, enter(t, s, caller, Read).Classify(Read))
		}
		require.ErrorContains(t, enter(t, s, caller, Urgent).Classify(Write), "requests_per_second, which is 10")
		require.NoError(t, enter(t, s, caller, Urgent).Classify(Urgent))
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, enter(t, s, caller, Read).Classify(Read))

		stream := enter(t, s, caller, Read)
		require.NoError(t, stream.Stream())
		require.ErrorContains(t, enter(t, s, caller, Read).Stream(), "streams, which is 1")
		stream.Leave()
		require.NoError(t, enter(t, s, caller, Read).Stream())
	})
}

// BenchmarkUncontended takes a query's steps.
func BenchmarkUncontended(b *testing.B) {
	s := New(8)
	for b.Loop() {
		t := Ticket{Context: b.Context()}
		_ = t.Enter(s, Caller{Name: "one", RequestsPerSecond: 1e9}, Read)
		_ = t.Classify(Read)
		_ = t.Work()
		t.Done()
		_ = t.Work()
		t.Leave()
	}
}
