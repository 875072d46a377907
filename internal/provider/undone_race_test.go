package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALossThatIsRecordedDuringAReadDoesNotPassForACancellation(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		n := w.Node("alpha-1")
		w.Weaken()
		lost := w.file(n, operator, "lost", w.request(0.02)).Entry
		finish := n.BeginToCheckTold(lost.ID)
		w.Undo()
		w.file(n, operator, "later", w.request(0.01))
		w.cancel(n, operator, "later")
		w.wait(5 * time.Minute)
		require.True(t, w.read(n, "lost").Undone)
		require.GreaterOrEqual(t, n.Index.Forgotten("alpha"), lost.Cursor)

		stands, err := finish(w.ctx())
		require.NoError(t, err)
		require.Nil(t, stands, "the record of its loss was taken for its closing")
	})
}
