package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARestoreCallsACustodiansDeclarationUndoneOnlyIfItStillIs(t *testing.T) {
	for _, declaredAgain := range []bool{false, true} {
		inPool(t, options{}, func(w world) {
			b := w.Node("bravo-1")
			id := w.launch(w.Node("alpha-1"), w.plan(0, time.Hour, inBravo)).Entry.ID
			w.wait(time.Second)
			w.Weaken()
			w.declareAsCustodian(b, id, inBravo)
			w.Undo()
			require.True(w, w.listedUndone(b))
			saved := w.backUp(b)
			if declaredAgain {
				w.file(b, operator, "other", w.request(0.01)) // The new branch passes the cursor of the lost declaration.
				w.declareAsCustodian(b, id, inBravo)
			}
			w.loseBook(b, "")
			w.restore(b, saved)
			require.Equal(w, !declaredAgain, w.listedUndone(b))
		})
	}
}
