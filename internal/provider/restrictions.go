package provider

// This file publishes and lifts an authority's restrictions, and admits flights to them.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// Restrict publishes a restriction, or replaces all of the one whose token is given.
func (p *Provider) Restrict(ctx context.Context, c Caller, id index.ID, token string, plan *geo.Plan, notice index.Notice) (e *index.Entry, created bool, err error) {
	authority, err := p.authorityOf(ctx, c, id)
	if err != nil {
		return nil, false, err
	}
	if len(notice.Reason) > index.MaxReasonBytes {
		return nil, false, invalid("reason", "has %d bytes; the limit is %d", len(notice.Reason), index.MaxReasonBytes)
	}
	commit := p.restriction(authority, id, ifMatch(token), plan, notice)
	if err := p.refuseSuspended(ctx, c, id); err != nil {
		if e := p.index.Get(id); isForbidden(err) && e != nil && (commit.Repeats(e) && e.Authority == authority || token == "" && p.publishes(e, commit)) { // A repeat changes nothing.
			return e, false, nil
		}
		if earlier := p.grantedBefore(ctx, id); earlier != nil && isForbidden(err) && earlier.Entry.Authority == authority {
			return earlier.Entry, earlier.Outcome == index.Created, nil
		}
		return nil, false, err
	}
	e, created, err = p.commitRaw(ctx, replica.Urgent, commit)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status == http.StatusPreconditionRequired {
		e := p.index.Get(id)
		if earlier := p.recall(ctx); earlier != nil { // A repeat is judged by what its first try found.
			e = earlier.Entry
		}
		if e != nil && p.publishes(e, commit) {
			return e, false, nil
		}
	}
	return e, created, err
}

// publishes reports whether e is the restriction that a commit asks for, but for flights that it has admitted since.
func (p *Provider) publishes(e *index.Entry, c *index.Commit) bool {
	asked := index.Notice{Reason: noticeOf(e).Reason, Admits: c.Notice.Admits}
	return p.restriction(e.Authority, e.ID, index.Token{}, e.Plan, asked).Fingerprint == c.Fingerprint && e.Authority == c.Authority &&
		!slices.ContainsFunc(asked.Admits, func(id index.ID) bool { return !e.Admits(id) })
}

func (p *Provider) restriction(authority string, id index.ID, replaces index.Token, plan *geo.Plan, notice index.Notice) *index.Commit {
	notice.Admits = slices.Compact(slices.SortedFunc(slices.Values(notice.Admits), index.ID.Compare))
	asked := &Request{Plan: plan}
	if notice.Reason != "" || notice.Zone != "" || len(notice.Admits) > 0 { // An earlier release's request must still count as repeated.
		asked.Details = fmt.Appendf(nil, "%q%q%v", notice.Reason, notice.Zone, notice.Admits)
		asked.Details = append(asked.Details, notice.Schedule...)
	}
	return &index.Commit{
		ID: id, Kind: index.Restriction, Source: index.FromRaw, Authority: authority, Notice: &notice,
		IfMatch: replaces, Fingerprint: p.secret.fingerprint(id, asked), Plan: plan,
	}
}

// noticeOf returns a copy of the notice of e, which may be nil or have none.
func noticeOf(e *index.Entry) (notice index.Notice) {
	if e != nil && e.Notice != nil {
		notice = *e.Notice
		notice.Admits = slices.Clone(notice.Admits)
	}
	return notice
}

// Admit adds a reservation to those that a restriction admits, or takes it out, and leaves the rest as it is.
// token, if not "", must be the restriction's present one.
func (p *Provider) Admit(ctx context.Context, c Caller, id, reservation index.ID, token string, admitted bool) (*index.Entry, error) {
	authority, err := p.authorityOf(ctx, c, id)
	if err == nil && admitted {
		err = p.refuseSuspended(ctx, c, id)
		if e := p.index.Get(id); isForbidden(err) && e != nil && e.Authority == authority && e.Admits(reservation) && mayAdmit(e, reservation, token, true) {
			return e, nil // A repeat changes nothing.
		}
	}
	if err == nil {
		err = cmp.Or(p.holdIfPlain(ctx), p.Fresh(ctx))
	}
	if err == nil {
		err = p.mayCertify(ctx, id, func(e *index.Entry) bool { return e.Admits(reservation) == admitted })
	}
	if err != nil {
		return nil, err
	}
	var stale error // It is the answer even after attempts, since none of those took effect.
	v, err := p.decide(ctx, replica.Urgent, func(basis uint64, last *index.Verdict) (index.Command, error) {
		e := p.index.Get(id)
		if e == nil || e.Kind != index.Restriction {
			return nil, notFound("restriction")
		}
		if !mayAdmit(e, reservation, token, admitted) {
			stale = failure(http.StatusPreconditionFailed, "wrong_token", "the token is not the restriction's present one")
			return nil, stale
		}
		notice, replaces := noticeOf(e), e.Token
		notice.Admits = slices.DeleteFunc(notice.Admits, func(other index.ID) bool { return other == reservation })
		if admitted {
			notice.Admits = append(notice.Admits, reservation)
		}
		if len(notice.Admits) > index.MaxAdmits {
			return nil, invalid("admits", "a restriction may admit %d reservations; take out those that are over", index.MaxAdmits)
		}
		// What changes nothing goes into the log as a repeat, so that no late try can undo it.
		if e.Admits(reservation) == admitted && (last == nil || last.Outcome != index.NeedsToken) {
			replaces = index.Token{}
		}
		commit := p.restriction(authority, id, replaces, e.Plan, notice)
		commit.Basis = basis
		return commit, nil
	}, func(v *index.Verdict) bool {
		return isTemporary(v) || v.Outcome == index.WrongToken || v.Outcome == index.NeedsToken
	})
	if err != nil {
		return nil, cmp.Or(stale, err)
	}
	return v.Entry, verdictError(v)
}

// mayAdmit reports whether an admission, or its withdrawal, names e or is the repeat of the one that made e.
func mayAdmit(e *index.Entry, reservation index.ID, token string, admitted bool) bool {
	named := ifMatch(token)
	return token == "" || token == "*" || named == e.Token || named == e.Replaced && e.Admits(reservation) == admitted
}

// Lift removes a restriction, and returns its last version.
func (p *Provider) Lift(ctx context.Context, c Caller, id index.ID, token string) (*index.Entry, error) {
	authority, err := p.authorityOf(ctx, c, id)
	if err == nil {
		err = p.mayCertify(ctx, id, func(*index.Entry) bool { return false })
	}
	if err != nil {
		return nil, err
	}
	return p.removeRaw(ctx, id, token, authority)
}

// authorityOf names the authority that a caller speaks for. The provider's own
// credential speaks for the one that published id, or else the first that it vouches for.
func (p *Provider) authorityOf(ctx context.Context, c Caller, id index.ID) (string, error) {
	if c.Authority != "" {
		return c.Authority, nil
	}
	if !c.Provider {
		return "", forbidden("only an authority that the charter names may publish or lift a restriction")
	}
	if err := p.Fresh(ctx); err != nil {
		return "", err
	}
	if e := p.index.Get(id); e != nil && e.Authority != "" {
		return e.Authority, nil
	}
	for _, authority := range p.index.Charter().Authorities {
		if authority.Provider == p.id {
			return authority.ID, nil
		}
	}
	return "", forbidden("the charter names no authority for this provider")
}
