// Package space finds the volumes that may overlap a given one.
package space

import "github.com/airpact/airpact/internal/geo"

// Handle names an inserted plan until it is removed. It is never zero.
type Handle uint32

// Index holds plans, each with a value. The zero value is empty and ready. Any
// number of searches may run together, but none during Insert or Remove.
type Index[T any] struct {
	plans map[Handle]stored[T]
	last  Handle
}

type stored[T any] struct {
	plan  *geo.Plan
	value T
}

// New returns an empty index.
func New[T any]() *Index[T] { return &Index[T]{} }

// Insert adds every volume of p.
func (x *Index[T]) Insert(p *geo.Plan, value T) Handle {
	if x.plans == nil {
		x.plans = map[Handle]stored[T]{}
	}
	x.last++
	x.plans[x.last] = stored[T]{p, value}
	return x.last
}

// Set replaces the value of a plan, and leaves its volumes in place.
func (x *Index[T]) Set(h Handle, value T) { x.plans[h] = stored[T]{x.plans[h].plan, value} }

// Remove takes out what Insert added.
func (x *Index[T]) Remove(h Handle) { delete(x.plans, h) }

// Search calls visit, until it returns false, once for each volume that may meet
// the outline and altitudes of volume i of p during [start, end). It misses none,
// may add some that do not overlap, and keeps to no order.
func (x *Index[T]) Search(p *geo.Plan, i int, start, end int64, visit func(value T, volume int) bool) {
	for _, s := range x.plans {
		for j := range s.plan.Len() {
			from, to := s.plan.Times(j)
			if from < end && start < to && geo.OverlapInSpace(p, i, s.plan, j) && !visit(s.value, j) {
				return
			}
		}
	}
}
