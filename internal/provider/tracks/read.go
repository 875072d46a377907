package tracks

// This file puts a flight's pieces together.

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// pieceSpanMS is more than a piece can span: a buffer's patience, and reports that are dated early and late.
	pieceSpanMS = 3 * 60_000
	// aroundMS is how long before and after a flight its reports are looked for. A drone may report before its activation, and after its end.
	aroundMS = 24 * 60 * 60_000
)

// Track returns that of the caller's flight.
func (k *Keeper) Track(ctx context.Context, c access.Caller, flight string) (*client.Track, error) {
	e, err := k.config.Flights.Fresh(ctx, c, flight)
	if err != nil {
		return nil, err
	}
	return k.track(ctx, e)
}

// ReservationTrack is Track for any flight of this provider.
func (k *Keeper) ReservationTrack(ctx context.Context, id index.ID) (*client.Track, error) {
	if err := k.config.Logs.Fresh(ctx); err != nil {
		return nil, err
	}
	e, err := k.config.Flights.Find(ctx, id)
	if err != nil {
		return nil, err
	}
	if e == nil {
		return nil, fail.NotFound("flight")
	}
	return k.track(ctx, e)
}

// held is what a node has in memory at one moment. It is read before the book, since a piece moves only that way.
type held struct {
	pieces []book.Put
	heard  []span
}

func (k *Keeper) inMemory(now int64, wanted func(index.ID, span) bool) (h held) {
	var open []batch
	k.mu.Lock()
	h.heard = k.heardUpTo(now / 1000)
	for _, s := range k.unsaved {
		if wanted(s.flight, span{s.firstMS, s.firstMS + pieceSpanMS}) {
			h.pieces = append(h.pieces, s.Put)
		}
	}
	for i := range k.shards {
		s := &k.shards[i]
		s.mu.Lock()
		for name, b := range s.buffers {
			if wanted(name.flight, span{b.earliestMS, b.latestMS + 1}) {
				open = append(open, batch{name.flight, slices.Clone(b.reports), b.crowded})
			}
		}
		s.mu.Unlock()
	}
	k.mu.Unlock()
	for _, b := range open {
		put, _ := seal(b.flight, b.reports, b.crowded)
		h.pieces = append(h.pieces, put)
	}
	return h
}

// hold takes the wanted flights' pieces, and passes the book's barrier. That wait ends the call's turn, so it takes another for the book's scan.
func (k *Keeper) hold(ctx context.Context, now int64, wanted func(index.ID, span) bool) (h held, _ error) {
	if err := admission.Of(ctx).WorkLong(); err != nil {
		return h, fail.Explain(err)
	}
	h = k.inMemory(now, wanted)
	if err := k.config.Logs.FreshBook(ctx); err != nil {
		return h, err
	}
	return h, fail.Explain(admission.Of(ctx).WorkLong())
}

func (k *Keeper) track(ctx context.Context, e *index.Entry) (*client.Track, error) {
	now := k.config.Proposer.Time()
	owed := k.courier.owed()
	h, err := k.hold(ctx, now, func(id index.ID, _ span) bool { return id == e.ID })
	if err != nil {
		return nil, err
	}
	if err := k.config.Timelines.AwaitChanges(ctx, e.Cursor); err != nil {
		return nil, err
	}
	spells, err := k.config.Timelines.Spells(e, now)
	if err != nil {
		return nil, err
	}
	t := &client.Track{Reservation: uuid.UUID(e.ID).String(), ErrorM: ErrorM, Legs: []client.TrackLeg{}, Gaps: []client.TrackGap{}}
	named, err := k.records.Any(e.ID)
	if err != nil {
		return nil, fail.Unavailable(fail.TheBook, err)
	} else if named != nil {
		t.Operator, t.Flight = named.Operator, named.Flight
	}
	aloft := span{e.StateSince / 1000, e.StateSince / 1000}
	if len(spells) > 0 {
		aloft = span{spells[0].From / 1000, spells[len(spells)-1].Until / 1000}
	}
	planStart, planEnd := e.Plan.Span()
	search := span{min(aloft.from, planStart/1000, now/1000) - aroundMS, min(max(aloft.until, planEnd/1000)+aroundMS, now/1000+pieceSpanMS)}
	unheard, err := k.unheard(search, h.heard) // The book gains pieces before it vouches for them, so this comes first.
	if err != nil {
		return nil, fail.Unavailable(fail.TheBook, err)
	}
	unheard = append(unheard, owed...)
	runs, crowded, err := k.runsOf(e.ID, search, h.pieces)
	if err != nil {
		return nil, fail.Unavailable(fail.TheBook, err)
	}
	var covered []span
	for _, leg := range join(runs, unheard) {
		t.Legs, covered = append(t.Legs, leg.shown()), append(covered, span{leg.first().ms, leg.last().ms})
		aloft = span{min(aloft.from, leg.first().ms), max(aloft.until, leg.last().ms)} // A drone may fly on after a cancellation.
	}
	gaps := slices.DeleteFunc(aloft.without(covered), func(gap span) bool { return gap.until-gap.from <= silenceMS && !gap.isLost(unheard) })
	for _, gap := range append(gaps, crowded...) {
		t.Gaps = append(t.Gaps, client.TrackGap{Period: gap.period(), Lost: true})
	}
	slices.SortFunc(t.Gaps, func(a, b client.TrackGap) int { return a.From.Compare(b.From) })
	return t, nil
}

