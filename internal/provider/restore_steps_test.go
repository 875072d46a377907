package provider_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestARestoreKnowsHowAFlightClosedFromStepsThatTheBookHasYetToGet(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(inAlpha))
		backup := w.backUp(a)
		a.BookLog.Intercept(func(command []byte) providertest.Fate {
			if bytes.Contains(command, []byte(`"follows"`)) {
				return providertest.Hold
			}
			return providertest.Deliver
		})
		require.NoError(w, errorOf(a.Activate(w.ctx(), operator, "f", "")))
		require.NoError(w, errorOf(a.End(w.ctx(), operator, "f", "")))
		w.loseBook(a, "")
		w.restore(a, backup)
		f := w.read(a, "f")
		require.Equal(w, []any{index.Ended, false}, []any{f.Entry.State, f.Unrecorded})
	})
}
