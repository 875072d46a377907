package check

import (
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
)

// History is what one load machine's clients sent and got.
type History struct{ data records }

const historyFormat = 3

// records is a history's content. Its types export their fields for encoding/gob.
type records struct {
	Format int
	Calls  []*call
	// Evidence is calls that another share judges, and Ground, unless it is nil, is this share.
	Evidence []*call
	Ground   *ground

	Watches  []*watch
	Reports  []*report
	Missions []*mission
	Stays    []stay
	Pads     []padWrite
	// RefusedPasses are the reports with a pass that got 401.
	RefusedPasses []refusedPass
	// Obstructed says that the run made obstacles that the checker does not
	// follow: hazards, restrictions or closed regions.
	Obstructed bool
	// Declared says that the run declared the state of some flight, which the checker does not follow either.
	Declared bool
	// Faults is kept only so that the history can be judged again.
	Faults Faults

	Queries   [][]byte // chunks of encoded queries
	Streams   []*connection
	Noticed   []Violation // found while recording
	Callers   []Caller
	Entries   []entry
	Sightings []*sighting
	Audiences [][]string // the lists of subscriptions that events named
}

type refusedPass struct {
	Reservation, Message string
	Sent, Done           int64
}

type verb uint8

const (
	verbPut verb = iota
	verbActivate
	verbEnd
	verbCancel
	verbGet
	verbPosition
	verbCheck
)

func (v verb) String() string {
	return [...]string{"put", "activate", "end", "cancel", "get", "position", "check"}[v]
}

// call is one attempt on a flight or a raw reservation, or a dry run.
type call struct {
	Caller
	Verb       verb
	Raw        bool // ID is a reservation's id, not a flight's
	ID         string
	IfMatch    string
	Sent, Done int64
	Status     int
	Ask        *ask       // for a put or a dry run
	Got        *shown     // for a success that showed the flight
	Obstacles  *obstacles // for a 409 or a dry run
	Detour     *detour    // if the answer to a put or a dry run has one
	Shifted    bool       // it stands for one flight of a shift, whose answer has no legs or flags

	undoable bool // it was made beside a liar, and not certified
	foreign  bool // it is evidence
}

func (c *call) span() span    { return span{c.Sent, c.Done} }
func (c *call) success() bool { return c.Status == http.StatusOK || c.Status == http.StatusCreated }
func (c *call) unknown() bool { return c.Status == 0 || c.Status >= http.StatusInternalServerError }
func (c *call) closes() bool  { return c.Verb == verbEnd || c.Verb == verbCancel }

// ask is a requested plan.
type ask struct {
	Plan     *plan
	Others   []*plan // its alternatives
	Priority int
	Window   int64    // the longest delay allowed
	Details  uint64   // a hash; zero for none
	Key      []string // of a raw commit
	Body     uint64   // a hash of the request's bytes
	Takes    bool     // it may be granted a detour

	detours []*plan // those that it may have been granted
}

// same reports whether two requests ask for the same thing, whatever their bytes and keys.
func (a *ask) same(b *ask) bool {
	return samePlan(a.Plan, b.Plan) && slices.EqualFunc(a.Others, b.Others, samePlan) &&
		a.Priority == b.Priority && a.Window == b.Window && a.Details == b.Details
}

// shown is a flight or a raw reservation as its owner was shown it.
type shown struct {
	Reservation, Token, State, Custodian, Assurance string

	Priority          int
	Shape             uint64 // with First, stands for the volumes
	First, Start, End int64
	Count             int // of volumes
	Delay             int64
	Alternative       int
	Details           uint64
	Legs              []leg
	Outranks, Flags   []string
	Undone            bool  // it bears the flag that says that an answer about it was undone
	Plan              *plan // only for a read, or a put that took a detour
}

func (s *shown) closed() bool { return s.State == stateEnded || s.State == stateCancelled }

const (
	stateAccepted  = "accepted"
	stateActivated = "activated"
	stateEnded     = "ended"
	stateCancelled = "cancelled"
)

// phase folds the off-nominal states, which positions bring about, into activated.
func phase(state string) string {
	if state == "nonconforming" || state == "contingent" {
		return stateActivated
	}
	return state
}

type leg struct {
	Region     string
	Start, End int64
}

type obstacles struct {
	Code              string
	Conflicts, Missed []uint32 // sightings
	ClosedRegions     bool
	ClosedPads        []string
	Alternative       int  // what a dry run would be granted
	Partial           bool // one page of several
}

