package access

// This file makes an operator of each subject of the standard's access tokens, so that limits and suspensions bind it too.

import (
	"context"
	"strings"
)

const (
	// SubjectPrefix and a subject make its name as an operator.
	SubjectPrefix   = "f3548:"
	maxSubjectBytes = 256
)

// IsSubject reports whether an operator's name is a subject's.
func IsSubject(operator string) bool {
	return strings.HasPrefix(operator, SubjectPrefix) && len(operator) <= len(SubjectPrefix)+maxSubjectBytes
}

// Subject returns a subject as a caller, with the settings that were last acknowledged.
func (g *Gate) Subject(ctx context.Context, name string) (Caller, error) {
	if err := g.freshAccess(ctx); err != nil {
		return Caller{}, err
	}
	if isNew := g.callers.Load().stored == nil; g.backups.Closed() || isNew && g.replacesABook {
		return Caller{}, ErrBookClosed
	}
	operator, err := g.LocalOperator(SubjectPrefix + name)
	return Caller{Operator: operator.Name, Limits: operator.Limits, Suspended: operator.Suspended}, err
}
