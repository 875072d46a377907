package provider

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/charter"
	"github.com/airpact/airpact/internal/geo"
	"github.com/airpact/airpact/internal/index"
)

// Obstacles is what stands in a plan's way. Its lists are whole.
type Obstacles struct {
	// Conflicts block the plan, and Missed are what its key lacked. Both are sorted by ID.
	Conflicts, Missed []*index.Entry
	// Plan is the one that the lists are about, for index.Meetings.
	Plan          *geo.Plan
	ClosedRegions []string
	// EarliestDelayUS is the least delay of the plan as asked that would clear it, if one was found.
	EarliestDelayUS *int64
}

// Check is a dry run of File. flight may be "", or names the flight whose own
// plan is not in the way. A plan that would be cleared has only EarliestDelayUS.
func (p *Provider) Check(ctx context.Context, c Caller, flight string, r *Request) (*Obstacles, error) {
	commit := &index.Commit{Priority: r.Priority, Plan: r.Plan, Window: r.WindowUS}
	err := r.check(c)
	if err == nil && flight != "" {
		commit.ID, err = p.flightID(ctx, c, flight)
	}
	if err != nil {
		return nil, err
	}
	commit.LeavesDrone = p.leavesDrone(commit.ID, commit.Plan)
	v, err := p.dryRun(ctx, commit)
	if err != nil {
		return nil, err
	}
	return p.obstacles(v, commit), nil
}

// CheckCommit is a dry run of Commit.
func (p *Provider) CheckCommit(ctx context.Context, c Caller, id index.ID, r *Request) (*Obstacles, error) {
	commit, err := p.rawCommit(c, id, r)
	if err != nil {
		return nil, err
	}
	v, err := p.dryRun(ctx, commit)
	if err != nil {
		return nil, err
	}
	key := make(map[index.Token]bool, len(commit.Key))
	for _, token := range commit.Key {
		key[token] = true
	}
	overlapped := slices.Concat(v.Conflicts, v.Flags, v.Outranks)
	slices.SortFunc(overlapped, func(a, b *index.Entry) int { return a.ID.Compare(b.ID) })
	v.Missed = slices.DeleteFunc(slices.Compact(overlapped), func(e *index.Entry) bool { return key[e.Token] })
	return p.obstacles(v, commit), nil
}

func (p *Provider) dryRun(ctx context.Context, commit *index.Commit) (*index.Verdict, error) {
	if err := p.Fresh(ctx); err != nil {
		return nil, err
	}
	v := p.index.Check(p.id, commit)
	if v.Outcome != index.Done && v.Outcome != index.Refused {
		return nil, p.refusal(v, commit)
	}
	return v, nil
}

func (p *Provider) obstacles(v *index.Verdict, commit *index.Commit) *Obstacles {
	o := &Obstacles{Conflicts: v.Conflicts, Missed: v.Missed, Plan: commit.Plan.Shift(v.Delay), ClosedRegions: v.ClosedRegions}
	if len(v.Conflicts) == 0 && len(v.ClosedRegions) == 0 && !v.WindowFull {
		o.EarliestDelayUS = &v.Delay
	} else if delay, ok := p.index.EarliestDelay(p.id, commit); ok && p.admitted(commit, delay) {
		o.EarliestDelayUS = &delay
	}
	return o
}

// admitted reports whether every region's terms let the plan in at a delay.
func (p *Provider) admitted(commit *index.Commit, delay int64) bool {
	hasTerms := func(member charter.Provider) bool { return len(p.index.Terms(member.ID)) > 0 }
	if !slices.ContainsFunc(p.index.Charter().Providers, hasTerms) {
		return true
	}
	later := &index.Commit{ID: commit.ID, Priority: commit.Priority, Plan: commit.Plan.Shift(delay)}
	return p.index.Check(p.id, later).Outcome == index.Done
}

// refusal explains a verdict on a commit that is not OK.
func (p *Provider) refusal(v *index.Verdict, commit *index.Commit) error {
	err := verdictError(v)
	e, _ := errors.AsType[*Error](err)
	if v.Outcome == index.WrongState {
		e.Code, e.Field = "leaves_drone", "volumes"
	} else if v.Outcome == index.Refused {
		e.Code, e.Obstacles = refusalCode(v), p.obstacles(v, commit)
	} else if field, _, named := strings.Cut(v.Reason, ": "); named && !strings.Contains(field, " ") {
		e.Field = field
	}
	return e
}

func (p *Provider) activationRefusal(v *index.Verdict) error {
	if v.Outcome != index.Refused {
		return verdictError(v)
	}
	e := failure(http.StatusConflict, "flagged", "%s", v.Reason)
	e.Obstacles = p.obstacles(v, &index.Commit{ID: v.Entry.ID, Priority: v.Entry.Priority, Plan: v.Entry.Plan})
	return e
}

func refusalCode(v *index.Verdict) string {
	switch {
	case v.WindowFull:
		return "window_full"
	case len(v.Conflicts) > 0:
		return "conflict"
	case len(v.ClosedRegions) > 0:
		return "region_closed"
	}
	return "missed_tokens"
}
