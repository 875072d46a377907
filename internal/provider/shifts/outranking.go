package shifts

// A flight that was filed with may_outrank has been cleared over some reservations and no others. Its shift must not clear
// it over more. So such a flight moves as its filing did: it starts with no tokens, and takes only those that a verdict
// has listed, after looking whom they would let it outrank. Whom it outranks already stands for the list, which is not kept.

import (
	"slices"

	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/rules/index"
)

// isChoosy reports whether a member may outrank nothing new. A flight from before version 7 does not say, so it may not.
func (m *member) isChoosy() bool { return m.entry.Priority > 0 && !m.entry.OutranksFreely }

// keyFor returns the tokens with which a member asks for a change.
func (m *member) keyFor(reader *index.Reader, change *index.Commit) ([]index.Token, error) {
	switch {
	case !m.isChoosy():
		return reader.Key(change)
	case len(m.learnt) == 0:
		return []index.Token{index.NoClaim}, nil
	}
	return m.learnt, nil
}

// learn follows each verdict. If a choosy member lacked only tokens, it takes them, or is blocked by those that it may not outrank.
func (m *member) learn(reader *index.Reader) error {
	v := m.verdict
	if !m.isChoosy() || v.Outcome != index.Refused || !writes.IsTemporaryOrMissed(v) {
		return nil
	}
	spared, err := m.mustSpare(reader, v.Outranks)
	switch {
	case err != nil:
		return err
	case len(spared) > 0:
		m.verdict = index.Blocked(spared...)
		return nil
	}
	for _, e := range v.Missed {
		m.learnt = append(m.learnt, e.Token)
	}
	return nil
}

// mustSpare returns those of some lower priorities that a member may not be moved over.
func (m *member) mustSpare(reader *index.Reader, lower []*index.Entry) ([]*index.Entry, error) {
	if !m.isChoosy() || len(lower) == 0 {
		return nil, nil
	}
	standing, err := reader.Standing(m.entry)
	isOutranked := map[index.ID]bool{}
	for _, e := range standing.Outranks {
		isOutranked[e.ID] = true
	}
	return slices.DeleteFunc(slices.Clone(lower), func(e *index.Entry) bool { return isOutranked[e.ID] }), err
}