// isLost reports whether a hole, however short, may hide reports, since no node vouches for all of it.
func (s span) isLost(unheard []span) bool { return slices.ContainsFunc(unheard, s.meets) }

func (s span) period() client.Period { return records.Period(s.from*1000, s.until*1000) }

// runsOf returns a flight's runs, and the times of its pieces that lack reports.
func (k *Keeper) runsOf(id index.ID, search span, held []book.Put) (runs []run, crowded []span, err error) {
	seen := map[string]bool{}
	add := func(key string, value []byte) bool {
		_, p, ok := parsePiece(key, value)
		if !ok {
			err = records.ErrDamaged
		} else if !seen[key] {
			if runs = append(runs, p.runs...); p.crowded {
				crowded = append(crowded, p.span())
			}
		}
		seen[key] = true
		return ok
	}
	for _, put := range held {
		add(put.Key, put.Value)
	}
	for slot := search.from / slotMS; slot <= search.until/slotMS && err == nil; slot++ {
		unread := k.book.Scan(book.Prefix(slotKey(slot)+string(id[:])), add)
		err = cmp.Or(err, unread)
	}
	return runs, crowded, err
}

// join leaves out each run for which a longer one stands, and chains the others, but not across a loss.
func join(runs []run, unheard []span) (legs []run) {
	slices.SortStableFunc(runs, func(a, b run) int {
		return cmp.Or(cmp.Compare(a.first().ms, b.first().ms), cmp.Compare(b.last().ms, a.last().ms))
	})
	var open []int // the legs that a later run could still meet
	for _, r := range runs {
		open = slices.DeleteFunc(open, func(i int) bool { return legs[i].last().ms < r.first().ms-silenceMS })
		if slices.ContainsFunc(open, func(i int) bool { return legs[i].standsFor(r) }) {
			continue
		}
		goesOn := func(i int) bool {
			return r.first().follows(legs[i].last()) && !span{legs[i].last().ms, r.first().ms}.isLost(unheard)
		}
		if at := slices.IndexFunc(open, goesOn); at >= 0 {
			legs[open[at]] = append(legs[open[at]], r...)
		} else {
			legs, open = append(legs, slices.Clone(r)), append(open, len(legs))
		}
	}
	return legs
}

// at returns where r puts the drone at a time within it.
func (r run) at(ms int64) point {
	i := sort.Search(len(r)-1, func(i int) bool { return r[i].ms >= ms })
	return between(r[max(i-1, 0)], r[i], ms)
}

// speaksFor reports whether r has the source of a report, and is trusted no less.
func (r run) speaksFor(p point) bool {
	return r.first().source == p.source && (p.unverified || !r.first().unverified)
}

// standsFor reports whether r is within the tolerance of another run all through that. Both are straight between their points.
func (r run) standsFor(other run) bool {
	from, until := other.first().ms, other.last().ms
	if !r.speaksFor(other.first()) || from < r.first().ms || until > r.last().ms {
		return false
	}
	within := r[sort.Search(len(r), func(i int) bool { return r[i].ms >= from }):sort.Search(len(r), func(i int) bool { return r[i].ms > until })]
	return !slices.ContainsFunc(slices.Concat(within, other), func(p point) bool { return apartM(r.at(p.ms), other.at(p.ms)) > toleranceM })
}

func (r run) shown() client.TrackLeg {
	leg := client.TrackLeg{Source: int(r.first().source), Unverified: r.first().unverified}
	for _, p := range r {
		at := p.place()
		leg.Points = append(leg.Points, client.TrackPoint{
			Time: time.UnixMilli(p.ms).UTC(), Point: client.LngLat{at.Lng, at.Lat}, AltitudeM: float64(p.alt) / 10, OnGround: p.onGround,
		})
	}
	return leg
}
