package check

// This file judges one share of several load machines' histories, and then what holds between shares.

// Version is when a share found a version to have begun and ended. It is for Split.Judge.
type Version struct {
	Token, Phase                        string
	Earliest, FirstSeen, LastSeen, Gone int64
}

// JudgeShare judges what each load machine's Split gave for one share. For each, it returns the versions that its streams heard of.
func JudgeShare(parts []*History) (*Report, [][]Version) {
	whole := &records{Format: historyFormat, Ground: parts[0].data.Ground}
	firstEntries := []int{0} // of each part
	for _, part := range parts {
		c := newCopier(&part.data, whole, 0)
		for _, call := range part.data.Calls {
			whole.Calls = append(whole.Calls, c.call(call))
		}
		whole.Evidence, whole.Reports = append(whole.Evidence, part.data.Evidence...), append(whole.Reports, part.data.Reports...)
		c.queries(func(*query) bool { return true })
		for _, stream := range part.data.Streams {
			c.stream(stream, func(int) bool { return true })
		}
		firstEntries, part.data = append(firstEntries, len(whole.Entries)), records{}
	}
	j := newJudge(whole, Options{})
	j.judgeAll()
	versions := make([][]Version, len(parts))
	heard := make([]bool, len(whole.Entries))
	for _, stream := range whole.Streams {
		for _, e := range stream.Events {
			if e.Kind == eventPut {
				heard[whole.Sightings[e.Sighting].Entry] = true
			}
		}
	}
	for part := range parts {
		for n := firstEntries[part]; n < firstEntries[part+1]; n++ {
			if s := j.byToken[whole.Entries[n].Token]; heard[n] && s != nil {
				versions[part] = append(versions[part], Version{s.token, s.phase, s.earliest, s.firstSeen, s.lastSeen, s.gone})
			}
		}
	}
	// Several shares may have one call or event, so Split.Judge counts those.
	r := &j.report
	r.Writes, r.Unknown, r.Refusals, r.Reads, r.Events, r.Majority = 0, 0, 0, 0, 0, 0
	return r, versions
}

// Judge judges what no share can see: the order of a stream's events, and that a token is used once. versions is all that the shares returned for this history.
func (s *Split) Judge(versions []Version) *Report {
	j := newJudge(s.from, Options{})
	for _, v := range j.Noticed {
		j.broke(v.Rule, "%s", v.Message)
	}
	j.judgeTiers()
	j.judgePasses()
	j.judgeTokens()
	j.countCalls()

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
	return &j.report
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
