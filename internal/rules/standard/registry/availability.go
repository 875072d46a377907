package registry

import (
	"cmp"
	"slices"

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

// downBy returns the providers whose arbiters' last word is Down.
func (st *Status) downBy() []string {
	providers := slices.Clone(st.AlsoDown)
	if st.Availability == wire.Availability_Down {
		providers = append(providers, st.Provider)
	}
	return providers
}

// grounds reports whether a status has a mark that binds a provider's manager of that name.
//
// Any provider can issue itself an arbiter's token, and may have a USS with the same name as a rival's. So a mark binds only
// if it came through the manager's own provider, or through one that acts for an authority. Only its maker can lift it.
func (m *Machine) grounds(st *Status, provider string) bool {
	return slices.ContainsFunc(st.downBy(), func(by string) bool { return by == provider || m.hasAuthority(by) })
}

// availability is that of a provider's manager. It needs s.mu, outside the ordered step.
func (m *Machine) availability(s *state, provider, uss string) wire.Availability {
	if s.statuses.Len() == 0 {
		return wire.Availability_Unknown
	}
	switch st := s.status(uss); {
	case m.PoolVersion() < 5:
		return st.Availability
	case m.grounds(st, provider):
		return wire.Availability_Down
	case st.Availability == wire.Availability_Down:
		return wire.Availability_Unknown
	default:
		return st.Availability
	}
}

// ShownTo returns the availability that a manager reads under a name. A manager that reads its own name learns what binds it.
// Any other may mean any provider's USS, so it gets the last word, unless a mark binds its own provider's.
func (m *Machine) ShownTo(provider, manager string, st *Status) wire.Availability {
	switch {
	case m.grounds(st, provider):
		return wire.Availability_Down
	case st.Availability == wire.Availability_Down && manager == st.Uss && m.PoolVersion() >= 5:
		return wire.Availability_Unknown
	}
	return st.Availability
}

// checkUp refuses a manager that is marked Down.
func (c *command) checkUp(s *state) *Result {
	if c.before4 || s.statuses.Len() == 0 || !c.machine.grounds(s.status(c.Manager), c.party) {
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
		if c.version() >= 5 {
			st.AlsoDown = slices.DeleteFunc(old.downBy(), func(by string) bool { return by == c.party })
		}
		s.reported[old.Provider]--
		s.reported[c.party]++
		s.mu.Lock()
		defer s.mu.Unlock()
		s.statuses.put(s, c.id, st)
		return &Result{Outcome: Done, Status: st}
	}
}
