package reports

// This file keeps the exact position of each drone, and shares it between the flight's home provider and its custodian.

import (
	"context"
	"encoding/binary"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// Position is where a drone was.
type Position struct {
	Point     geo.LngLat
	AltitudeM float64
	Time      int64
	// OnGround is the report's own word. Nothing infers it from a height.
	OnGround bool
	// Parked says that a drone on the ground is also disarmed.
	Parked bool
	// Source is the sender's number for the device that made the report.
	Source uint16
	// SurfaceErrorM is how far AltitudeM may be wrong, either way, because it was given above a surface.
	SurfaceErrorM float64
	// SpeedMS is over the ground, TrackDeg is clockwise from true north, and AccuracyM is how far the drone may be from Point.
	SpeedMS, TrackDeg, AccuracyM Measure
}

func (at Position) exact() index.Report {
	return index.Report{
		Point: at.Point, AltitudeM: at.AltitudeM, Time: at.Time, OnGround: at.OnGround, Parked: at.Parked, Source: at.Source,
		ErrorM: at.AccuracyM.Value, HeightErrorM: at.SurfaceErrorM,
	}
}

// NoHeightM is the altitude by which a drone says that it does not know its height, as in ASTM F3411.
const NoHeightM = -1000

// Measure is a number that a report may leave out.
type Measure struct {
	Value float64
	Known bool
}

// check refuses a report that cannot be true. now is the earliest that it may be, and latest the latest.
func (at Position) check(now, latest int64) error {
	switch {
	case !at.Point.Valid():
		return fail.Invalid("point", "must be [longitude, latitude] within ±180 and ±90")
	case !(at.AltitudeM >= geo.MinAltitudeM && at.AltitudeM <= geo.MaxAltitudeM):
		return fail.Invalid("altitude_m", "must be between %d and %d metres", geo.MinAltitudeM, geo.MaxAltitudeM)
	case at.Point == geo.LngLat{}:
		return fail.Invalid("point", "0, 0 means that the drone has no fix, so its last place stays blocked: send no report until it has one")
	case at.AltitudeM == NoHeightM:
		return fail.Invalid("altitude_m", "%d means that the height is not known, so the drone's last place stays blocked: send no report until it is", NoHeightM)
	case at.AccuracyM.Value > index.NonconformingRadiusM:
		return fail.Invalid("accuracy_m", "a fix that is worse than %d m says too little, so the drone's last place stays blocked", index.NonconformingRadiusM)
	case at.Time < now-index.MaxReportAge || at.Time > latest+index.ReportLead:
		return fail.Invalid("time", "must be at most %d seconds old and %d ahead; check the clock that dated the report", index.MaxReportAge/second, index.ReportLead/second)
	}
	return nil
}

// positions holds the last report that this node has heard of, for each flight that its provider follows.
// Nothing that keeps a drone its sky depends on it.
type positions struct {
	mu      sync.Mutex
	reports map[index.ID]heardPosition
}

type heardPosition struct {
	Position
	came time.Time
}

// notePosition takes in a report, unless it has a later one whose date can be true.
func (d *Desk) notePosition(e *index.Entry, at Position) {
	id := e.ID
	s, latest := &d.positions, max(d.proposer.Time(), d.index.LatestPossible(), d.proposer.Now().UnixMicro())+index.MaxForesight
	s.mu.Lock()
	if was := s.reports[id]; at.Time > was.Time || was.Time > latest {
		s.reports[id] = heardPosition{at, time.Now()}
	} else if at.Time == was.Time { // A repeat is no sign that the drone is still there.
		s.reports[id] = heardPosition{at, was.came}
	}
	s.mu.Unlock()
	d.moved(id)
}

// Heard returns the last report of a flight that this node has heard of.
func (d *Desk) Heard(id index.ID) (Position, error) {
	s := &d.positions
	s.mu.Lock()
	defer s.mu.Unlock()
	at, known := s.reports[id]
	if !known {
		return Position{}, fail.New(http.StatusNotFound, "no_position", "this node has had no position report for the flight")
	}
	return at.Position, nil
}

// lastHeard returns the zero position if there is none.
func (d *Desk) lastHeard(id index.ID) heardPosition {
	s := &d.positions
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reports[id]
}

// Locate sets a change's Drone, if that needs a way out of a restriction or a hazard.
// A node that has missed the drone's report would refuse what its sibling grants, so it gives no verdict.
func (d *Desk) Locate(r *index.Reader, change *index.Commit) error {
	last := d.lastHeard(change.ID)
	if change.Drone = r.Trapped(change.ID, last.exact(), time.Since(last.came).Microseconds()); r.NeedsPosition(d.id, change, last.Time) {
		return errNoPosition
	}
	return nil
}

// KeepPositions forgets the positions of all flights but the wanted ones.
func (d *Desk) KeepPositions(wanted func(index.ID) bool) {
	s := &d.positions
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.reports, func(id index.ID, _ heardPosition) bool { return !wanted(id) })
}

// follows reports whether a flight is in the air and this provider answers for it.
func (d *Desk) follows(id index.ID) bool {
	e := d.index.Get(id)
	return e != nil && e.State.Flying() && records.AnswersFor(d.id, e)
}

// Position returns the latest report of the caller's flight that has reached this node.
func (d *Desk) Position(ctx context.Context, c access.Caller, flight string) (Position, error) {
	e, err := d.flights.Fresh(ctx, c, flight)
	if err != nil {
		return Position{}, err
	}
	if e.State.Closed() {
		return Position{}, fail.Gone(e)
	}
	return d.Heard(e.ID)
}

// sharePosition sends a report to the nodes of the flight's owner and custodian.
func (d *Desk) sharePosition(e *index.Entry, r report) {
	message := encodePosition(e.ID, r.Position, r.proof)
	if r.Signed != nil {
		message, _ = binary.Append(message, binary.BigEndian, r.Signed) // Its size is fixed.
	}
	for _, member := range d.index.Charter().Providers {
		for _, node := range member.Nodes {
			if records.AnswersFor(member.ID, e) && !node.Key.Equal(d.key) {
				d.network.Send(node.Name, message)
			}
		}
	}
}

func (d *Desk) receivePosition(from, provider string, message []byte) {
	m, at, ok := decodePosition(message)
	if !ok {
		return
	}
	// Its sender's clock may differ from this node's.
	if at.check(at.Time, max(d.proposer.Time(), d.index.LatestPossible())+index.MaxForesight) != nil {
		return
	}
	_, sender := d.index.Charter().Node(from)
	e := d.index.Get(m.ID)
	if e == nil || sender == nil || !records.AnswersFor(d.id, e) {
		return
	}
	if records.AnswersFor(provider, e) || e.PassKey != (index.PassKey{}) && sharedKey(message, m, at, provider) == e.PassKey {
		if records.IsFlightOf(d.id, e) {
			d.tracks.Hear(e.ID, at.exact())
		}
		d.notePosition(e, at)
	}
}

// sharedKey returns the key of the pass that vouches for a shared position, or zero. Any signatures end the message.
func sharedKey(message []byte, m positionMessage, at Position, sender string) index.PassKey {
	var g index.Signatures
	rest := message[min(len(message), positionBytes+trailerBytes):]
	if _, err := binary.Decode(rest, binary.BigEndian, &g); err == nil && g.Cover(m.ID, at.exact()) {
		return g.Key()
	}
	return m.Proof.Key(m.ID, sender)
}
