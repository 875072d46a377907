package sim

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	demoFlightsPerS = 0.6
	demoFirstFleet  = 200 // already in the air at the start, so that there is something to see
)

// Demo flies a few hundred drones through whole lives, gently enough for a
// laptop, until ctx ends. Now and then it says how it is going.
func Demo(ctx context.Context, providers []client.PoolProvider, progress io.Writer) error {
	config := NewConfig("demo", 1, rand.Uint64(), 0)
	config.Progress = progress
	l, err := newLoad(ctx, config, newTerms(config), providers, nil)
	if err != nil {
		return err
	}
	l.notes.waits = nil
	var flying sync.WaitGroup
	defer l.close()
	defer flying.Wait()
	flying.Go(func() { l.closeStadium(ctx) })
	rng := rand.New(rand.NewPCG(config.Seed, 0))
	for n, said := 0, int64(0); ; n++ {
		t, gap := l.demoTrip(rng, n), time.Duration(rng.ExpFloat64()/demoFlightsPerS*float64(time.Second))
		if n < demoFirstFleet {
			t.departure, gap = time.Now().Add(-time.Duration(0.8*rng.Float64()*float64(t.Length()))), 10*time.Millisecond
		}
		flying.Go(func() { l.fly(ctx, t) })
		if !pause(ctx, gap) {
			return nil
		}
		if failed := l.notes.failed.Load(); failed > 10*said {
			config.sayf("%d simulated requests have failed, such as: %s", failed, l.notes.anyError())
			said = failed
		}
	}
}

// closeStadium keeps one restriction in force, always in the same place. It
// gives up quietly if the first provider is not an authority.
func (l *Load) closeStadium(ctx context.Context) {
	const lasts = 30 * time.Minute
	authority := l.operators[0].writes.WithToken(l.operators[0].Credentials.Provider)
	centre := l.metro.NewSite(traffic.Rand(1, "stadium", 0)).Area().Polygon[0]
	for start := time.Now(); pause(ctx, time.Until(start)); start = start.Add(lasts) {
		sky := geo.Volume{Center: centre, RadiusM: 2000, FloorM: 180, CeilingM: 330, Start: start.UnixMicro(), End: start.Add(lasts).UnixMicro()}
		if _, err := authority.PutRestriction(ctx, uuid.NewString(), "", client.RestrictionRequest{Volumes: wireVolumes([]geo.Volume{sky})}); err != nil {
			return
		}
	}
}

// demoTrip draws mostly deliveries, with a few emergencies and a few flights that go wrong.
func (l *Load) demoTrip(rng *rand.Rand, n int) trip {
	home := rng.IntN(len(l.operators))
	t := trip{
		Trip: l.metro.Trip(rng, home, rng.IntN(4) == 0), id: l.name(new(flight), home, "parcel", n).id,
		home: l.operators[home], pilot: l.operators[home].writes, window: 2 * time.Minute,
		departure:   time.Now().Add(time.Duration(10+rng.IntN(120)) * time.Second).Truncate(time.Second),
		reportEvery: 3 * time.Second,
	}
	late := -5 * time.Second
	switch roll := rng.IntN(100); {
	case roll < 30:
		t.Trip = l.metro.HubTrip(rng)
	case roll < 34:
		t.Trip, t.pilot, t.priority, t.window = l.metro.HubTrip(rng), t.home.second, 100, 0
	case roll < 36:
		t.strayAfter = t.Length() * 2 / 3
	case roll < 37:
		t.mishap, late = fliesLate, time.Minute
	case roll < 38:
		t.mishap = fallsSilent
	case roll < 44:
		t.mishap = asksForTime
	}
	t.landAfter, t.usesPads = t.Length()+late, t.strayAfter == 0 && t.mishap != fliesLate && t.mishap != fallsSilent
	return t
}

func (n *notes) anyError() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, text := range n.firstErrors {
		return text
	}
	return ""
}
