package provider

// This file keeps a timeline for each of the provider's flights.
//
// Every node notes the steps that it sees, and holds them until the book has them. The
// book's leader writes them a few times a second, so a clearance waits for none of this.
// It may have passed over some by a snapshot, so any node writes those that it has held for long.
// Each step names the one before, so a timeline shows where any is missing, as when all
// the provider's nodes were away and caught up from a snapshot. That chain also tells
// which of the steps that were written on a bare majority have since been undone.

import (
	"context"
	"encoding/hex"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/news"
	"github.com/airpact/airpact/internal/provider/receipt"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	timelineInterval = 250 * time.Millisecond
	// unsureAfter is how long a step waits to be certified before it is written all the same.
	unsureAfter = second
	// leaderTurns is for how many intervals a node leaves a step to the book's leader.
	leaderTurns = 20
	// heldStepBytes bounds the steps that wait for the book. Past it, the oldest are dropped.
	heldStepBytes = 32 << 20
	// stepBatchBytes bounds one transaction, so that clearances never wait long behind it.
	stepBatchBytes = 64 << 10
	// textPerByte is about how much longer a plan is as JSON.
	textPerByte = 3
)

// heldStep is a step that the book may lack. It keeps entries, so that noting one barely delays the log.
type heldStep struct {
	old, entry, flag *index.Entry
	// lifted is set if the flag has gone, to a cursor after it was raised and no later than its return.
	lifted uint64
	// at is its date, and atLatest is later if that was in doubt.
	at, atLatest int64
	lateness
	// sure is set once it is certified.
	sure atomic.Bool
	// turns is how often stepSaver has found it due.
	turns int
}

func (h *heldStep) size() int {
	if h.setsPlan() {
		return 256 + h.entry.Plan.SizeBytes()
	}
	return 256
}

// cursor is that of the last change on which the step rests.
func (h *heldStep) cursor() uint64 {
	if h.flag != nil {
		return max(h.entry.Cursor, h.flag.Cursor, h.lifted)
	}
	return h.entry.Cursor
}

func (h *heldStep) setsPlan() bool {
	return h.flag == nil && (h.old == nil || h.old.Fingerprint != h.entry.Fingerprint || h.old.Plan != h.entry.Plan)
}

func (h *heldStep) event() string {
	switch old, e := h.old, h.entry; {
	case h.lifted > 0:
		return ""
	case h.flag != nil:
		return "flagged"
	case old == nil:
		return "filed"
	case h.setsPlan():
		return "changed"
	case e.State == index.Activated && old.State > index.Activated:
		return "recovered"
	case e.State != old.State:
		return e.State.String()
	case e.Custodian != old.Custodian:
		return "handoff"
	}
	return "" // A hazard has moved its expiry. It is kept as a link, and not shown.
}

func (h *heldStep) record() *records.Step {
	e := h.entry
	s := &records.Step{Step: stepTo(e, h.event()), Cursor: h.cursor(), Lifted: h.lifted > 0, Flight: e.ID}
	s.At = time.UnixMicro(h.at).UTC()
	if latest := h.latest(); latest > h.at {
		s.AtLatest = time.UnixMicro(latest).UTC()
	}
	if h.old != nil {
		s.After, s.Follows = h.old.Cursor, records.Mark(stepTo(h.old, ""))
	}
	if h.setsPlan() {
		s.Plan = e.Plan
	}
	if h.flag != nil {
		s.Flag = &client.Flag{Reason: FlagReason(h.flag), Reservation: h.flag.ID.String()}
	}
	return s
}

func stepTo(e *index.Entry, event string) client.Step {
	return client.Step{Event: event, State: e.State.String(), Token: e.Token.String(), Custodian: e.Custodian, Priority: e.Priority}
}

// Steps notes the steps of one provider's flights. It is an index.Observer, and is
// made before the log is replayed, so that it sees again what a crash interrupted.
type Steps struct {
	provider string
	index    *index.Index
	// latest, once the provider has started, returns the latest time that it can be.
	latest atomic.Pointer[func() int64]

	mu    sync.Mutex
	held  []*heldStep
	late  []*heldStep // those whose lateness has yet to be narrowed, in order
	bytes int
	dates changeDates
}

