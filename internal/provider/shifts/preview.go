package shifts

// This file says what a shift would do, and changes nothing.

import (
	"context"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/rules/index"
)

// Preview is a dry run of a new shift. It does not look for later slots: a flight that would look for one is kept, with MayMove.
func (d *Desk) Preview(ctx context.Context, c access.Caller, name string, r Request) (*client.Shift, error) {
	t, err := d.begin(ctx, writes.Call{}, c, name, r)
	if err != nil {
		return nil, err
	}
	t.head.Mark = 1 // What an earlier shift of this name has moved could move again.
	if err := d.logs.FreshLogs(ctx); err != nil {
		return nil, err
	}
	set, unnamed, err := t.choose(ctx)
	if err == nil {
		err = t.refuse(ctx, set)
	}
	if err != nil {
		return nil, err
	}
	members, open, err := t.muster(ctx, set)
	if err != nil {
		return nil, err
	} else if t.foresee(ctx, open) != nil {
		return nil, fail.ErrTooLong
	}
	answer := t.describe(name, members, unnamed, true)
	answer.Preview = t.previewOf(members)
	return answer, nil
}

// foresee gives each member the verdict that it would get if nothing else changed.
func (t *try) foresee(ctx context.Context, open []*member) error {
	batches, err := t.order(ctx, open)
	if err != nil {
		return err
	}
	going := map[index.ID]*member{}
	for _, m := range slices.Concat(batches...) {
		going[m.ID] = m
	}
	// behind lists, for each member, those whose new plans overlap its old one.
	behind := map[*member][]*member{}
	var staying []*member
	for _, m := range slices.Concat(batches...) {
		admission.Of(ctx).Yield()
		ahead, err := t.foreseeAlone(ctx, m, going)
		if err != nil {
			return err
		}
		for _, other := range ahead {
			behind[other] = append(behind[other], m)
		}
		if t.foreseeYielding(m); m.verdict.Outcome != index.Done {
			staying = append(staying, m)
		}
	}
	for ; len(staying) > 0; staying = staying[1:] {
		for _, m := range behind[staying[0]] {
			if m.verdict.Outcome != index.Done || m.yields {
				continue
			}
			m.verdict = index.Blocked(staying[0].entry)
			if t.foreseeYielding(m); m.verdict.Outcome != index.Done {
				staying = append(staying, m)
			}
		}
	}
	for _, m := range going {
		m.verdict.Outranks = slices.DeleteFunc(m.verdict.Outranks, func(e *index.Entry) bool {
			return going[e.ID] != nil && going[e.ID].verdict.Outcome == index.Done
		})
	}
	return nil
}

// foreseeYielding marks a blocked member that would yield. One that would be cancelled is then in no other's way.
func (t *try) foreseeYielding(m *member) {
	if m.yields = m.verdict.Outcome == index.Refused && t.mayYield(m); m.yields && t.CancelBlocked {
		after := *m.entry
		after.State = index.Cancelled
		m.verdict = &index.Verdict{Outcome: index.Done, Entry: &after}
	}
}

// foreseeAlone gives a member its verdict in a sky without the old plans of those that are going, and returns the ones that it needs to go.
func (t *try) foreseeAlone(ctx context.Context, m *member, going map[index.ID]*member) (ahead []*member, _ error) {
	after := *m.entry
	m.verdict = &index.Verdict{Outcome: index.Done, Entry: &after}
	if t.ByUS == 0 {
		after.State = index.Cancelled
		return nil, nil
	}
	change, reader := t.head.Change(m.entry), t.index.Reader(ctx)
	change.AnswerBy = t.proposer.AnswerBy()
	after.Plan, after.Delay = change.Plan, after.Delay+t.ByUS
	v, err := reader.Check(t.proposer.Provider, change)
	if err != nil {
		return nil, err
	}
	standing, err := reader.Standing(m.entry)
	if err != nil {
		return nil, err
	}
	spared, err := m.mustSpare(reader, v.Outranks)
	if err != nil {
		return nil, err
	}
	blockers := slices.DeleteFunc(slices.Concat(v.Conflicts, spared), func(e *index.Entry) bool {
		if other := going[e.ID]; other != nil {
			ahead = append(ahead, other)
			return true
		}
		return false
	})
	for _, flag := range standing.Flags { // A member that outranks it now still does once both have moved.
		if going[flag.ID] != nil {
			blockers = append(blockers, flag)
		}
	}
	switch {
	case len(blockers) > 0:
		m.verdict = index.Blocked(blockers...)
	case len(v.ClosedRegions) > 0, v.Outcome != index.Refused && v.Outcome != index.Deferred && v.Outcome != index.Done:
		m.verdict, v.Conflicts = v, nil
	default:
		m.verdict.Outranks = v.Outranks
	}
	return ahead, nil
}
