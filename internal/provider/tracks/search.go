package tracks

// This file finds the drones that were in an area.

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	maxSearchMS = 24 * 60 * 60_000
	// pagePieces keeps a page to some tens of milliseconds.
	pagePieces = 20_000
	// briefMS is how far a run is carried on, to meet the next piece's.
	briefMS = 2_000
)

// Flown returns a page of the flights whose drones may have been in an area during its time. Pages may repeat a flight.
func (k *Keeper) Flown(ctx context.Context, area *geo.Plan, page string) (*client.Flown, error) {
	start, end := area.Times(0)
	if start == geo.Always || end == geo.Forever || (end-start)/1000 > maxSearchMS {
		return nil, fail.Invalid("area", "must have a start and an end, at most a day apart")
	}
	during := span{start / 1000, end / 1000}
	// Nothing says where a drone was between two pieces but the points at their ends.
	near := span{during.from - silenceMS, during.until + silenceMS}
	keys := book.Range{Start: slotKey((near.from - pieceSpanMS) / slotMS), End: slotKey(near.until/slotMS + 1)}
	if page != "" {
		after, err := hex.DecodeString(page)
		if err != nil || !strings.HasPrefix(string(after), piecePrefix) {
			return nil, fail.Invalid("page", "is not the next of an earlier page")
		}
		keys = keys.After(string(after))
	}
	now := k.config.Proposer.Time()
	awaited := k.courier.awaited(now / 1000) // The book gains reports before they cease to be awaited, so this comes first.
	h, err := k.hold(ctx, now, func(_ index.ID, s span) bool { return page == "" && s.meets(near) })
	if err != nil {
		return nil, err
	}
	out := &client.Flown{Reservations: []string{}, Lost: []client.Period{}}
	if page == "" {
		past := span{during.from, min(max(during.until, during.from+1), now/1000)}
		unheard, err := k.unheard(past, h.heard)
		if err != nil {
			return nil, fail.Unavailable(fail.TheBook, err)
		}
		for _, lost := range past.without(past.without(append(unheard, awaited...))) { // That merges them.
			out.Lost = append(out.Lost, lost.period())
		}
	}
	var damage error
	s := search{area, during}
	look := func(key string, value []byte) {
		id, p, ok := parsePiece(key, value)
		if !ok {
			damage = records.ErrDamaged
		} else if s.meetsPiece(p) {
			out.Reservations = append(out.Reservations, uuid.UUID(id).String())
		}
	}
	for _, put := range h.pieces {
		look(put.Key, put.Value)
	}
	pieces := 0
	err = k.book.Scan(keys, func(key string, value []byte) bool {
		look(key, value)
		if pieces++; pieces == pagePieces {
			out.Next = hex.EncodeToString([]byte(key))
		}
		return out.Next == ""
	})
	if err := cmp.Or(err, damage); err != nil {
		return nil, fail.Unavailable(fail.TheBook, err)
	}
	slices.Sort(out.Reservations)
	out.Reservations = slices.Compact(out.Reservations)
	return out, nil
}

type search struct {
	area   *geo.Plan
	during span
}

// meetsPiece also covers the step from one piece to the next. It carries each run on for
// briefMS at both ends, and takes those ends for the drone's place through any longer step.
func (s search) meetsPiece(p piece) bool {
	for _, r := range p.runs {
		first, last := r.first(), r.last()
		before, after := first, last
		before.ms, after.ms = first.ms-silenceMS/2, last.ms+silenceMS/2
		if s.meetsLine(before, first) || s.meetsLine(last, after) {
			return true
		}
		if len(r) > 1 && (s.meetsLine(between(first, r[1], first.ms-briefMS), first) || s.meetsLine(last, between(r[len(r)-2], last, last.ms+briefMS))) {
			return true
		}
		for i := 1; i < len(r); i++ {
			if s.meetsLine(r[i-1], r[i]) {
				return true
			}
		}
	}
	return false
}

// meetsLine halves a line until the circle round it misses the area, or is small.
func (s search) meetsLine(a, b point) bool {
	from, until := max(a.ms, s.during.from), min(b.ms, s.during.until)
	if from > until {
		return false
	}
	a, b = between(a, b, from), between(a, b, until)
	middle, reachM := between(a, b, (from+until)/2), apartM(a, b)
	round, err := geo.NewPlan([]geo.Volume{{
		Center: middle.place(), RadiusM: reachM + ErrorM, End: 1e6,
		FloorM: max(float64(min(a.alt, b.alt))/10-ErrorM, geo.MinAltitudeM), CeilingM: min(float64(max(a.alt, b.alt))/10+ErrorM, geo.MaxAltitudeM),
	}})
	switch {
	case err == nil && !geo.OverlapInSpace(s.area, 0, round, 0):
		return false
	case reachM <= 1, until-from <= 1:
		return true
	}
	return s.meetsLine(a, middle) || s.meetsLine(middle, b)
}
