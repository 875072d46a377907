package registry

// InterUSS's tools let whoever runs a DSS tell the pool that it is looked after. Nothing here acts on such a heartbeat.

import (
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// lastInstant is the end of the year 9999, after which RFC 3339 has no times.
const lastInstant = 253_402_300_799_999_999

// heartbeat is the last that was recorded for a node.
type heartbeat struct{ *wire.Heartbeat }

// HeartbeatID is the id under which a node's heartbeat is kept, and that its command carries.
func HeartbeatID(node string) index.ID { return derive("heartbeat", []byte(node)) }

func (h *heartbeat) record() *wire.Record {
	id := HeartbeatID(h.Node)
	return &wire.Record{Id: id[:], Kind: &wire.Record_Heartbeat{Heartbeat: h.Heartbeat}}
}

func (c *command) putHeartbeat(put *wire.Heartbeat) step {
	c.bill.Rare.Spend(RemoteWork)
	switch {
	case !isText(put.GetSource(), MaxNameBytes), c.id != HeartbeatID(put.Node):
		return answer(refuse(Invalid, "source: must be text of 1 to %d bytes", MaxNameBytes))
	case min(put.At, put.NextBefore) < 0, max(put.At, put.NextBefore) > lastInstant:
		return answer(refuse(Invalid, "a heartbeat's times must be in the years 1970 to 9999"))
	}
	h := &heartbeat{&wire.Heartbeat{Node: put.Node, Source: put.Source, At: put.At, NextBefore: put.NextBefore, Provider: c.party, Reporter: c.Manager}}
	return func(s *state) *Result {
		if !c.machine.stands(h) {
			return refuse(Forbidden, "a provider records heartbeats only for its own nodes")
		}
		earlier := s.heartbeats.Items()
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, r := range earlier { // So there are never more than one charter has had nodes.
			if !c.machine.stands(r.value) {
				s.heartbeats.put(s, r.id, nil)
			}
		}
		s.heartbeats.put(s, c.id, h)
		return &Result{Outcome: Done}
	}
}

// stands reports whether a heartbeat's node is its provider's in the charter.
func (m *Machine) stands(h *heartbeat) bool {
	node, provider := m.index.Charter().Node(h.Node)
	return node != nil && provider.ID == h.Provider
}

// Heartbeat returns the last that was recorded for a node, or nil.
func (m *Machine) Heartbeat(node string) *wire.Heartbeat {
	s := m.state.Load()
	s.mu.RLock()
	defer s.mu.RUnlock()
	if h := s.heartbeats.get(HeartbeatID(node)); h != nil && m.stands(h) {
		return h.Heartbeat
	}
	return nil
}
