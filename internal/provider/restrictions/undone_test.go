package restrictions_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestKnownIssueAnUndoneRestrictionIsNotFlagged(t *testing.T) {
	var ofUndone, ofUnknown error
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.Weaken()
		e, _, err := n.Restrict(w.ctx(), admin, index.ID{1}, "", w.plan(0.01), index.Notice{})
		require.NoError(w, err)
		w.Undo()
		w.wait(20 * time.Second)
		require.Nil(w, n.Index.Get(e.ID))
		_, ofUndone = n.Lift(w.ctx(), admin, e.ID, e.Token.String())
		_, ofUnknown = n.Lift(w.ctx(), admin, index.ID{2}, e.Token.String())
	})
	require.Error(t, ofUndone)
	require.Error(t, ofUnknown)
	known.Issue(t, ofUndone.Error() != ofUnknown.Error(), "an undone restriction is answered for as one that never was: %v", ofUndone)
}
