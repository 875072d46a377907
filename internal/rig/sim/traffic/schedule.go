package traffic

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/space"
)

// Class is a kind of flight whose waits are reported apart.
type Class uint8

// The classes of flight.
const (
	Ordinary Class = iota
	Hub
	Corridor
	classes
)

const (
	// PeakCorridorShare is the share of writes that are corridors at the peak.
	PeakCorridorShare = 0.005

	hubShare      = 0.275 // of flights; the busiest hub then launches 600 an hour
	changeShare   = 0.4   // of writes; the rest are new flights and cancellations, in balance
	crossingShare = 0.2   // of plans
	conflictShare = 0.05  // of plans after the preload
	restSeconds   = 1     // an operator leaves a flight alone for this long after a write
)

// Write files or changes a flight or, if it has no plan, cancels it.
type Write struct {
	Flight   int // numbered from 0
	Class    Class
	Provider int // its place in the list of regions
	Plan     *geo.Plan
	Due      time.Duration // zero in the preload
	Held     bool          // it is part of a weather hold
}

// Mix says what to schedule.
type Mix struct {
	Seed        uint64
	LiveVolumes int
	Due         []time.Duration // when each write after the preload is sent
	Held        []time.Duration // when each flight of a weather hold is put off
	// CorridorShare is the corridors' share of those writes. Above the peak's,
	// one corridor in ten is a giant.
	CorridorShare float64
	// Foreign, if set, names the writes that another load machine sends. They are planned round, and not kept.
	Foreign func(Write) bool
}

// moment is when a write is due that is yet to be chosen.
type moment struct {
	at   time.Duration
	held bool
}

func (m Mix) moments() (moments []moment) {
	for i, at := range slices.Concat(m.Due, m.Held) {
		moments = append(moments, moment{at, i >= len(m.Due)})
	}
	slices.SortStableFunc(moments, func(a, b moment) int { return cmp.Compare(a.at, b.at) })
	return moments
}

// Schedule is every write of a run.
type Schedule struct {
	Preload []Write
	Writes  []Write // one for each of the mix's due times, less the foreign
	Flights int     // how many flight numbers are used
}

// fleet is the bookings of one class.
type fleet struct {
	idle    []*booking
	resting []*booking // in order of freeAt
	live    int
	target  int // what live was after the preload
}

type scheduler struct {
	planner
	mix     Mix
	rng     *rand.Rand
	fleets  [classes]fleet
	flights int
	volumes int

	jobs            []*job // chosen, not yet planned
	plans           int
	crossingsWanted float64 // how many more plans should have crossed by now
	conflictsWanted float64 // likewise
}

// Schedule draws the flights to preload, then a burst of re-planning that
// keeps their number steady.
func (m *Metro) Schedule(ctx context.Context, mix Mix) (*Schedule, error) {
	mix.Seed += m.salt
	s := &scheduler{planner: planner{m, space.New[*booking]()}, mix: mix, rng: Rand(mix.Seed, "schedule", 0)}
	if mix.Foreign == nil {
		mix.Foreign = func(Write) bool { return false }
	}
	var out Schedule
	for s.volumes < mix.LiveVolumes {
		for range s.batchSize() {
			s.ask(s.newBooking(s.pickClass(PeakCorridorShare)))
		}
		jobs, err := s.planBatch(ctx)
		if err != nil {
			return nil, err
		}
		for _, j := range jobs {
			s.settle(j)
			if j.clear && !mix.Foreign(j.write()) {
				out.Preload = append(out.Preload, j.write())
			}
		}
	}
	for i := range s.fleets {
		s.fleets[i].target = s.fleets[i].live
	}
	for moments := mix.moments(); len(moments) > 0; {
		n := min(len(moments), s.batchSize())
		writes, err := s.replan(ctx, moments[:n])
		if err != nil {
			return nil, err
		}
		for i := range writes {
			writes[i].Due = moments[i].at
		}
		out.Writes, moments = append(out.Writes, slices.DeleteFunc(writes, mix.Foreign)...), moments[n:]
	}
	out.Flights = s.flights
	return &out, nil
}

// batchSize is how many plans are drawn side by side, unaware of each other.
func (s *scheduler) batchSize() int { return min(1+s.volumes/3000, 512) }

// catchUp is over how many plans a shortfall in some share is made good.
func (s *scheduler) catchUp() float64 { return float64(100 + 2*s.batchSize()) }

func (s *scheduler) pickClass(corridorShare float64) Class {
	switch roll := s.rng.Float64(); {
	case roll < corridorShare:
		return Corridor
	case roll < corridorShare+hubShare:
		return Hub
	default:
		return Ordinary
	}
}

