package restrictions_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/index"
)

// A request has time for two of these rounds.
func TestAnAdmissionOverSlowLinksGetsAVerdict(t *testing.T) {
	const round, requestWait = 1500 * time.Millisecond, 4 * time.Second
	inPool(t, options{}, func(w world) {
		w.imports(first)
		w.near.IndexLog.SlowBarriers(round)
		w.near.IndexLog.SlowCommands(round)
		for _, admitted := range []bool{true, true, false} {
			w.wait(2 * round)
			ctx, cancel := context.WithTimeout(w.plain(), requestWait)
			e, err := w.near.Admit(ctx, admin, w.zone("a").ID, index.ID{1}, "", admitted)
			cancel()
			require.NoError(w, err)
			require.Equal(w, admitted, e.Admits(index.ID{1}))
		}
	})
}
