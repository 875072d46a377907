package sim

// This file flies a few seconds of flights that go wrong, while a rival keeps asking
// for the very places that each drone has reported. The checker judges what the rival gets.

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/sim/meter"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
	"github.com/airpact/airpact/internal/rules/geo"
)

// mishap is what goes wrong with a flight, once it has reported from the air. Zero is nothing.
type mishap uint8

const (
	// fliesLate goes on reporting after the plan has ended.
	fliesLate mishap = 1 + iota
	// fallsSilent reports no more, and lands late.
	fallsSilent
	// asksForTime changes the plan, to stay a little longer in each volume.
	asksForTime
	// asksToJump changes the plan to one that begins in five minutes.
	asksToJump
	// cancelsAloft cancels the flight, and lands only later.
	cancelsAloft
	// diverts changes the plan to one that lies above the drone, and then falls silent.
	diverts
	// fliesCancelled comes before the first report. It cancels the flight, so only reports that get 410 protect the drone.
	fliesCancelled
	mishaps
)

func (m mishap) cancels() bool { return m == cancelsAloft || m == fliesCancelled }

// silences reports whether the drone sends nothing after its mishap.
func (m mishap) silences() bool { return m == fallsSilent || m == cancelsAloft || m == diverts }

const (
	mishapsPerS = 20
	// Each flight is flown from a little before its drone's volume ends until a little after.
	mishapLead, mishapTail = 4 * time.Second, 3 * time.Second
	// A run that is long enough also has drones that fall silent in mid-route, for this long.
	longSilence = 76 * time.Second
)

func setUpMishaps(_ context.Context, l *Load) error {
	l.addMishaps()
	return nil
}

func (l *Load) addMishaps() {
	due := meter.Arrivals(traffic.Rand(l.config.Seed, "mishaps", 0), max(6, mishapsPerS*l.config.Scale), l.config.Duration)
	l.tasks = append(l.tasks, func(ctx context.Context, start time.Time) {
		meter.Fire(ctx, start.Add(-l.config.WarmUp), due, func(i int) {
			rng := traffic.Rand(l.config.Seed, "mishaps", 1+i)
			home := rng.IntN(len(l.operators))
			route, o := l.metro.Trip(rng, home, rng.IntN(4) == 0), l.operators[home]
			t := trip{
				Trip: route, id: l.name(new(flight), home, "m", i).id, home: o, pilot: o.writes, reportEvery: 500 * time.Millisecond,
				mishap: 1 + mishap(i%int(mishaps-1)), habit: habit(rng.IntN(int(habits))), rng: rng,
			}
			t.rival = &rival{operator: l.operators[(home+1)%len(l.operators)]}
			t.situate()
			if t.mishap == fallsSilent && rng.IntN(2) == 0 && due[i]+longSilence < l.config.Duration {
				t.departure, t.reportEvery, t.landAfter = time.Now().Add(-route.Length()/4), 2*time.Second, route.Length()/4+longSilence
			}
			l.fly(ctx, t)
		})
	})
}

// situate draws where in its plan a trip's drone is now, and how it goes on.
func (t *trip) situate() {
	cruise := t.Volumes(time.UnixMicro(0))[2] // Every trip has one.
	middle, end := time.Duration(cruise.Start+cruise.End)*time.Microsecond/2, time.Duration(cruise.End)*time.Microsecond
	flown := t.Length() - mishapLead // Half of all are about to outstay their plans.
	switch t.rng.IntN(8) {
	case 0: // It hovers, and its plan moves on.
		flown, t.hoverAfter = end-mishapLead, middle
	case 1: // It has taken off early.
		flown, t.activateLead = -oneOf(t.rng, 2*time.Second, 30*time.Second, 10*time.Minute), time.Hour
	case 2: // It has just begun to drift, or has long been.
		flown, t.strayAfter = middle, middle-oneOf(t.rng, 0, 8*time.Second, time.Minute/2)
	case 3: // It keeps to its plan.
		flown = middle
	}
	t.departure, t.landAfter = time.Now().Add(-flown), flown+mishapLead+mishapTail
}

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

// changeOfPlan returns the plan that a trip's mishap asks for, less the volumes that have passed, or false if there is none.
func (t trip) changeOfPlan() (client.FlightRequest, bool) {
	var starts, ends time.Duration
	var upM float64
	switch t.mishap {
	case asksForTime:
		ends = 2 * time.Second
	case asksToJump:
		starts, ends = 5*time.Minute, 5*time.Minute
	case diverts:
		upM = 160
	default:
		return client.FlightRequest{}, false
	}
	var rest []geo.Volume
	for _, v := range t.Volumes(t.departure) {
		if v.End > time.Now().UnixMicro() {
			v.Start, v.End, v.FloorM, v.CeilingM = v.Start+starts.Microseconds(), v.End+ends.Microseconds(), v.FloorM+upM, v.CeilingM+upM
			rest = append(rest, v)
		}
	}
	request := t.home.request(t.id, rest)
	request.Priority = t.priority
	return request, true
}
