package stalls

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/cadence"
)

const ms = time.Millisecond

type process struct {
	Meter
	now time.Duration
	Reading
}

func (p *process) run(d time.Duration) {
	for end := p.now + d; p.now < end; {
		p.stop(0)
	}
}

func (p *process) stop(d time.Duration) {
	p.now = p.now.Truncate(cadence.Step) + cadence.Step + d
	p.Reading = p.Ran(p.now)
}

func started() *process {
	p := &process{now: time.Hour}
	p.run(time.Second)
	return p
}

func TestOnePauseIsNotStallingHoweverLong(t *testing.T) {
	for _, pause := range []time.Duration{100 * ms, time.Second, time.Hour} {
		p := started()
		for range 5 {
			p.stop(pause)
			require.False(t, p.Stalling)
			require.GreaterOrEqual(t, p.Lost, min(pause, time.Second))
			p.run(30 * time.Second)
		}
	}
}

func TestTimersThatAreALittleLateAreNoStalls(t *testing.T) {
	p := started()
	for range 1000 {
		p.stop(8 * ms)
	}
	require.Zero(t, p.Reading)
}

func TestManyShortStallsCount(t *testing.T) {
	p := started()
	for range 40 {
		p.stop(15 * ms)
		p.stop(0)
	}
	require.True(t, p.WorseThan(started().Reading))
}

func TestRepeatedStallsCountUntilTheProcessHasLongBeenCalm(t *testing.T) {
	p := started()
	for range 3 {
		p.run(200 * ms)
		p.stop(150 * ms)
	}
	require.True(t, p.WorseThan(started().Reading))
	p.run(9 * time.Second)
	require.True(t, p.Stalling)
	p.run(2 * time.Second)
	require.False(t, p.WorseThan(started().Reading))
}

func TestProcessesThatAreStoppedTogetherAreNoWorseThanEachOther(t *testing.T) {
	random, p := rand.New(rand.NewPCG(1, 1)), started()
	for range 10000 {
		p.run(time.Duration(random.ExpFloat64() * float64(3*time.Second)))
		stale := p.Reading
		p.stop(time.Duration(random.ExpFloat64() * float64(500*ms)))
		require.False(t, p.WorseThan(stale))
	}
}

func TestAWatcherFindsNoStallInAProcessThatRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		w := watch(ctx, func() theft { return theft{} })
		time.Sleep(time.Minute)
		require.Zero(t, w.Reading())

		stop() // From here on, only readings show it that the process runs.
		time.Sleep(cadence.Step)
		for range 2 {
			time.Sleep(400 * ms)
			w.Reading()
		}
		require.True(t, w.Reading().Stalling)
	})
}

func TestAMachineThatLosesMuchTimeEvenlyKeepsStalling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		booted := time.Now().Add(-time.Hour)
		losing := func(share float64) *Watcher {
			return watch(ctx, func() theft {
				all := 8 * time.Since(booted).Seconds()
				return theft{stolen: share * all, all: all}
			})
		}
		sound, robbed, alike := losing(0.1), losing(0.4), losing(0.3)
		time.Sleep(4 * time.Second)
		require.True(t, robbed.Reading().WorseThan(sound.Reading()))
		time.Sleep(time.Minute)
		require.Zero(t, sound.Reading())
		require.False(t, robbed.Reading().WorseThan(alike.Reading()))
		stop()
		time.Sleep(cadence.Step)
	})
}
