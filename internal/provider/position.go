package provider

// This file keeps each drone's latest position, and shares it between the flight's home provider and its custodian.

import (
	"context"
	"encoding/binary"
	"maps"
	"net/http"
	"sync"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	second = int64(1e6)
	// A report's time may be this far behind and ahead of the pool's.
	maxReportAge, maxReportLead = 60 * second, 5 * second
)

// Position is where a drone was.
type Position struct {
	Point     geo.LngLat
	AltitudeM float64
	// Time is zero in a report to mean now.
	Time int64
}

func (at Position) check(now int64) error {
	switch {
	case !at.Point.Valid():
		return invalid("point", "must be [longitude, latitude] within ±180 and ±90")
	case !(at.AltitudeM >= geo.MinAltitudeM && at.AltitudeM <= geo.MaxAltitudeM):
		return invalid("altitude_m", "must be between %d and %d metres", geo.MinAltitudeM, geo.MaxAltitudeM)
	case at.Time < now-maxReportAge || at.Time > now+maxReportLead:
		return invalid("time", "must be within the last %d seconds", maxReportAge/second)
	}
	return nil
}

// positions holds the latest report of each flight that this provider follows.
// Reports stay out of both logs: the next one replaces any that is lost. The index
// has only the rough sightings of sightings.go.
type positions struct {
	mu     sync.Mutex
	trails map[index.ID]trail
	// unsent are the sightings that the index is about to be given.
	unsent map[index.ID]index.Sighter
}

// trail is the first report of a flight that this node has had, and the latest.
type trail struct{ first, latest Position }

// put takes in a report, which is the latest unless it has been overtaken.
func (s *positions) put(id index.ID, at Position) trail {
	s.mu.Lock()
	defer s.mu.Unlock()
	t, known := s.trails[id]
	if !known {
		t.first = at
	}
	if at.Time >= t.latest.Time {
		t.latest = at
	}
	s.trails[id] = t
	return t
}

func (s *positions) get(id index.ID) (Position, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t, ok := s.trails[id]
	if !ok {
		return Position{}, failure(http.StatusNotFound, "no_position", "this node has had no position report for the flight")
	}
	return t.latest, nil
}

func (s *positions) keep(wanted func(index.ID) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.trails, func(id index.ID, _ trail) bool { return !wanted(id) })
}

// follows reports whether a flight is in the air and this provider answers for it.
func (p *Provider) follows(id index.ID) bool {
	e := p.index.Get(id)
	return e != nil && e.State.Flying() && answersFor(p.id, e)
}

func answersFor(provider string, e *index.Entry) bool {
	return provider == e.Owner || provider == e.Custodian
}

// Position returns the latest report of the caller's flight that has reached this node.
func (p *Provider) Position(ctx context.Context, c Caller, flight string) (Position, error) {
	e, err := p.freshFlight(ctx, c, flight)
	if err != nil {
		return Position{}, err
	}
	if e.State.Closed() {
		return Position{}, gone(e)
	}
	return p.positions.get(e.ID)
}

// ReservationPosition is Position for a flight in custody. The provider itself may also ask of one that it owns.
func (p *Provider) ReservationPosition(ctx context.Context, c Caller, id index.ID) (Position, error) {
	if err := c.mustHaveCustody(); err != nil {
		return Position{}, err
	}
	e, err := p.Reservation(ctx, id)
	if err != nil {
		return Position{}, err
	}
	if e.Custodian != p.id && (e.Owner != p.id || !c.Provider) {
		return Position{}, notCustodian(e)
	}
	return p.positions.get(id)
}

const positionFormat = 1

// positionMessage is all that passes between providers about a drone in the air.
type positionMessage struct {
	Format   uint8
	ID       index.ID
	Position Position
}

// sharePosition sends a report to the nodes of the flight's owner and custodian.
func (p *Provider) sharePosition(e *index.Entry, at Position) {
	message, _ := binary.Append(nil, binary.BigEndian, positionMessage{positionFormat, e.ID, at}) // Its size is fixed.
	for _, member := range p.index.Charter().Providers {
		for _, node := range member.Nodes {
			if answersFor(member.ID, e) && !node.Key.Equal(p.key.Public()) {
				p.network.Send(node.Name, message)
			}
		}
	}
}

func (p *Provider) receivePosition(from, provider string, message []byte) {
	var m positionMessage
	if _, err := binary.Decode(message, binary.BigEndian, &m); err != nil || m.Format != positionFormat || m.Position.check(p.now()) != nil {
		return
	}
	_, sender := p.index.Charter().Node(from)
	if e := p.index.Get(m.ID); e != nil && sender != nil && answersFor(provider, e) && answersFor(p.id, e) {
		p.positions.put(m.ID, m.Position)
		p.inCustody.moved(m.ID)
	}
}
