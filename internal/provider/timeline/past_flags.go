package timeline

// This file notes the flags that a node passes as it catches up.
//
// The tracker looks only at the sky as it now is. A restriction that came and went while all the provider's nodes
// were away would so be in no timeline. A node that applies a new or moved entry late therefore looks for the flights under
// it at once, in the ordered step. That look is brief. A node that seems to keep up may yet lag by more than a flag
// lasts, so it looks too. But it takes only so many looks a second, or an import or a swarm would hold up the log.

import (
	"slices"
	"time"

	"github.com/airpact/airpact/internal/provider/news"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// A look may cost pastLook, or pastHazardLook for a hazard, since a swarm has thousands.
const pastLook, pastHazardLook = 2 * time.Millisecond, 200 * time.Microsecond

// promptLooks is how many looks a node that keeps up takes in a second, for each kind of cause.
const promptLooks = 16

// pastFlags holds the flags that were noted so, while their causes stand. Only the ordered step uses it.
type pastFlags struct {
	// byCause has their flights.
	byCause map[index.ID][]index.ID
	// hazards counts those of them that are hazards, by flight.
	hazards map[index.ID]int
	// looks counts the prompt looks at changes that are dated in the second lookedIn.
	looks    map[index.Kind]int
	lookedIn int64
}

func newPastFlags() pastFlags {
	return pastFlags{byCause: map[index.ID][]index.ID{}, hazards: map[index.ID]int{}, looks: map[index.Kind]int{}}
}

// takePromptLook reports whether a look is left for a change of some date. Hazards are left to the
// tracker: it may choose other maxHazardSteps of a swarm, and a timeline would show both choices.
func (p *pastFlags) takePromptLook(kind index.Kind, at int64) bool {
	if kind == index.Hazard {
		return false
	}
	if at/second != p.lookedIn {
		p.lookedIn = at / second
		clear(p.looks)
	}
	p.looks[kind]++
	return p.looks[kind] <= promptLooks
}

// mayChangeFlags reports whether a change brings or moves an entry that can flag a flight.
func mayChangeFlags(c index.Change) bool {
	if c.Old != nil && c.Old.Plan == c.New.Plan && c.Old.Priority == c.New.Priority {
		return false
	}
	return news.MayFlag(c.Old) || news.MayFlag(c.New)
}

// notePastFlags notes the flags that the provider's flights gain and lose as cause replaces old, which may be nil.
func (s *Steps) notePastFlags(old, cause *index.Entry) {
	r := s.index.Glance(pastLook)
	if cause.Kind == index.Hazard {
		r = s.index.Glance(pastHazardLook)
	}
	before := s.flightsUnder(r, old)
	for _, flight := range s.flightsUnder(r, cause) {
		standing, _ := r.Standing(flight)
		if !slices.ContainsFunc(standing.Flags, func(flag *index.Entry) bool { return flag.ID == cause.ID }) {
			continue
		}
		if i := slices.Index(before, flight); i >= 0 { // Its flag stands.
			before = slices.Delete(before, i, i+1)
		} else {
			s.raisePastFlag(flight, cause)
		}
	}
	for _, flight := range before {
		if _, err := r.Standing(flight); err != nil { // The look has run out, so the flag may stand.
			return
		}
		s.past.forget(cause, flight.ID)
		s.add(&heldStep{entry: flight, flag: cause, lifted: cause.Cursor})
	}
}

// flightsUnder returns the provider's flights that a version of an entry may flag. A look that runs out finds none.
func (s *Steps) flightsUnder(r *index.Reader, cause *index.Entry) []*index.Entry {
	if !news.MayFlag(cause) {
		return nil
	}
	under, _ := r.Overlapping(cause)
	return slices.DeleteFunc(under, func(e *index.Entry) bool {
		return !records.IsFlightOf(s.provider, e) || cause.Kind == index.Reservation && e.Priority > cause.Priority
	})
}

func (s *Steps) raisePastFlag(flight, cause *index.Entry) {
	s.past.forget(cause, flight.ID) // The tracker may have seen it lifted.
	if cause.Kind == index.Hazard {
		if s.past.hazards[flight.ID] == maxHazardSteps {
			return
		}
		s.past.hazards[flight.ID]++
	}
	s.past.byCause[cause.ID] = append(s.past.byCause[cause.ID], flight.ID)
	s.add(&heldStep{entry: flight, flag: cause})
}

// liftPastFlags notes that a cause has left the sky at a cursor, so that a timeline shows its return.
func (s *Steps) liftPastFlags(cause *index.Entry, cursor uint64) {
	for _, id := range slices.Clone(s.past.byCause[cause.ID]) {
		s.past.forget(cause, id)
		if flight := s.index.Get(id); flight != nil && !flight.State.Closed() {
			s.add(&heldStep{entry: flight, flag: cause, lifted: cursor})
		}
	}
}

// forget drops a flight's flag, if it is held.
func (p *pastFlags) forget(cause *index.Entry, flight index.ID) {
	flights := p.byCause[cause.ID]
	i := slices.Index(flights, flight)
	if i < 0 {
		return
	}
	if p.byCause[cause.ID] = slices.Delete(flights, i, i+1); len(flights) == 1 {
		delete(p.byCause, cause.ID)
	}
	if cause.Kind != index.Hazard {
		return
	}
	if p.hazards[flight]--; p.hazards[flight] == 0 {
		delete(p.hazards, flight)
	}
}
