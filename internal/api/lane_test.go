package api

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// plant stands, in simulated time, for all that is behind a lane: a network, and
// then a server that finishes requests in order.
type plant struct {
	lane    *lane
	network time.Duration
	// capacity is a second's on average: half of it in one second, and half again more in the next.
	capacity int

	mu     sync.Mutex
	freeAt time.Time
	calls  sync.WaitGroup
}

// tally is what became of some requests. work is what an urgent one would have waited behind them.
type tally struct {
	refused                            int
	longest, longestWork, slowRefusals time.Duration
}

func newPlant(t *testing.T, class Class, capacity int, network time.Duration) *plant {
	p := &plant{lane: newLanes()[class], capacity: capacity, network: network}
	t.Cleanup(p.calls.Wait)
	return p
}

func (p *plant) serve(result *tally) {
	began := time.Now()
	entered, started := p.lane.enter(1)
	if entered {
		defer p.lane.leave(1)
	}
	started = started || entered && !p.lane.sheds(began) && p.lane.await(began)
	now := time.Now()
	p.mu.Lock()
	if !started {
		result.refused, result.slowRefusals = result.refused+1, max(result.slowRefusals, now.Sub(began))
		p.mu.Unlock()
		return
	}
	if p.freeAt.Before(now) {
		p.freeAt = now
	}
	p.freeAt = p.freeAt.Add(2 * time.Second / time.Duration(p.capacity*(1+p.freeAt.Second()%2*2)))
	work := p.freeAt.Sub(now) + p.network
	result.longest, result.longestWork = max(result.longest, now.Sub(began)+work), max(result.longestWork, work)
	p.mu.Unlock()
	time.Sleep(work)
	p.lane.finish(time.Now(), float64(p.lane.slack+3*30*time.Millisecond)/float64(work))
}

// offer sends requests for a while, open loop. Read its result after p.calls.Wait.
func (p *plant) offer(duration time.Duration, rate int) *tally {
	const step = 10 * time.Millisecond
	result := new(tally)
	for range duration / step {
		for range rate / 100 {
			p.calls.Go(func() { p.serve(result) })
		}
		time.Sleep(step)
	}
	return result
}

func (p *plant) stall(d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.freeAt = time.Now().Add(d)
}

func TestALaneShedsThreeTimesItsCapacityAndRecoversAtOnce(t *testing.T) {
	for _, c := range []struct {
		class    Class
		capacity int
	}{{Write, 200}, {Write, 2000}, {Write, 10000}, {Read, 200}, {Read, 2000}, {Read, 20000}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				capacity := c.capacity
				p := newPlant(t, c.class, capacity, 5*time.Millisecond)
				onset, steady := p.offer(5*time.Second, 3*capacity), p.offer(6*time.Second, 3*capacity)
				p.offer(500*time.Millisecond, capacity/2)
				after := p.offer(2*time.Second, capacity/2)
				p.calls.Wait()
				require.Less(t, onset.longest, requestWait)
				require.Less(t, onset.longestWork, 1500*time.Millisecond, "even at first")
				require.InEpsilon(t, 6*2*capacity, steady.refused, 0.1, "it serves its capacity")
				require.Less(t, steady.longest, 1500*time.Millisecond)
				require.Zero(t, steady.slowRefusals)
				require.Zero(t, after.refused)
			})
		})
	}
}

func TestALaneRidesOutAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPlant(t, Write, 6000, 45*time.Millisecond)
		before := p.offer(time.Second, 1500)
		p.stall(1500 * time.Millisecond)
		after := p.offer(4500*time.Millisecond, 1500)
		p.calls.Wait()
		require.Zero(t, before.refused+after.refused)
	})
}

func TestAnIdleLaneTakesABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPlant(t, Write, 600, 45*time.Millisecond)
		burst, next := p.offer(10*time.Millisecond, 600*100), p.offer(3*time.Second, 100)
		p.calls.Wait()
		require.Zero(t, burst.refused+next.refused)
	})
}

func TestALaneMakesNobodyWaitForADistantPoolThatKeepsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPlant(t, Read, 60_000, 70*time.Millisecond)
		first, steady := p.offer(time.Second, 14_000), p.offer(time.Second, 14_000)
		p.calls.Wait()
		require.Zero(t, first.refused+steady.refused)
		require.Equal(t, steady.longestWork, steady.longest)
	})
}