func (s *scheduler) newBooking(class Class) *booking {
	s.flights++
	home := s.rng.IntN(len(s.regions))
	return &booking{number: s.flights - 1, class: class, home: home, provider: s.Provider(s.rng, home), hub: s.busyHub(s.rng)}
}

// ask queues a job. Hub flights and corridors cross as their routes fall;
// ordinary flights make up the share.
func (s *scheduler) ask(b *booking) *job {
	s.plans++
	j := &job{rng: Rand(s.mix.Seed, "plan", s.plans), booking: b, cross: s.rng.Float64() < crossingShare+s.crossingsWanted/s.catchUp()}
	s.jobs = append(s.jobs, j)
	return j
}

// replan chooses a write for each moment.
func (s *scheduler) replan(ctx context.Context, moments []moment) ([]Write, error) {
	writes := make([]Write, len(moments))
	var planned []int
	for i, t := range moments {
		class := s.pickClass(s.mix.CorridorShare)
		b, cancel := s.fleets[class].pick(s.rng, t)
		if cancel {
			s.release(b)
			writes[i] = Write{Flight: b.number, Class: class, Provider: b.provider}
			continue
		}
		if b == nil {
			b = s.newBooking(class)
		}
		b.freeAt = t.at.Seconds() + restSeconds
		j := s.ask(b)
		if planned, j.held = append(planned, i), t.held && b.plan != nil; j.held {
			continue
		}
		j.giant = s.mix.CorridorShare > PeakCorridorShare && s.rng.IntN(10) == 0
		j.collide = s.rng.Float64() < conflictShare+s.conflictsWanted/s.catchUp()
		if others := s.fleets[Ordinary].idle; j.collide && len(others) > 0 {
			j.victim = others[s.rng.IntN(len(others))].plan
		}
	}
	jobs, err := s.planBatch(ctx)
	if err != nil {
		return nil, err
	}
	for n, j := range jobs {
		s.settle(j)
		if !j.held {
			s.conflictsWanted += conflictShare - one(!j.clear)
		}
		writes[planned[n]] = j.write()
	}
	return writes, nil
}

// pick takes a booking to change or cancel, or returns nil if a new flight is due.
func (f *fleet) pick(rng *rand.Rand, t moment) (b *booking, cancel bool) {
	for len(f.resting) > 0 && (f.resting[0].freeAt <= t.at.Seconds() || len(f.idle) == 0) {
		f.idle, f.resting = append(f.idle, f.resting[0]), f.resting[1:]
	}
	change := t.held || rng.Float64() < changeShare
	shortfall := float64(f.target-f.live) / float64(f.target+1)
	if len(f.idle) == 0 || !change && rng.Float64() < 0.5+5*shortfall {
		return nil, false
	}
	i, last := rng.IntN(len(f.idle)), len(f.idle)-1
	b = f.idle[i]
	f.idle[i], f.idle = f.idle[last], f.idle[:last]
	return b, !change
}

func (s *scheduler) planBatch(ctx context.Context) ([]*job, error) {
	jobs, workers := s.jobs, min(runtime.GOMAXPROCS(0), len(s.jobs))
	s.jobs = nil
	var all errgroup.Group
	for w := range workers {
		all.Go(func() error {
			for i := w; i < len(jobs); i += workers {
				if err := s.plan(jobs[i]); err != nil {
					return fmt.Errorf("a flight drawn over these regions is not valid: %w", err)
				}
				jobs[i].crosses = len(s.Legs(jobs[i].plan)) > 1
			}
			return ctx.Err()
		})
	}
	return jobs, all.Wait()
}

// settle gives a job the verdict that the pool is expected to give.
func (s *scheduler) settle(j *job) {
	b, f := j.booking, &s.fleets[j.booking.class]
	if j.clear {
		s.crossingsWanted += crossingShare - one(j.crosses)
		s.release(b)
		b.plan, b.handle = j.plan, s.sky.Insert(j.plan, b)
		f.live++
		s.volumes += b.plan.Len()
	}
	if b.plan != nil {
		f.resting = append(f.resting, b)
	}
}

func (s *scheduler) release(b *booking) {
	if b.plan != nil {
		s.sky.Remove(b.handle)
		s.fleets[b.class].live--
		s.volumes -= b.plan.Len()
		b.plan = nil
	}
}

func (j *job) write() Write {
	return Write{Flight: j.booking.number, Class: j.booking.class, Provider: j.booking.provider, Plan: j.plan, Held: j.held}
}

func one(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
