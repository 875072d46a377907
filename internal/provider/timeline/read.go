package timeline

// This file reads a timeline, from the book and from the steps that are still held.

import (
	"context"
	"encoding/hex"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/receipt"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// Timeline returns a page of the steps of the caller's flight.
func (k *Keeper) Timeline(ctx context.Context, c access.Caller, flight, page string) (*client.Timeline, error) {
	e, err := k.flights.Named(ctx, c, flight)
	if err != nil {
		return nil, err
	}
	return k.timeline(ctx, e, page)
}

// ReservationTimeline is Timeline for any flight of this provider.
func (k *Keeper) ReservationTimeline(ctx context.Context, id index.ID, page string) (*client.Timeline, error) {
	if err := k.logs.Fresh(ctx); err != nil {
		return nil, err
	}
	e, err := k.flights.Find(ctx, id)
	if err != nil {
		return nil, err
	}
	if e == nil {
		return nil, fail.NotFound("flight")
	}
	return k.timeline(ctx, e, page)
}

// timeline's page holds the cursor of the last change that was shown, and the place of the last step.
func (k *Keeper) timeline(ctx context.Context, e *index.Entry, page string) (*client.Timeline, error) {
	number, digits, _ := strings.Cut(page, ".")
	last, badNumber := strconv.ParseUint(number, 10, 64)
	after, badDigits := hex.DecodeString(digits)
	if page != "" && (badNumber != nil || badDigits != nil) {
		return nil, fail.Invalid("page", "is not the next of an earlier page")
	}
	if err := k.flights.NoteFlags(ctx, e.ID); err != nil {
		return nil, err
	}
	steps, more, err := k.stepsAfter(ctx, e.ID, string(after))
	if err != nil {
		return nil, err
	}
	standing, err := k.standingSteps(e, steps)
	if err != nil {
		return nil, err
	}
	out, flagged := &client.Timeline{Steps: []client.Step{}}, map[client.Flag]string{}
	for _, s := range steps {
		if s.Flag == nil && s.Cursor > e.Cursor { // It was undone, or has been taken since the flight was read.
			continue
		}
		if s.Unsure && (s.Cursor == last || !standing[link{s.Cursor, records.Mark(s.Step)}]) {
			continue
		}
		shown := s.Step
		if s.Plan != nil {
			shown.Volumes = receipt.VolumesOf(s.Plan)
		}
		switch {
		case s.Flag == nil:
			if s.After != last {
				out.Steps = append(out.Steps, client.Step{Event: "unrecorded"})
			}
			last = s.Cursor
		case s.Lifted:
			delete(flagged, *s.Flag)
		case flagged[*s.Flag] == s.Token: // A node that starts finds each standing flag again.
			continue
		default:
			flagged[*s.Flag] = s.Token
		}
		if shown.Event != "" {
			out.Steps = append(out.Steps, shown)
		}
	}
	if more {
		out.Next = strconv.FormatUint(last, 10) + "." + hex.EncodeToString([]byte(steps[len(steps)-1].Place()))
	} else if last < e.Cursor {
		out.Steps = append(out.Steps, StepTo(e, "unrecorded"))
	}
	return out, nil
}

// link names one change of a flight, in one lineage.
type link struct {
	cursor  uint64
	version string
}

// standingSteps returns the changes that are known to have led to e, if any step of a page is unsure.
func (k *Keeper) standingSteps(e *index.Entry, page []*records.Step) (map[link]bool, error) {
	if !slices.ContainsFunc(page, func(s *records.Step) bool { return s.Unsure }) {
		return map[link]bool{}, nil
	}
	before, sure := map[link]link{}, []link{{e.Cursor, records.Mark(StepTo(e, ""))}}
	note := func(s *records.Step) bool {
		if at := (link{s.Cursor, records.Mark(s.Step)}); s.Flag == nil {
			before[at] = link{s.After, s.Follows}
			if !s.Unsure {
				sure = append(sure, at)
			}
		}
		return true
	}
	for _, h := range k.steps.matching(func(h *heldStep) bool { return h.entry.ID == e.ID }) {
		note(h.record())
	}
	if err := k.records.Steps(e.ID, "", note); err != nil {
		return nil, fail.Unavailable(fail.TheBook, err)
	}
	standing := map[link]bool{}
	for _, at := range sure {
		for ; !standing[at]; at = before[at] {
			standing[at] = true
		}
	}
	return standing, nil
}

// stepsAfter returns a page of steps in order. It looks at those that are held
// before it looks in the book, since a step moves only that way.
func (k *Keeper) stepsAfter(ctx context.Context, flight index.ID, after string) (page []*records.Step, more bool, err error) {
	found := map[string]*records.Step{}
	for _, h := range k.steps.matching(func(h *heldStep) bool { return h.entry.ID == flight }) {
		if step := h.record(); step.Place() > after {
			found[step.Place()] = step
		}
	}
	if err := k.logs.FreshBook(ctx); err != nil {
		return nil, false, err
	}
	if err := admission.Of(ctx).WorkLong(); err != nil { // A page may hold many plans.
		return nil, false, fail.Explain(err)
	}
	size := 0
	full := func(s *records.Step) bool {
		size += records.PageBytes / records.PageSize
		if s.Plan != nil {
			size += textPerByte * s.Plan.SizeBytes()
		}
		return size >= records.PageBytes
	}
	inBook := func(s *records.Step) bool {
		if held := found[s.Place()]; held == nil || held.Flag != nil { // A held change may be about to replace one that was undone.
			found[s.Place()] = s
		}
		return !full(found[s.Place()])
	}
	if err := k.records.Steps(flight, after, inBook); err != nil {
		return nil, false, fail.Unavailable(fail.TheBook, err)
	}
	size = 0
	for _, place := range slices.Sorted(maps.Keys(found)) {
		page = append(page, found[place])
		if full(found[place]) {
			return page, true, nil
		}
	}
	return page, false, nil
}
