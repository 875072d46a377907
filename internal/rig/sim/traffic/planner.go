package traffic

import (
	"math/rand/v2"
	"time"

	"github.com/paulmach/orb"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/space"
)

// booking is a flight as the planner expects the pool to hold it.
type booking struct {
	number   int
	class    Class
	home     int // the region that it starts in
	provider int
	hub      orb.Point
	plan     *geo.Plan // nil until its first plan is cleared
	handle   space.Handle
	freeAt   float64 // seconds into the run from which it may be written again
}

// job asks for one plan, and holds the answer.
type job struct {
	rng     *rand.Rand
	booking *booking
	cross   bool
	giant   bool
	held    bool      // the flight is to keep its route and wait for the weather
	collide bool      // the plan should truly conflict
	victim  *geo.Plan // with this one, unless it is from a hub

	plan    *geo.Plan
	crosses bool
	clear   bool
}

// planner plans round the flights already booked, as real operators do.
// Without it the share of conflicts would be an accident of density, and at
// ten times the peak nearly every plan would be refused.
type planner struct {
	*Metro
	sky *space.Index[*booking]
}

// plan does a job. It only reads the sky, so jobs can run side by side.
func (p *planner) plan(j *job) (err error) {
	if j.held {
		return p.hold(j)
	}
	if old := j.booking.plan; old != nil && !j.collide && j.rng.IntN(2) == 0 {
		// Half of all changes keep the route and move it by a few slots.
		volumes := Volumes(old.Shift(int64(1+j.rng.IntN(6)) * int64(1-2*j.rng.IntN(2)) * padSlot.Microseconds()))
		if err = p.try(j, volumes); err != nil || j.clear {
			return err
		}
	}
	for range 20 {
		if err = p.try(j, p.volumes(p.draw(j))); err != nil || j.clear != j.collide {
			break
		}
	}
	return err
}

// hold puts a flight off by half an hour, or by as many more slots as it takes to be clear.
func (p *planner) hold(j *job) (err error) {
	for slots := range int64(20) {
		if err = p.try(j, Volumes(j.booking.plan.Shift((30*time.Minute).Microseconds()+slots*padSlot.Microseconds()))); err != nil || j.clear {
			break
		}
	}
	return err
}

func (p *planner) draw(j *job) *sketch {
	departure := p.departure(j.rng)
	if j.booking.class == Hub {
		return fromHub(j.rng, j.booking.hub, departure) // a busy pad is taken often enough by chance
	}
	end := p.anyPlace(j.rng)
	var target geo.Volume
	if j.victim != nil {
		target = j.victim.Volume(j.victim.Len() - 1)
		end = p.flat(target.Center)
	}
	var s *sketch
	var meets int // which volume is to meet the victim
	if j.booking.class == Corridor {
		s = p.corridor(j.rng, end, j.giant, departure)
		meets = len(s.pieces) - 1
	} else {
		s = p.ordinary(j.rng, j.booking.home, j.cross, departure)
		meets = j.rng.IntN(len(s.pieces))
	}
	if j.victim != nil {
		own := s.pieces[meets]
		s.move(orb.Point{end[0] - own.inside[0], end[1] - own.inside[1]}, target.Start-own.start)
	}
	return s
}

// try makes volumes the job's plan. Unless it is meant to collide, cruising
// volumes that are blocked change layer until they are clear.
func (p *planner) try(j *job, volumes []geo.Volume) (err error) {
	layers := cityBand
	if j.booking.class == Corridor {
		layers = corridorBand
	}
	for range 8 {
		if j.plan, err = geo.NewPlan(volumes); err != nil {
			return err
		}
		j.clear = true
		for i := range volumes {
			if !p.blocked(j.plan, i, j.booking) {
				continue
			}
			j.clear = false
			if j.collide || volumes[i].Polygon == nil {
				return nil
			}
			volumes[i].FloorM, volumes[i].CeilingM = layers.anyLayer(j.rng)
		}
		if j.clear {
			break
		}
	}
	return nil
}

func (p *planner) blocked(plan *geo.Plan, i int, self *booking) (blocked bool) {
	start, end := plan.Times(i)
	p.sky.Search(plan, i, start, end, func(other *booking, volume int) bool {
		blocked = blocked || other != self && geo.Overlap(plan, i, other.plan, volume)
		return !blocked
	})
	return blocked
}

// Volumes lists a plan's volumes.
func Volumes(plan *geo.Plan) []geo.Volume {
	volumes := make([]geo.Volume, plan.Len())
	for i := range volumes {
		volumes[i] = plan.Volume(i)
	}
	return volumes
}