// entry is a reservation as anyone sees it, without its volumes.
type entry struct {
	ID, Token, Kind, Provider, State string
	Priority                         int
}

const kindReservation, kindHazard = "reservation", "hazard"

// sighting is an entry with the volumes that some answer showed. Answers that
// show the same bytes share one.
type sighting struct {
	Entry  uint32
	Pieces []piece
	Plan   *plan // the geometry, only for a hazard or a restriction
}

// watch is one attempt to put or delete a subscription.
type watch struct {
	Caller
	ID         string
	Area       *volume // nil for a delete
	Sent, Done int64
	Expires    int64 // zero unless it was acknowledged
}

// connection is one response of /v1/events.
type connection struct {
	Caller
	Filter string // subscription ids, joined by commas
	After  uint64 // a hash of Last-Event-ID; zero for none
	Opened int64
	Events []event
}

type eventKind uint8

const (
	eventPut eventKind = iota
	eventRemoved
	eventResync
	eventCursor // anything else that bears an id
)

type event struct {
	Cursor             uint64
	At                 int64
	Sighting, Audience uint32
	Kind               eventKind
}

// query is an area query and its answer. There are millions, so they are kept encoded.
type query struct {
	caller     uint32
	sent, done int64
	cursor     uint64
	partial    bool // some page is missing
	area       volume
	seen       []uint32 // sightings
}

func (q *query) appendTo(b []byte) []byte {
	word := binary.LittleEndian.AppendUint64
	partial := uint64(0)
	if q.partial {
		partial = 1
	}
	for _, n := range []uint64{uint64(q.caller), uint64(q.done - q.sent), partial, uint64(len(q.area.Outline)), uint64(len(q.seen))} {
		b = binary.AppendUvarint(b, n)
	}
	b = word(word(word(word(b, uint64(q.sent)), q.cursor), uint64(q.area.Start)), uint64(q.area.End))
	for _, f := range []float64{q.area.RadiusM, q.area.FloorM, q.area.CeilingM} {
		b = word(b, math.Float64bits(f))
	}
	for _, f := range q.area.Outline {
		b = word(b, math.Float64bits(f))
	}
	for _, s := range q.seen {
		b = binary.AppendUvarint(b, uint64(s))
	}
	return b
}

// eachQuery decodes a chunk. The query is good only during the visit.
func eachQuery(b []byte, visit func(*query)) {
	var q query
	for len(b) > 0 {
		b = q.readFrom(b)
		visit(&q)
	}
}

// readFrom decodes the first query of b, into the room that q has, and returns the rest.
func (q *query) readFrom(b []byte) []byte {
	varint := func() uint64 {
		n, size := binary.Uvarint(b)
		b = b[size:]
		return n
	}
	word := func() uint64 {
		n := binary.LittleEndian.Uint64(b)
		b = b[8:]
		return n
	}
	float := func() float64 { return math.Float64frombits(word()) }
	caller, took, partial, numbers, seen := varint(), varint(), varint(), varint(), varint()
	q.sent, q.cursor, q.area.Start, q.area.End = int64(word()), word(), int64(word()), int64(word())
	q.caller, q.done, q.partial = uint32(caller), q.sent+int64(took), partial == 1
	q.area.RadiusM, q.area.FloorM, q.area.CeilingM = float(), float(), float()
	q.area.Outline, q.seen = q.area.Outline[:0], q.seen[:0]
	for range numbers {
		q.area.Outline = append(q.area.Outline, float())
	}
	for range seen {
		q.seen = append(q.seen, uint32(varint()))
	}
	return b
}

// SetFaults notes a run's faults, to be saved with its history.
func (h *History) SetFaults(faults Faults) { h.data.Faults = faults }

// Faults returns what SetFaults noted.
func (h *History) Faults() Faults { return h.data.Faults }

// Save writes the whole history.
func (h *History) Save(w io.Writer) error { return gob.NewEncoder(w).Encode(&h.data) }

// SaveWrites writes the part of the history that Recall needs.
func (h *History) SaveWrites(w io.Writer) error {
	writes := History{records{Format: historyFormat, Calls: h.data.Calls}}
	return writes.Save(w)
}

// Load reads what Save or SaveWrites wrote.
func Load(r io.Reader) (*History, error) {
	h := &History{}
	if err := gob.NewDecoder(r).Decode(&h.data); err != nil {
		return nil, fmt.Errorf("read the history: %w", err)
	}
	if h.data.Format != historyFormat {
		return nil, fmt.Errorf("the history has format %d, not %d: judge it with the release that recorded it", h.data.Format, historyFormat)
	}
	return h, nil
}
