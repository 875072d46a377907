package book

// This file counts the keys under a prefix, for the condition Fewer.
//
// A scan for each transaction would make n additions cost n² in the book's ordered step. So a prefix
// is scanned once, and its count is then kept up as keys come and go. The counts are only a cache of
// what a scan would find, so they are in no snapshot, and nodes need not have the same ones.

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// maxCounts is how many prefixes are remembered, before all are forgotten.
const maxCounts = 1 << 16

// counts belongs to one store, and needs Machine.order.
type counts struct {
	byPrefix map[string]int
	// lengths has the lengths of those prefixes, by their first byte.
	lengths map[byte][]int
}

// Count returns how many local keys start with prefix. A watcher must not call it.
func (b *Book) Count(prefix string) (int, error) {
	m := b.machine
	m.order.Lock()
	defer m.order.Unlock()
	s, err := m.enter()
	if err != nil {
		return 0, err
	}
	defer s.leave()
	return m.count(s, prefix)
}

func (m *Machine) count(s *store, prefix string) (int, error) {
	n, known := s.counts.byPrefix[prefix]
	if known {
		return n, nil
	}
	start, end := Prefix(prefix).bounds()
	err := m.guard(func() error {
		iter, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte(start), UpperBound: []byte(end)})
		if err != nil {
			return err
		}
		for valid := iter.First(); valid; valid = iter.Next() {
			n++
		}
		return iter.Close()
	})
	if err == nil && prefix != "" {
		s.counts.remember(prefix, n)
	}
	return n, err
}

func (c *counts) remember(prefix string, n int) {
	if c.byPrefix == nil || len(c.byPrefix) == maxCounts {
		*c = counts{byPrefix: map[string]int{}, lengths: map[byte][]int{}}
	}
	c.byPrefix[prefix] = n
	if lengths := c.lengths[prefix[0]]; !slices.Contains(lengths, len(prefix)) {
		c.lengths[prefix[0]] = append(lengths, len(prefix))
	}
}

// over returns the counted prefixes of a key.
func (c *counts) over(key []byte) (prefixes []string) {
	for _, length := range c.lengths[key[0]] {
		if length > len(key) {
			continue
		}
		if _, counted := c.byPrefix[string(key[:length])]; counted {
			prefixes = append(prefixes, string(key[:length]))
		}
	}
	return prefixes
}

// recount brings the counts to what they will be once some writes are committed.
func (m *Machine) recount(s *store, writes []op) error {
	written := map[string]bool{} // whether each key has a record after the writes so far
	for _, o := range writes {
		if o.kind == opDeleteRange {
			s.counts = counts{}
			return nil
		}
		prefixes := s.counts.over(o.key)
		if prefixes == nil {
			continue
		}
		had, known := written[string(o.key)]
		if !known {
			var err error
			if _, had, err = m.lookUp(s, o.key); err != nil {
				return err
			}
		}
		has := o.kind != opDelete
		written[string(o.key)] = has
		for _, prefix := range prefixes {
			switch {
			case has && !had:
				s.counts.byPrefix[prefix]++
			case had && !has:
				s.counts.byPrefix[prefix]--
			}
		}
	}
	return nil
}
