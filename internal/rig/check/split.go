package check

// This file splits the history of one of several load machines by place, so that no machine needs every write.
//
// Two things can only clash where both are, so a share needs only what is in it. It gets the
// queries and subscriptions whose middles it holds, and the whole story of each flight that ever asked for
// sky within their reach. A flight that is in several shares is judged in each.
//
// An answer can name a flight that is elsewhere: a corridor may be refused for what lies at its far end. Such
// a flight is sent to the share as evidence, and is not judged there.
//
// What holds between places is judged where the history was recorded: see verdicts.go.

import (
	"errors"
	"io"
	"maps"
	"slices"
	"time"
)

// tailEvents is how many of the last plans that a stream heard of go to every share. They say how far the
// stream had come, so that a share notices if it heard of none of its own.
const tailEvents = 8

// Split is a history whose flights and events have been placed.
type Split struct {
	from *records
	cut  *Cut
	// Each flight has a mark for each share that judges it. Calls and reports are of the flight with their key.
	flights map[flightKey]*placedFlight
	streams [][]heardIn // for each stream and share
}

type flightKey [3]string // provider, operator and id

type placedFlight struct {
	reservation string
	shares      []bool
}

// heardIn is what a share gets of a stream, as the numbers of events, from the last to the first.
type heardIn struct {
	// events has the share's changes. It also has, as ^n, each other event that the stream ended, resumed
	// or resynced at. Only its cursor and its time matter there.
	events []int32
	named  []int32 // the changes that may be of a flight elsewhere
}

type placedAudience struct {
	shares []bool
	// astray says that it has a subscription with no one area. The first share takes its events, wherever they are.
	astray bool
}

// Split places a history. Whether a choice among plans or delays was right depends on all places at once, so it refuses
// a history that has one. It refuses dry runs and raw reservations too.
func (h *History) Split(cut *Cut) (*Split, error) {
	s := &Split{from: &h.data, cut: cut, flights: map[flightKey]*placedFlight{}}
	if slices.ContainsFunc(s.from.Calls, (*call).unplaceable) || slices.ContainsFunc(s.from.Reports, func(r *report) bool { return r.Raw }) {
		return nil, errors.New("a history with departure windows, alternatives, dry runs or raw reservations cannot be split by place")
	}
	for _, c := range s.from.Calls {
		f := s.flight(c.Caller, c.ID)
		if c.Got != nil {
			f.reservation = c.Got.Reservation
		}
		for i := 0; c.Ask != nil && i < len(c.Ask.Plan.Volumes); i++ {
			cut.mark(f.shares, &c.Ask.Plan.Volumes[i])
		}
	}
	for _, r := range s.from.Reports {
		cut.mark(s.flight(r.Caller, r.ID).shares, &r.At)
	}
	for _, c := range s.from.Calls {
		f := s.flight(c.Caller, c.ID)
		if c.unknown() && f.reservation == "" { // Any share may need it, and could not ask for it by name.
			f.shares = slices.Repeat([]bool{true}, len(f.shares))
		}
		f.shares[0] = f.shares[0] || !slices.Contains(f.shares, true)
	}
	subscriptions := (&judge{records: *s.from}).gatherSubscriptions()
	s.streams = make([][]heardIn, len(s.from.Streams))
	onAllCores(len(s.streams), func() func(int) {
		return func(i int) {
			c := s.from.Streams[i]
			s.streams[i] = s.placeEvents(c.Events, subscriptions[subscriber{c.Provider, c.Operator}])
		}
	})
	return s, nil
}

func (c *call) unplaceable() bool {
	chooses := c.Ask != nil && (c.Ask.Window > 0 || c.Ask.Others != nil)
	chooses = chooses || c.Detour != nil
	return chooses || c.Raw || c.Verb == verbCheck
}

// flight finds a flight, or adds it.
func (s *Split) flight(who Caller, id string) *placedFlight {
	key := flightKey{who.Provider, who.Operator, id}
	if s.flights[key] == nil {
		s.flights[key] = &placedFlight{shares: make([]bool, len(s.cut.shares))}
	}
	return s.flights[key]
}

// place takes the share of each subscription that has one area.
func (a *placedAudience) place(ids []string, holders map[string]int) {
	clear(a.shares)
	a.astray = len(ids) == 0
	for _, id := range ids {
		if share, placed := holders[id]; placed {
			a.shares[share] = true
		} else {
			a.astray = true
		}
	}
}

