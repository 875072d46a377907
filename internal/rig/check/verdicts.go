package check

// This file judges one share of several load machines' histories, and then what holds between shares.

import (
	"io"
	"slices"
)

// Version is when a share found a version to have begun and ended. It is for JudgeStreamOrder.
type Version struct {
	Token, Phase                        string
	Earliest, FirstSeen, LastSeen, Gone int64
}

// Share gathers what all load machines have of one share.
type Share struct {
	tables *tables
	parts  []*records
}

// NewShare returns a share of so many load machines, with nothing in it.
func NewShare(parts int) *Share { return &Share{new(tables), make([]*records, parts)} }

// Read takes what a load machine's WriteShare wrote. Those of several machines can be read at once.
func (s *Share) Read(part int, r io.Reader) (err error) {
	s.parts[part], err = s.tables.unpack(r)
	return err
}

// Judge judges the share once every part is read, and empties it. For each part, it returns the versions that its streams heard of.
func (s *Share) Judge() (*Report, [][]Version) {
	whole, streams := new(records), make([][]*connection, len(s.parts))
	for i, part := range s.parts {
		whole.add(part)
		streams[i] = part.Streams
	}
	s.tables.fill(whole)
	*s = Share{}
	j := newJudge(whole, Options{})
	j.judgeAll()
	versions := make([][]Version, len(streams))
	onAllCores(len(streams), func() func(int) {
		return func(part int) { versions[part] = j.versionsHeard(streams[part]) }
	})
	// Several shares may have one call or event, so the machine that recorded it counts it.
	r := j.report
	r.Writes, r.Unknown, r.Refusals, r.Reads, r.Events, r.Majority = 0, 0, 0, 0, 0, 0
	return &r, versions
}

func (j *judge) versionsHeard(streams []*connection) (versions []Version) {
	heard := make([]bool, len(j.Entries))
	for _, stream := range streams {
		for _, e := range stream.Events {
			if e.Kind == eventPut {
				heard[j.sights[e.Sighting].entry] = true
			}
		}
	}
	for n, e := range j.Entries {
		if !heard[n] {
			continue
		}
		if s := j.byToken[e.Token]; s != nil {
			versions = append(versions, Version{s.token, s.phase, s.earliest, s.firstSeen, s.lastSeen, s.gone})
		}
	}
	return versions
}

// Judge judges what needs no other load machine, and what no share can see: that a token is used once.
func (s *Split) Judge() *Report {
	j := newJudge(s.from, Options{})
	for _, v := range j.Noticed {
		j.broke(v.Rule, "%s", v.Message)
	}
	j.judgeTiers()
	j.judgePasses()
	j.judgeTokens()
	j.countCalls()
	report := j.report
	return &report
}

// WriteStreams writes all events, for JudgeStreamOrder. So the history need not be held while a share is judged.
func (s *Split) WriteStreams(w io.Writer) error {
	p := newPacker(s.from, w, 0)
	for _, c := range s.from.Streams {
		p.stream(*c, slices.Clone(c.Events))
	}
	return p.close()
}

// JudgeStreamOrder judges the order of the events that WriteStreams wrote, which runs across shares.
// versions is all that the shares returned for that history.
func JudgeStreamOrder(streams io.Reader, versions []Version) (*Report, error) {
	var t tables
	history, err := t.unpack(streams)
	if err != nil {
		return nil, err
	}
	t.fill(history)
	j := newJudge(history, Options{})
	for _, v := range versions {
		j.byToken[v.Token] = &state{token: v.Token, phase: v.Phase, earliest: v.Earliest, firstSeen: v.FirstSeen, lastSeen: v.LastSeen, gone: v.Gone}
	}
	j.sights = make([]sight, len(j.Sightings))
	for i, seen := range j.Sightings {
		e := j.Entries[seen.Entry]
		version := j.byToken[e.Token]
		if j.sights[i] = (sight{state: version, entry: seen.Entry}); version == nil {
			continue
		}
		if j.byReservation[e.ID] == nil {
			j.byReservation[e.ID] = &flight{provider: e.Provider, name: "a flight", reservation: e.ID}
		}
		version.flight = j.byReservation[e.ID]
	}
	each(j, j.joinStreams(), func(w *worker, r *reader) {
		r.eachRun(func(_ int64, changes []event) {
			w.tally(func(r *Report) { r.Events += len(changes) })
			w.judgeSequence(changes, r.describe)
		})
	})
	report := j.report
	return &report, nil
}

// judgeTokens checks that no token was shown for two reservations.
func (j *judge) judgeTokens() {
	holders := map[string]string{}
	shown := func(token, reservation string) {
		if other, known := holders[token]; known && other != reservation {
			j.broke(UniqueTokens, "token %s stands for both %s and %s", token, other, reservation)
		}
		holders[token] = reservation
	}
	for _, c := range j.Calls {
		if c.Got != nil && !c.Got.closed() {
			shown(c.Got.Token, c.Got.Reservation)
		}
	}
	for _, e := range j.Entries {
		if e.Kind == kindReservation && e.Token != "" {
			shown(e.Token, e.ID)
		}
	}
}

// Add adds the report of another share or load machine.
func (r *Report) Add(o *Report) {
	r.Writes, r.Unknown, r.Refusals = r.Writes+o.Writes, r.Unknown+o.Unknown, r.Refusals+o.Refusals
	r.Reads, r.Queries, r.Events = r.Reads+o.Reads, r.Queries+o.Queries, r.Events+o.Events
	r.Majority, r.Reports, r.Positions = r.Majority+o.Majority, r.Reports+o.Reports, r.Positions+o.Positions
	r.KeptOverlaps, r.Violations = r.KeptOverlaps+o.KeptOverlaps, append(r.Violations, o.Violations...)
	for rule, times := range o.Broken {
		if r.Broken == nil {
			r.Broken = map[Rule]int{}
		}
		r.Broken[rule] += times
	}
}
