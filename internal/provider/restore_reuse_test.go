package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARestoreLeavesALaterFlightWithTheSameIDAlone(t *testing.T) {
	for name, bookIsLost := range map[string]bool{"the first has expired": false, "the first was lost": true} {
		t.Run(name, func(t *testing.T) {
			inPool(t, options{Retention: 5 * time.Minute}, func(w world) {
				a := w.Node("alpha-1")
				w.file(a, operator, "f", w.request(inAlpha))
				w.cancel(a, operator, "f")
				w.wait(4 * time.Minute)
				backup := w.backUp(a)
				if bookIsLost {
					w.loseBook(a, "")
				} else {
					w.wait(2 * time.Minute)
				}
				request := w.request(inBravo)
				later := w.file(a, operator, "f", request)
				w.cancel(a, operator, "f")
				w.wait(5 * time.Second)
				w.restore(a, backup)
				w.wait(3 * time.Minute)

				f := w.read(a, "f")
				require.Equal(w, []any{later.Entry.Token, request.Details}, []any{f.Entry.Token, f.Details})
				w.refused(410, a, operator, "f", request)
				_, events := w.timeline(a)
				require.Equal(w, []string{"filed", "cancelled"}, events)
				require.Equal(w, 1, w.records(a, "f1k"), "the first flight's details stay away")
				w.wait(3 * time.Minute)
				require.Equal(w, 1, w.records(a, "f1"), "only the archive's mark is left")
			})
		})
	}
}

func TestARestoreGivesALiveFlightNoneOfAnEarlierOnesRecords(t *testing.T) {
	for name, closesFirst := range map[string]bool{"closed in the backup": true, "live in the backup": false} {
		t.Run(name, func(t *testing.T) {
			inPool(t, options{}, func(w world) {
				a := w.Node("alpha-1")
				w.file(a, operator, "f", w.request(inAlpha))
				if closesFirst {
					w.cancel(a, operator, "f")
				}
				w.wait(15 * time.Second)
				backup := w.backUp(a)
				w.cancel(a, operator, "f")
				w.loseBook(a, "")
				w.wait(5 * time.Second)
				w.file(a, operator, "f", w.request(inBravo))
				w.restore(a, backup)
				w.wait(time.Minute)

				_, events := w.timeline(a)
				require.Equal(w, []string{"filed"}, events)
				require.Zero(w, w.records(a, "f1k")+w.records(a, "f1a"))
				require.Equal(w, []string{"f"}, w.listed(a))
			})
		})
	}
}
