package restrictions_test

// These tests show bugs that are still open. Each has an entry under "Known issues" in the README.

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/index"
)

// A request has time for two of these rounds, and an admission takes three.
func TestKnownIssueAnAdmissionOverSlowLinksNeverGetsAVerdict(t *testing.T) {
	const round, requestWait = 1500 * time.Millisecond, 4 * time.Second
	answered := false
	inPool(t, options{}, func(w world) {
		w.imports(first)
		id := w.zone("a").ID
		w.near.IndexLog.SlowBarriers(round)
		w.near.IndexLog.SlowCommands(round)
		for range 3 {
			ctx, cancel := context.WithTimeout(w.ctx(), requestWait)
			_, err := w.near.Admit(ctx, admin, id, index.ID{1}, "", true)
			cancel()
			if answered = err == nil; answered {
				return
			}
			w.fails(http.StatusGatewayTimeout, err)
			w.wait(2 * round)
			require.True(w, w.zone("a").Admits(index.ID{1}))
		}
	})
	known.Issue(t, answered, "an admission that is in force got 504 at every try")
}
