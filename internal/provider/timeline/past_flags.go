package timeline

// This file notes the flags that a node passes as it catches up.
//
// The tracker looks only at the sky as it now is. A restriction that came and went while all the provider's nodes
// were away would so be in no timeline. A node that applies a new entry late therefore looks for the flights under
// it at once, in the ordered step. That look is brief, and a node that keeps up never takes it.

import (
	"slices"
	"time"

	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// A look may cost pastLook, or pastHazardLook for a hazard, since a swarm has thousands.
const pastLook, pastHazardLook = 2 * time.Millisecond, 200 * time.Microsecond

// pastFlags holds the flags that were noted so, while their causes stand. Only the ordered step uses it.
type pastFlags struct {
	// byCause has their flights.
	byCause map[index.ID][]index.ID
	// hazards counts those of them that are hazards, by flight.
	hazards map[index.ID]int
}

func newPastFlags() pastFlags { return pastFlags{map[index.ID][]index.ID{}, map[index.ID]int{}} }

// notePastFlags notes the flags that a new entry gives the provider's flights.
func (s *Steps) notePastFlags(cause *index.Entry) {
	r := s.index.Glance(pastLook)
	if cause.Kind == index.Hazard {
		r = s.index.Glance(pastHazardLook)
	}
	under, _ := r.Overlapping(cause) // A look that runs out finds nothing.
	for _, flight := range under {
		if !records.IsFlightOf(s.provider, flight) {
			continue
		}
		standing, _ := r.Standing(flight)
		if !slices.ContainsFunc(standing.Flags, func(flag *index.Entry) bool { return flag.ID == cause.ID }) {
			continue
		}
		if cause.Kind == index.Hazard {
			if s.past.hazards[flight.ID] == maxHazardSteps {
				continue
			}
			s.past.hazards[flight.ID]++
		}
		s.past.byCause[cause.ID] = append(s.past.byCause[cause.ID], flight.ID)
		s.add(&heldStep{entry: flight, flag: cause})
	}
}

// liftPastFlags notes that a cause has left the sky at a cursor, so that a timeline shows its return.
func (s *Steps) liftPastFlags(cause *index.Entry, cursor uint64) {
	for _, id := range s.past.byCause[cause.ID] {
		if cause.Kind == index.Hazard {
			if s.past.hazards[id]--; s.past.hazards[id] == 0 {
				delete(s.past.hazards, id)
			}
		}
		if flight := s.index.Get(id); flight != nil && !flight.State.Closed() {
			s.add(&heldStep{entry: flight, flag: cause, lifted: cursor})
		}
	}
	delete(s.past.byCause, cause.ID)
}
