package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestAnUndoneChangeIsFlaggedHoweverBusyTheWinningBranchWas(t *testing.T) {
	for _, changes := range []int{11, index.KeptAncestors + 4} {
		inPool(t, options{}, func(w world) {
			a := w.Node("alpha-1")
			change := func(i int) {
				w.file(a, operator, "f", &provider.Request{Plan: w.plan(time.Duration(i)*time.Minute, time.Hour, inAlpha), IfMatch: "*"})
			}
			w.file(a, operator, "f", w.request(inAlpha))
			fork := w.Mark()
			for i := range changes { // The book has no record of these, as if none had been answered.
				change(i + 1)
			}
			require.Zero(t, w.records(a, "f1t"))
			back := w.BranchAt(fork)
			w.Weaken()
			change(100)
			back()
			require.Equal(t, []string{"f"}, w.undoneNews(a))
		})
	}
}

func TestAnUndoneTakeOffIsFlagged(t *testing.T) {
	for name, c := range map[string]struct {
		isFirstCertified, isUndone bool
		flagged                    []string
	}{
		"undone":                {false, true, []string{"f"}},
		"certified later":       {false, false, nil},
		"only reports after it": {true, true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			inPool(t, options{}, func(w world) {
				a := w.Node("alpha-1")
				w.launch(a, w.plan(0, time.Hour, inAlpha))
				if c.isFirstCertified {
					w.report(a, at(inAlpha))
					require.Zero(t, w.records(a, "f1t"), "a healthy pool needs no record")
				}
				w.Weaken()
				for range 3 {
					w.wait(10 * time.Second)
					require.True(t, w.report(a, at(inAlpha)).Conforming)
				}
				if c.isUndone {
					w.Undo()
				} else {
					w.Certify()
				}
				require.ElementsMatch(t, c.flagged, w.undoneNews(a))
			})
		})
	}
}

func TestAnUndoneTakeOffIsFlaggedAfterItsPlanHasEnded(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.launch(a, w.plan(0, 20*time.Second, inAlpha))
		w.Weaken()
		w.report(a, at(inAlpha))
		w.wait(time.Minute)
		w.Undo()
		w.wait(10 * time.Second)
		f := w.read(a, "f")
		require.Equal(t, index.Ended, f.Entry.State)
		require.True(t, f.Undone)
	})
}
