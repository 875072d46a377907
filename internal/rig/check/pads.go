package check

// This file follows registered pads. An ordinary flight is never cleared into one that was closed to it
// for all its life, and a refusal names only pads that can have been in its way.

import (
	"net/http"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// padWrite is one attempt to register or remove a pad.
type padWrite struct {
	Provider, ID string
	Sent, Done   int64
	Answered     bool
	Space        *volume // nil for a removal
	Guests       []string
}

func (r *Recorder) recordPad(x *Exchange, id string) {
	refused := x.Status >= http.StatusBadRequest && x.Status < http.StatusInternalServerError
	if x.Method == http.MethodGet || refused {
		return
	}
	w := padWrite{Provider: x.Provider, ID: strings.Clone(id), Sent: micros(x.Sent), Done: micros(x.Done) + 1, Answered: x.Status/100 == 2}
	if x.Method == http.MethodPut {
		pad := gjson.ParseBytes(x.Request)
		if w.Answered { // Its heights are above the ellipsoid.
			pad = gjson.ParseBytes(x.Answer)
		}
		w.Space = new(parseVolume(pad))
		for _, guest := range pad.Get("guests").Array() {
			w.Guests = append(w.Guests, guest.Str)
		}
	}
	r.update(func(d *records) { d.Pads = append(d.Pads, w) })
}

func (p padWrite) isClosedTo(provider string) bool {
	return p.Space != nil && p.Provider != provider && !slices.Contains(p.Guests, provider)
}

// anyOther reports whether some other write of the same pad passes a test.
func (j *judge) anyOther(n int, test func(padWrite) bool) bool {
	for k, other := range j.Pads {
		if isSame := other.Provider == j.Pads[n].Provider && other.ID == j.Pads[n].ID; isSame && k != n && test(other) {
			return true
		}
	}
	return false
}

// padStood reports whether write n was surely in force throughout a span. No try lands after a later verdict.
func (j *judge) padStood(n int, during span) bool {
	p := j.Pads[n]
	return p.Answered && p.Done < during.from && !j.anyOther(n, func(o padWrite) bool { return o.Sent <= during.to && o.Done >= p.Sent })
}

// padMayHaveStood reports whether it can have been in force at some time in a span.
func (j *judge) padMayHaveStood(n int, during span) bool {
	p := j.Pads[n]
	return p.Sent <= during.to && !j.anyOther(n, func(o padWrite) bool { return o.Answered && p.Done < o.Sent && o.Done < during.from })
}

func (w *worker) meetsPad(p *solids, pad padWrite) (most contact) {
	w.probe.aim(newSolid(pad.Space, nil))
	for _, v := range p.all {
		most = max(most, w.probe.meetsInSpace(v))
	}
	return most
}

// judgePads checks a plan that was granted on the ground. One that is older than a pad, or once had a priority, may keep it.
func (w *worker) judgePads(s *state, c *call) {
	if len(w.Pads) == 0 || s.phase != stateAccepted || len(w.forks) > 0 { // A fork may undo a pad.
		return
	}
	life := c.span()
	for _, put := range s.flight.puts() {
		if put.Ask.Priority > 0 {
			return
		}
		life.from = min(life.from, put.Sent)
	}
	for n, pad := range w.Pads {
		if pad.isClosedTo(c.Provider) && w.meetsPad(s.plan, pad) == overlapping && w.padStood(n, life) {
			w.broke(Pads, "pad %s of %s was entered by %v of %v", pad.ID, pad.Provider, c, s.flight.later(c.Done))
		}
	}
}

// withWays returns the pad with all the sky in which a plan could block its ways, if that plan is long enough to linger.
func (p padWrite) withWays(plan *solids) padWrite {
	const reachM, heightM, marginM, marginUS, lingerUS = 3000, 120, 11, 20e6, 240e6
	var lasts int64
	for _, v := range plan.all {
		lasts += v.End - v.Start + marginUS
	}
	if lasts >= lingerUS {
		ways := *p.Space
		ways.RadiusM, ways.FloorM, ways.CeilingM = reachM, ways.FloorM-marginM, ways.FloorM+heightM+marginM
		p.Space = &ways
	}
	return p
}

// padsInTheWay returns the ids of the pads that may have kept out one of a call's plans.
func (w *worker) padsInTheWay(p *solids, c *call) (ids []string) {
	for n, pad := range w.Pads {
		if !pad.isClosedTo(c.Provider) || w.meetsPad(p, pad.withWays(p)) == apart {
			continue
		}
		if len(w.forks) > 0 || w.padMayHaveStood(n, c.span()) {
			ids = append(ids, pad.ID)
		}
	}
	return ids
}

// judgeClosedPads checks the pads that a refusal or a dry run names.
func (w *worker) judgeClosedPads(c *call, what lazy) {
	if c.Obstacles.ClosedPads == nil || w.options.Shared {
		return
	}
	var possible []string
	if c.Ask != nil && c.Ask.Priority == 0 {
		possible = w.padsInTheWay(prepare(c.Ask.offered(c.Obstacles.Alternative)), c)
	}
	for _, id := range c.Obstacles.ClosedPads {
		if !slices.Contains(possible, id) {
			w.broke(Pads, "pad %s cannot have kept out %v", id, what)
		}
	}
}
