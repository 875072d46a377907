package moves

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
)

func TestNoLiarContradictsACertifiedEntry(t *testing.T) {
	effort.NeedsFull(t)
	sizes := []Bounds{{Entries: 3, Terms: 3, Movers: 1}, {Entries: 3, Terms: 3, Movers: 1, Forgetful: true}}
	if effort.Long() {
		sizes = append(sizes, Bounds{Entries: 4, Terms: 3, Movers: 1}, Bounds{Entries: 4, Terms: 3, Movers: 1, Forgetful: true})
	}
	for _, b := range sizes {
		t.Run(fmt.Sprintf("%+v", b), func(t *testing.T) {
			states, err := Search(b, "")
			require.NoError(t, err)
			require.Positive(t, states)
			t.Logf("%d states", states)
		})
	}
}

// Each tree is the first in which a search without the rule found an error.
func TestEachRuleIsNeeded(t *testing.T) {
	effort.NeedsFull(t)
	const a0, a1 = 0, honest
	type written struct{ parent, term, kind uint8 }
	stories := map[Rule][]written{
		Doubt:           {{0, 2, plain}, {0, 1, a1}, {2, 1, end}, {3, 2, plain}},
		EndOfMove:       {{0, 2, plain}, {0, 1, a1}, {2, 1, end}, {3, 2, plain}},
		PresentCommit:   {{0, 2, plain}, {0, 3, plain}, {1, 2, a1}, {3, 2, end}, {4, 3, plain}},
		GoBackCertified: {{0, 1, plain}, {0, 1, a1}, {2, 1, end}, {3, 1, a0}},
		SiblingsDoubts:  {{0, 1, a0}, {0, 1, a1}, {1, 2, plain}, {2, 1, end}, {4, 2, plain}},
		SiblingsTerm:    {{0, 1, plain}, {0, 1, a1}, {2, 1, end}, {3, 1, plain}},
		OneMore:         {{0, 2, plain}, {0, 1, a1}, {2, 1, end}, {3, 1, plain}},
		StopAtStart:     {{0, 1, a1}, {1, 1, plain}, {1, 1, end}, {3, 2, plain}},
		MovedRival:      {{0, 1, a1}, {1, 1, end}, {2, 1, plain}, {2, 2, plain}},
	}
	for rule, story := range stories {
		t.Run(string(rule), func(t *testing.T) {
			if rule == MovedRival || len(story) > 4 {
				effort.NeedsLong(t)
			}
			t.Parallel()
			r := run{tree: tree{{term: 1, kind: plain, chain: 1}}, Bounds: Bounds{Terms: 3, Movers: 1, Releases: rule == MovedRival, Forgetful: rule == OneMore}}
			for _, e := range story {
				r.tree = r.with(e.parent, e.term, e.kind)
			}
			_, err := r.search()
			require.NoError(t, err)
			r.off = rule
			_, err = r.search()
			require.Error(t, err)
		})
	}
}
