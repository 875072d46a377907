package provider

// This file counts the standard API's intents against limits, as usage.go does flights.
// The subject of an access token counts as an operator, whose name is subjectPrefix and its own.

import (
	"context"
	"strings"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	subjectPrefix   = "f3548:"
	maxSubjectBytes = 256
)

func isSubject(operator string) bool {
	return strings.HasPrefix(operator, subjectPrefix) && len(operator) <= len(subjectPrefix)+maxSubjectBytes
}

// CountSubjects starts to count standard intents. subjectOf returns "" while it does not yet know one's subject.
func (p *Provider) CountSubjects(subjectOf func(index.ID) string) {
	p.usage.subjectOf.Store(&subjectOf)
	p.usage.stale.addAll()
}

// counts reports whether an entry counts against an operator's limits.
func (p *Provider) counts(e *index.Entry) bool {
	return p.owns(e) || e.Owner == p.id && e.Source == index.FromStandard && e.Kind == index.Reservation && p.usage.subjectOf.Load() != nil
}

// CountIntent counts an intent against its subject's limits until release is called, or refuses it.
func (p *Provider) CountIntent(ctx context.Context, subject string, id index.ID, priority int, plan *geo.Plan) (release func(), err error) {
	operator, err := p.localOperator(subjectPrefix + subject)
	if err != nil {
		return nil, err
	}
	if e := p.index.Get(id); e != nil && (!p.counts(e) || p.usage.nameOfIntent(id) != operator.Name) {
		return func() {}, nil // It is another's, so the index will refuse the write.
	}
	return p.countFiling(ctx, Caller{Operator: operator.Name, Limits: operator.Limits, Suspended: operator.Suspended}, id, priority, plan)
}

// nameOfIntent returns the operator of a standard intent, or "".
func (u *usage) nameOfIntent(id index.ID) string {
	if subject := (*u.subjectOf.Load())(id); subject != "" {
		return subjectPrefix + subject
	}
	return ""
}
