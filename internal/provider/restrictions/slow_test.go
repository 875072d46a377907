package restrictions_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/providertest"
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

func TestALargeEditionHasTimeForItsSwitch(t *testing.T) {
	inPool(t, options{}, func(w world) {
		large := edition{}
		for i := range 2000 {
			large[strconv.Itoa(i)] = float64(i) / 500
		}
		before[*index.Switch](w, providertest.Hold, func() { time.AfterFunc(4200*time.Millisecond, w.near.IndexLog.Release) })
		_, err := send(w.ctx(), w.near, w.file(large), nil)
		require.NoError(w, err)
	})
}
