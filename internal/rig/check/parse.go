package check

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"
)

func (r *Recorder) recordCall(x *Exchange, c *call) {
	c.Caller, c.IfMatch, c.Status = x.Caller, strings.Trim(x.IfMatch, `"`), x.Status
	c.Sent, c.Done = micros(x.Sent), micros(x.Done)+1
	if c.unknown() && (c.Verb == verbGet || c.Verb == verbCheck) {
		return
	}
	json, granted := splitFlight(x.Answer)
	answer := gjson.Parse(view(json))
	if c.Verb == verbPosition {
		if c.success() || c.unknown() || c.Status == http.StatusGone { // A cancelled flight's report may be logged.
			position := parseReport(c, x.Request, answer)
			r.update(func(d *records) { d.Reports = append(d.Reports, position) })
		}
		return
	}
	if c.Verb == verbPut || c.Verb == verbCheck {
		c.Ask = r.parseAsk(x.Request)
	}
	switch {
	case c.Status == http.StatusConflict || c.success() && c.Verb == verbCheck:
		c.Obstacles = r.parseObstacles(answer)
		c.Obstacles.Partial = c.Obstacles.Partial || strings.Contains(x.Path, "page=")
	case c.success() && !c.closes():
		if c.Got = parseShown(answer, granted, c.Raw); c.Got.State == "" || c.Got.Reservation == "" || c.Got.Token == "" && !c.Got.closed() {
			r.notice(WellFormed, "%s %s at %s got %.200s", x.Method, x.Path, x.Node, x.Answer)
			c.Got, c.Status = nil, 0
		}
	}
	if c.Ask != nil {
		c.Detour = r.parseDetour(x, c, answer)
	}
	if c.Got != nil && c.Verb != verbGet && c.Detour == nil {
		c.Got.Plan = nil // Its request has the same.
	}
	r.update(func(d *records) { d.Calls = append(d.Calls, c) })
}

func (r *Recorder) parseAsk(body []byte) *ask {
	json, first := splitFlight(body)
	a := &ask{Plan: cmp.Or(first, &plan{})}
	gjson.Parse(view(json)).ForEach(func(key, value gjson.Result) bool {
		if key.Str != "volumes" { // They are the same request in either form.
			a.Body = mix(a.Body, hashStrings(key.Str, value.Raw))
		}
		switch key.Str {
		case "volumes", "route":
			plans := r.parseOffer(key.Str, value)
			a.Plan, a.Others = plans[0], slices.Concat(plans[1:], a.Others)
		case "alternatives":
			a.Others = append(a.Others, r.parseAlternatives(value)...)
		case "priority":
			a.Priority = int(value.Int())
		case "delay_up_to_s":
			a.Window = seconds(value)
		case "details":
			a.Details = hashJSON(value)
		case "detour":
			a.Takes = value.Get("take").Bool()
		case "key":
			a.Key = texts(value)
		}
		return true
	})
	a.Body = mix(a.Body, a.Plan.Shape, uint64(a.Plan.first()))
	return a
}

// parseShown takes the volumes from the answer, unless they came apart from it.
func parseShown(answer gjson.Result, p *plan, raw bool) *shown {
	s := &shown{}
	answer.ForEach(func(key, value gjson.Result) bool {
		switch key.Str {
		case "id":
			if raw {
				s.Reservation = text(value)
			}
		case "reservation":
			s.Reservation = text(value)
		case "token":
			s.Token = text(value)
		case "state":
			s.State = text(value)
		case "custodian":
			s.Custodian = text(value)
		case "priority":
			s.Priority = int(value.Int())
		case "volumes":
			p = parsePlan(value)
		case "alternative":
			s.Alternative = int(value.Int())
		case "assurance":
			s.Assurance = text(value)
		case "delay_s":
			s.Delay = seconds(value)
		case "details":
			s.Details = hashJSON(value)
		case "outranks":
			s.Outranks = texts(value)
		case "flags":
			for _, flag := range value.Array() {
				if flag.Get("reason").Str == "undone" {
					s.Undone = true
				} else {
					s.Flags = append(s.Flags, text(flag.Get("reservation")))
				}
			}
		case "legs":
			for _, l := range value.Array() {
				s.Legs = append(s.Legs, leg{text(l.Get("region")), parseTime(l.Get("start")), parseTime(l.Get("end"))})
			}
		}
		return true
	})
	if p != nil {
		s.Shape, s.First, s.Count = p.Shape, p.first(), len(p.Volumes)
		s.Start, s.End, s.Plan = p.start(), p.end(), p
	}
	return s
}

