package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestACustodianHearsThatItsDeclarationWasUndone(t *testing.T) {
	for _, before := range []index.State{index.Activated, index.Nonconforming} {
		inPool(t, options{}, func(w world) {
			a, b, watchman := w.Node("alpha-1"), w.Node("bravo-1"), provider.Caller{Custody: true}
			f := w.launch(a, w.plan(0, time.Hour, inBravo))
			w.wait(time.Second)
			if before == index.Nonconforming {
				w.report(a, at(inBravo+0.01))
			}
			_, watcher, err := b.WatchCustody(w.ctx(), watchman)
			require.NoError(w, err)
			defer watcher.Close()
			changed := func() (e *index.Entry) {
				w.wait(time.Second)
				watcher.Read(func(news provider.CustodyNews) bool {
					if news.Changed {
						e = news.Entry
					}
					return true
				})
				return e
			}
			w.Weaken()
			require.NoError(w, errorOf(b.DeclareInCustody(w.ctx(), watchman, f.Entry.ID, index.Nonconforming, w.plan(0, time.Minute, inBravo+0.005))))
			changed()
			w.Undo()
			e := changed()
			require.NotNil(w, e, before)
			require.Equal(w, before, e.State)
		})
	}
}
