package registry

import (
	"cmp"

	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// Status is what an arbiter has said of a USS.
type Status struct{ *wire.Status }

// StatusID is the id under which a USS's status is kept, and that commands on it carry.
func StatusID(uss string) index.ID { return derive("status", []byte(uss)) }

func (st *Status) record() *wire.Record {
	id := StatusID(st.Uss)
	return &wire.Record{Id: id[:], Kind: &wire.Record_Status{Status: st.Status}}
}

// status needs s.mu, outside the ordered step. It is never nil.
func (s *state) status(uss string) *Status {
	return cmp.Or(s.statuses.get(StatusID(uss)), &Status{&wire.Status{Uss: uss}})
}

func (s *state) availability(uss string) wire.Availability {
	if s.statuses.Len() == 0 {
		return wire.Availability_Unknown
	}
	return s.status(uss).Availability
}

// checkUp refuses a manager that is marked Down.
//
// Any provider can issue itself an arbiter's token, and could then ground a rival's USS. So a mark binds
// only if it came through the manager's own provider, or through one that acts for an authority.
func (c *command) checkUp(s *state) *Result {
	if c.before4 || s.availability(c.Manager) != wire.Availability_Down {
		return nil
	}
	if by := s.status(c.Manager).Provider; by != c.party && !c.machine.hasAuthority(by) {
		return nil
	}
	return refuse(Down, "this USS is marked Down, so it may only report intents off nominal until an arbiter marks it otherwise")
}

func (c *command) setAvailability(set *wire.SetAvailability) step {
	if !isText(set.GetUss(), MaxNameBytes) || c.id != StatusID(set.Uss) || set.Availability < 0 || set.Availability > wire.Availability_Down {
		return answer(refuse(Invalid, "it needs the name of a USS, of 1 to %d bytes, and an availability", MaxNameBytes))
	}
	return func(s *state) *Result {
		old := s.status(set.Uss)
		if c.Version != old.Version {
			return refuse(Conflict, "old_version: is not the present one: read it again")
		} else if old.Provider != c.party && s.reported[c.party] >= maxStatuses {
			return refuse(Forbidden, "%s may set the availability of %d USSs", c.party, maxStatuses)
		}
		st := &Status{&wire.Status{Uss: set.Uss, Availability: set.Availability, Version: c.newVersion(), Provider: c.party}}
		s.reported[old.Provider]--
		s.reported[c.party]++
		s.mu.Lock()
		defer s.mu.Unlock()
		s.statuses.put(s, c.id, st)
		return &Result{Outcome: Done, Status: st}
	}
}