// NoteSteps starts to follow an index, for Config.Steps.
func NoteSteps(x *index.Index, provider string) *Steps {
	s := &Steps{provider: provider, index: x}
	x.Observe(s)
	return s
}

// Changed implements index.Observer.
func (s *Steps) Changed(c index.Change) {
	e := c.New
	if e == nil {
		e = c.Closed
	}
	at, atLatest := s.index.Dated()
	s.mu.Lock()
	s.dates.note(c.Cursor, at)
	s.mu.Unlock()
	if records.IsFlightOf(s.provider, e) {
		s.add(&heldStep{old: c.Old, entry: e, at: at, atLatest: atLatest})
	}
}

// Reset implements index.Observer.
func (s *Steps) Reset(index.Position) {
	s.drop(func(h *heldStep) bool { return !h.sure.Load() })
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dates, s.late = changeDates{}, nil
}

func (s *Steps) add(h *heldStep) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h.flag != nil {
		h.at, h.atLatest = s.dates.ofFlag(h, s.index.Present())
	} else {
		s.noteLateness(h)
	}
	s.held, s.bytes = append(s.held, h), s.bytes+h.size()
	for s.bytes > heldStepBytes {
		s.bytes -= s.held[0].size()
		s.held[0], s.held = nil, s.held[1:]
	}
	s.late = s.late[max(0, len(s.late)-len(s.held)):]
}

// noteLifted notes the flags that a live flight has lost between two pieces of news, so that its
// timeline can tell a flag that returns from one that a node has found again.
func (s *Steps) noteLifted(was, now news.News) {
	if now.Entry.State.Closed() {
		return
	}
	standing, hazards := map[index.ID]bool{}, 0
	for _, flag := range now.Flags {
		standing[flag.ID] = true
	}
	for _, flag := range was.Flags {
		if standing[flag.ID] {
			continue
		} else if flag.Kind == index.Hazard {
			hazards++
		}
		lifted := max(was.Entry.Cursor, flag.Cursor) + 1
		if cause := s.index.Get(flag.ID); cause != nil {
			lifted = max(lifted, cause.Cursor)
		}
		if flag.Kind != index.Hazard || hazards <= maxHazardSteps {
			s.add(&heldStep{entry: now.Entry, flag: flag, lifted: lifted})
		}
	}
}

func (s *Steps) drop(gone func(*heldStep) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = slices.DeleteFunc(s.held, func(h *heldStep) bool {
		if !gone(h) {
			return false
		}
		s.bytes -= h.size()
		return true
	})
}

func (s *Steps) matching(wanted func(*heldStep) bool) (found []*heldStep) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.held {
		if wanted(h) {
			found = append(found, h)
		}
	}
	return found
}

// dueSteps returns the held steps that are certified, and the changes that have waited long enough for that.
func (p *Provider) dueSteps() []*heldStep {
	lineage, waited := p.Lineage(), p.index.Present()-unsureAfter
	due := p.steps.matching(func(*heldStep) bool { return true })
	sure := slices.DeleteFunc(slices.Clone(due), func(h *heldStep) bool { return !p.log.IsCertified(h.cursor()) })
	if lineage.ended() {
		return nil
	}
	for _, h := range sure {
		h.sure.Store(true)
	}
	return slices.DeleteFunc(due, func(h *heldStep) bool { return !h.sure.Load() && (h.flag != nil || h.at > waited) })
}

// stepSaver returns the duty that lets go of the steps that the book has, and writes the rest.
func (p *Provider) stepSaver(ctx context.Context) func() {
	p.steps.latest.Store(new(p.proposer.Latest))
	upToDate := false // The last turn wrote all that was due.
	return func() {
		now, leads := p.index.Now(), p.book.IsLeader()
		due := p.dueSteps()
		missed := func(h *heldStep) bool { return h.turns >= leaderTurns }
		writes := leads || slices.ContainsFunc(due, missed) && p.bookIsFresh(ctx)
		done, expired := make(map[*heldStep]bool, len(due)), now-p.Access.RetentionUS()
		var batch []*heldStep
		var txn book.Txn
		size := 0
		for i, h := range due {
			step := h.record()
			step.Unsure = !h.sure.Load()
			done[h] = max(h.at, h.atLatest) < expired || (!upToDate || h.flag != nil) && p.records.HasStep(step)
			if h.turns++; writes && !done[h] && !h.mayNarrow() && (leads || missed(h)) {
				batch, txn.Puts, size = append(batch, h), append(txn.Puts, step.Put()), size+h.size()
			}
			if len(batch) > 0 && (size >= stepBatchBytes || i == len(due)-1) {
				writes = p.saveSteps(ctx, txn) == nil
				for _, saved := range batch {
					done[saved] = writes
				}
				batch, txn, size = nil, book.Txn{}, 0
			}
		}
		upToDate = leads && writes && !slices.ContainsFunc(due, (*heldStep).mayNarrow)
		p.steps.drop(func(h *heldStep) bool { return done[h] })
	}
}

