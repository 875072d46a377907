package api

// This file reads the usual query without the JSON library, whose tables are never in the processor's cache
// and cost as much as the search. It finds no fault: whatever it is unsure of goes to decodeJSON,
// so every error has one text. FuzzSkim holds the two to the same result.

import (
	"bytes"
	"strconv"
	"time"
)

// skimmer reads JSON that has no escape, null, exponent or repeated name.
type skimmer struct {
	rest []byte
	// unsure is set at the first thing that it cannot read. Nothing is left to read after that.
	unsure bool
}

// skimQuery returns the area of a query that has nothing else, or nil.
func skimQuery(body []byte) *volumeInput {
	s, area := skimmer{rest: body}, new(volumeInput)
	s.want('{')
	s.require(string(s.name()) == "area")
	s.volume(area)
	s.want('}')
	if s.skipSpace(); s.unsure || len(s.rest) > 0 {
		return nil
	}
	return area
}

func (s *skimmer) volume(v *volumeInput) {
	s.want('{')
	for more := true; more; more = s.take(',') {
		switch string(s.name()) {
		case "polygon":
			s.require(v.Polygon == nil)
			v.Polygon = s.polygon()
		case "circle":
			s.require(v.Circle == nil)
			v.Circle = s.circle()
		case "floor_m":
			s.number(&v.FloorM)
		case "ceiling_m":
			s.number(&v.CeilingM)
		case "start":
			s.instant(&v.Start)
		case "end":
			s.instant(&v.End)
		default:
			s.require(false)
		}
	}
	s.want('}')
}

func (s *skimmer) polygon() []point {
	points := make([]point, 0, 5)
	s.want('[')
	for more := true; more; more = s.take(',') {
		points = append(points, s.point())
	}
	s.want(']')
	return points
}

func (s *skimmer) circle() *circleInput {
	circle := new(circleInput)
	s.want('{')
	for more := true; more; more = s.take(',') {
		switch string(s.name()) {
		case "center":
			s.require(circle.Center == nil)
			circle.Center = new(s.point())
		case "radius_m":
			s.number(&circle.RadiusM)
		default:
			s.require(false)
		}
	}
	s.want('}')
	return circle
}

func (s *skimmer) point() (p point) {
	s.want('[')
	p.Lng = s.float()
	s.want(',')
	p.Lat = s.float()
	s.want(']')
	return p
}

func (s *skimmer) number(n *number) {
	s.require(!n.given)
	*n = number{s.float(), true}
}

func (s *skimmer) float() float64 {
	s.skipSpace()
	text := s.rest
	s.rest = bytes.TrimPrefix(s.rest, []byte("-"))
	whole := s.digits()
	s.require(len(whole) <= 1 || whole[0] != '0')
	if decimals, ok := bytes.CutPrefix(s.rest, []byte(".")); ok {
		s.rest = decimals
		s.digits()
	}
	if s.unsure {
		return 0
	}
	value, err := strconv.ParseFloat(string(text[:len(text)-len(s.rest)]), 64)
	s.require(err == nil)
	return value
}

// digits takes one or more.
func (s *skimmer) digits() (digits []byte) {
	n := 0
	for n < len(s.rest) && '0' <= s.rest[n] && s.rest[n] <= '9' {
		n++
	}
	digits, s.rest = s.rest[:n], s.rest[n:]
	s.require(n > 0)
	return digits
}

func (s *skimmer) instant(t *instant) {
	var parsed time.Time
	s.require(!t.given && parsed.UnmarshalText(s.text()) == nil && t.set(parsed) == nil)
}

func (s *skimmer) name() []byte {
	name := s.text()
	s.want(':')
	return name
}

// text returns what stands between two quotes. An escape stays in it, and so it is no name or time that is known.
func (s *skimmer) text() []byte {
	s.want('"')
	text, rest, closed := bytes.Cut(s.rest, []byte(`"`))
	s.rest = rest
	s.require(closed)
	return text
}

func (s *skimmer) want(mark byte) { s.require(s.take(mark)) }

func (s *skimmer) take(mark byte) bool {
	if s.skipSpace(); len(s.rest) == 0 || s.rest[0] != mark {
		return false
	}
	s.rest = s.rest[1:]
	return true
}

func (s *skimmer) skipSpace() {
	for ; len(s.rest) > 0; s.rest = s.rest[1:] {
		switch s.rest[0] {
		case ' ', '\t', '\r', '\n':
		default:
			return
		}
	}
}

func (s *skimmer) require(ok bool) {
	if !ok {
		s.rest, s.unsure = nil, true
	}
}
