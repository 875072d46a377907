package f3548

// These tests show bugs that are still open. Each has an entry under "Known issues" in the README.

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestKnownIssueAWithdrawalBetweenTwoNotifiersIsNeverPosted(t *testing.T) {
	r, uss := newSubscriber(t)
	close(uss.next)
	r.nodes["alpha"].book.gated.Store(true)
	one, two := twoRivals(r)
	one.subscribe(r.watch(spot{}, uss.url))
	f := two.create(r.intent(spot{}))
	id, _ := index.ParseID(f.id)
	r.betweenNotifiers(func() {
		require.NoError(t, r.nodes["bravo"].server.Cancel(attempts.AsDuty(t.Context()), id, f.token()))
	})
	r.awaitProgress(0)
	known.Issue(t, len(uss.posts) > 0, "a subscriber was never told that an intent had been cancelled")
}