func (e *event) isChange() bool { return e.Kind == eventPut || e.Kind == eventRemoved }

// placeEvents shares out a stream. It takes the subscriptions of the stream's reader.
func (s *Split) placeEvents(events []event, own map[string]*subscription) []heardIn {
	holders := map[string]int{}
	for id, subscription := range own {
		if len(subscription.areas) == 1 {
			holders[id] = s.cut.holding(subscription.areas[0].volume)
		}
	}
	heard, tail := make([]heardIn, len(s.cut.shares)), tailEvents
	a := placedAudience{shares: make([]bool, len(heard))}
	for i, e := range slices.Backward(events) {
		if e.Kind == eventResync {
			tail = tailEvents
		}
		inTail := e.Kind == eventPut && tail > 0
		if inTail {
			tail--
		}
		isChange := e.isChange()
		if isChange {
			a.place(s.from.Audiences[e.Audience], holders)
		}
		atBreak := i == len(events)-1 || e.Kind == eventResync || s.cut.resumed[e.Cursor]
		for share := range heard {
			h := &heard[share]
			named := inTail || isChange && a.astray && share == 0
			if named {
				h.named = append(h.named, int32(i))
			}
			if named || isChange && a.shares[share] {
				h.events = append(h.events, int32(i))
			} else if atBreak {
				h.events = append(h.events, ^int32(i))
			}
		}
	}
	return heard
}

// pick returns a share's events of a stream.
func (h heardIn) pick(all []event) []event {
	events := make([]event, 0, len(h.events))
	for _, i := range slices.Backward(h.events) {
		e := all[max(i, ^i)]
		if i < 0 && e.isChange() {
			e = event{Cursor: e.Cursor, At: e.At, Kind: eventCursor}
		}
		events = append(events, e)
	}
	return events
}

// Named lists, for each share, the reservations that it needs as evidence, from whichever load machine has them.
func (s *Split) Named() [][]string {
	lists := make([][]string, len(s.cut.shares))
	for share := range lists {
		named := map[string]bool{}
		name := func(sighting uint32) { named[s.from.Entries[s.from.Sightings[sighting].Entry].ID] = true }
		for _, c := range s.from.Calls {
			if c.Obstacles != nil && s.flight(c.Caller, c.ID).shares[share] {
				for _, sighting := range slices.Concat(c.Obstacles.Conflicts, c.Obstacles.Missed) {
					name(sighting)
				}
			}
			if c.flagged() && s.flight(c.Caller, c.ID).shares[share] {
				for _, id := range slices.Concat(c.Got.Flags, c.Got.Outranks) {
					named[id] = true
				}
			}
		}
		for n, c := range s.from.Streams {
			for _, i := range s.streams[n][share].named {
				name(c.Events[i].Sighting)
			}
		}
		lists[share] = slices.Collect(maps.Keys(named))
	}
	return lists
}

func (c *call) flagged() bool { return c.Got != nil && len(c.Got.Flags)+len(c.Got.Outranks) > 0 }

// WriteShare writes what a share needs of this history, for Share.Read. named is all that any load machine has Named
// for it, and skew the most by which their clocks differ. Several shares can be written at once.
func (s *Split) WriteShare(w io.Writer, share int, named []string, skew time.Duration) error {
	wanted := map[string]bool{}
	for _, id := range named {
		wanted[id] = true
	}
	// If each machine widens its times by half of the skew, they are all true by one clock.
	p, flagged := newPacker(s.from, w, (skew/2+time.Microsecond).Microseconds()), false
	p.parcel.Ground = &s.cut.shares[share]
	for _, call := range s.from.Calls {
		if f := s.flights[flightKey{call.Provider, call.Operator, call.ID}]; f.shares[share] {
			p.call(call)
			flagged = flagged || call.flagged()
		} else if wanted[f.reservation] {
			p.evidence(call)
		}
	}
	for _, r := range s.from.Reports {
		// A flag may be for the hazard of a drone in any share.
		if f := s.flights[flightKey{r.Provider, r.Operator, r.ID}]; f.shares[share] || flagged {
			copied := *r
			copied.Again = slices.Index(f.shares, true) != share
			p.report(copied)
		}
	}
	p.queries(func(q *query) bool { return s.cut.shares[share].holds(&q.area) })
	for n, c := range s.from.Streams {
		p.stream(*c, s.streams[n][share].pick(c.Events))
	}
	return p.close()
}
