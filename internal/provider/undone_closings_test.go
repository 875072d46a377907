package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/index"
)

func TestAnUndoneEndAtARivalIsFlaggedAlthoughNobodyReadIt(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		f := w.launch(a, w.plan(0, time.Hour, inAlpha))
		w.Weaken()
		require.NoError(w, w.endAtRival(f))
		w.wait(time.Second)
		w.Undo()
		require.Equal(w, []string{"f"}, w.undoneNews(a))
		again := w.read(a, "f")
		require.Equal(w, index.Activated, again.Entry.State)
		require.True(w, again.Undone)
	})
}
