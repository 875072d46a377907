package registry

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// lockBudget is the most candidates that are gathered under one hold of the read lock.
	lockBudget = 1 << 14
)

// found is a set of references by id.
type found map[index.ID]*Reference

func (f found) add(r *Reference) { f[r.ID] = r }

func (f found) sorted() []*Reference {
	return slices.SortedFunc(maps.Values(f), func(a, b *Reference) int { return a.ID.Compare(b.ID) })
}

// gather returns the references that meet the probe. It is right only about those that do not change meanwhile.
func (s *state) gather(ctx context.Context, x *index.Index, q *probe) (found, error) {
	f := found{}
	var page index.Page
	for _, a := range q.areas {
		if err := x.QueryInto(ctx, &page, a, index.ID{}, math.MaxInt); err != nil {
			return nil, err
		}
		for _, match := range page.Matches {
			if e := match.Entry; f[e.ID] == nil {
				s.mu.RLock()
				r := s.resolve(e)
				s.mu.RUnlock()
				if r != nil {
					f.add(r)
				}
			}
		}
	}
	for _, a := range q.areas {
		if !s.searchEnvelopes(ctx, a, f) {
			s.references.frozen(s).Scan(func(r row[*Reference]) bool {
				if q.meets(r.value.envelope) {
					f[r.id] = r.value
				}
				return ctx.Err() == nil
			})
			break
		}
	}
	return f, ctx.Err()
}

// searchEnvelopes returns false if the area has too many candidates for one hold of the lock.
func (s *state) searchEnvelopes(ctx context.Context, a *geo.Plan, f found) bool {
	type candidate struct {
		*Reference
		volume int
	}
	candidates := make([]candidate, 0, 128)
	start, end := a.Span()
	s.mu.RLock()
	s.envelopes.Search(a, 0, start, end, func(r *Reference, volume int) bool {
		candidates = append(candidates, candidate{r, volume})
		return len(candidates) <= lockBudget
	})
	s.mu.RUnlock()
	if len(candidates) > lockBudget {
		return false
	}
	for _, c := range candidates {
		if f[c.ID] == nil && ctx.Err() == nil && geo.Overlap(a, 0, c.envelope, c.volume) {
			f[c.ID] = c.Reference
		}
	}
	return true
}

// referenceOf returns the id under which the standard shows an entry. A standard
// intent's hazard is a part of that intent.
func referenceOf(e *index.Entry) index.ID {
	if e.Source == index.FromStandard {
		return cmp.Or(e.Flight, e.ID)
	}
	return e.ID
}

// resolve returns an entry as a reference: nil for a standard one that has gone, or whose
// command is still being applied. Outside the ordered step it needs s.mu.
func (s *state) resolve(e *index.Entry) *Reference {
	if e.Source == index.FromStandard {
		return s.references.get(referenceOf(e))
	}
	return s.native(e)
}