func (r *Recorder) parseObstacles(answer gjson.Result) *obstacles {
	o := &obstacles{}
	answer.ForEach(func(key, value gjson.Result) bool {
		switch key.Str {
		case "error":
			o.Code = text(value.Get("code"))
		case "conflicts":
			o.Conflicts, _ = r.parseSightings(value.Raw, nil)
			r.checkAdmitted(answer, value)
		case "missed":
			o.Missed, _ = r.parseSightings(value.Raw, nil)
		case "alternative":
			o.Alternative = int(value.Int())
		case "closed_pads":
			for _, id := range value.Array() {
				o.ClosedPads = append(o.ClosedPads, text(id))
			}
		case "closed_regions":
			o.ClosedRegions = len(value.Array()) > 0
		case "next":
			o.Partial = value.Str != ""
		}
		return true
	})
	return o
}

// checkAdmitted notices a plan that is blocked by a restriction which admits it.
func (r *Recorder) checkAdmitted(answer, conflicts gjson.Result) {
	if !strings.Contains(conflicts.Raw, `"admits"`) {
		return
	}
	for _, admitted := range conflicts.Get("#.admits|@flatten").Array() {
		if admitted.Str == answer.Get("reservation").Str {
			r.notice(TrueRefusal, "%s is blocked by a restriction that admits it", admitted.Str)
		}
	}
}

// parseSightings reads the list of reservations at the start of json, and
// returns what follows it, or "" if it is no list.
//
// Nearly all of them have been seen before, so it first guesses that one ends
// at the next "}]}". Bytes with a known hash are a whole reservation, so a bad
// guess costs only time.
func (r *Recorder) parseSightings(json string, seen []uint32) (_ []uint32, rest string) {
	const space = " \t\r\n"
	json, isList := strings.CutPrefix(strings.TrimLeft(json, space), "[")
	for isList {
		for json != "" && (json[0] == ',' || json[0] <= ' ') {
			json = json[1:]
		}
		if after, ended := strings.CutPrefix(json, "]"); ended {
			return seen, after
		}
		size := strings.Index(json, "}]}") + len("}]}")
		n, known := r.sightings.find(xxhash.Sum64String(json[:min(size, len(json))]))
		if !known {
			object := gjson.Get(json, "..0") // the first of a sequence of values
			if !object.IsObject() {
				break
			}
			n, size = r.sight(object), len(object.Raw)
		}
		seen, json = append(seen, n), json[size:]
	}
	return seen, ""
}

func (r *Recorder) sight(reservation gjson.Result) uint32 {
	return r.sightings.intern(xxhash.Sum64String(reservation.Raw), func() *sighting {
		var e entry
		p := &plan{}
		reservation.ForEach(func(key, value gjson.Result) bool {
			switch key.Str {
			case "id":
				e.ID = value.Str
			case "token":
				e.Token = value.Str
			case "kind":
				e.Kind = value.Str
			case "provider":
				e.Provider = value.Str
			case "state":
				e.State = value.Str
			case "priority":
				e.Priority = int(value.Int())
			case "volumes":
				p = parsePlan(value)
			}
			return true
		})
		if e.Kind == "" && len(p.Volumes) == 0 {
			e.Kind = kindNotice
		}
		return r.newSighting(e, p)
	})
}

func (r *Recorder) newSighting(e entry, p *plan) *sighting {
	s := &sighting{Pieces: make([]piece, len(p.Volumes))}
	for i := range p.Volumes {
		s.Pieces[i] = piece{p.Volumes[i].place(), p.Volumes[i].Start, p.Volumes[i].End}
	}
	if cmp.Or(e.Kind, kindReservation) != kindReservation {
		s.Plan = p
	}
	s.Entry = r.numberEntry(e)
	return s
}

func text(json gjson.Result) string { return strings.Clone(json.Str) }

func texts(json gjson.Result) (list []string) {
	for _, value := range json.Array() {
		list = append(list, text(value))
	}
	return list
}

func seconds(json gjson.Result) int64 { return int64(math.Round(json.Num * 1e6)) }

// hashJSON ignores spacing, escapes and the order of members. Null and an empty object give zero.
func hashJSON(json gjson.Result) (h uint64) {
	switch {
	case json.Type == gjson.Null:
	case json.IsObject():
		json.ForEach(func(key, value gjson.Result) bool {
			h += mix(hashStrings(key.Str), hashJSON(value))
			return true
		})
	case json.IsArray():
		for _, value := range json.Array() {
			h = mix(h, hashJSON(value))
		}
	default:
		h = mix(uint64(json.Type), hashStrings(json.String()))
	}
	return h
}