func (p *Provider) bookIsFresh(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
	defer cancel()
	return p.book.Barrier(ctx) == nil
}

func (p *Provider) saveSteps(ctx context.Context, txn book.Txn) error {
	ctx, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
	defer cancel()
	return p.book.Do(ctx, txn)
}

// Timeline returns a page of the steps of the caller's flight.
func (p *Provider) Timeline(ctx context.Context, c Caller, flight, page string) (*client.Timeline, error) {
	e, err := p.freshFlight(ctx, c, flight)
	if err != nil {
		return nil, err
	}
	return p.timeline(ctx, e, page)
}

// ReservationTimeline is Timeline for any flight of this provider.
func (p *Provider) ReservationTimeline(ctx context.Context, id index.ID, page string) (*client.Timeline, error) {
	if err := p.Fresh(ctx); err != nil {
		return nil, err
	}
	e, err := p.find(ctx, id)
	if err != nil {
		return nil, err
	}
	if e == nil {
		return nil, notFound("flight")
	}
	return p.timeline(ctx, e, page)
}

// timeline's page holds the cursor of the last change that was shown, and the place of the last step.
func (p *Provider) timeline(ctx context.Context, e *index.Entry, page string) (*client.Timeline, error) {
	number, digits, _ := strings.Cut(page, ".")
	last, badNumber := strconv.ParseUint(number, 10, 64)
	after, badDigits := hex.DecodeString(digits)
	if page != "" && (badNumber != nil || badDigits != nil) {
		return nil, invalid("page", "is not the next of an earlier page")
	}
	steps, more, err := p.stepsAfter(ctx, e.ID, string(after))
	if err != nil {
		return nil, err
	}
	standing, err := p.standingSteps(e, steps)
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
		out.Steps = append(out.Steps, stepTo(e, "unrecorded"))
	}
	return out, nil
}

// link names one change of a flight, in one lineage.
type link struct {
	cursor  uint64
	version string
}

// standingSteps returns the changes that are known to have led to e, if any step of a page is unsure.
func (p *Provider) standingSteps(e *index.Entry, page []*records.Step) (map[link]bool, error) {
	if !slices.ContainsFunc(page, func(s *records.Step) bool { return s.Unsure }) {
		return map[link]bool{}, nil
	}
	before, sure := map[link]link{}, []link{{e.Cursor, records.Mark(stepTo(e, ""))}}
	note := func(s *records.Step) bool {
		if at := (link{s.Cursor, records.Mark(s.Step)}); s.Flag == nil {
			before[at] = link{s.After, s.Follows}
			if !s.Unsure {
				sure = append(sure, at)
			}
		}
		return true
	}
	for _, h := range p.steps.matching(func(h *heldStep) bool { return h.entry.ID == e.ID }) {
		note(h.record())
	}
	if err := p.records.Steps(e.ID, "", note); err != nil {
		return nil, unavailable(theBook, err)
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
func (p *Provider) stepsAfter(ctx context.Context, flight index.ID, after string) (page []*records.Step, more bool, err error) {
	found := map[string]*records.Step{}
	for _, h := range p.steps.matching(func(h *heldStep) bool { return h.entry.ID == flight }) {
		if step := h.record(); step.Place() > after {
			found[step.Place()] = step
		}
	}
	if err := p.FreshBook(ctx); err != nil {
		return nil, false, err
	}
	if err := admission.Of(ctx).WorkLong(); err != nil { // A page may hold many plans.
		return nil, false, Explain(err)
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
	if err := p.records.Steps(flight, after, inBook); err != nil {
		return nil, false, unavailable(theBook, err)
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
