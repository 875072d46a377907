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

func TestKnownIssueATokenThatARivalRelayedIsGoodForOtherWrites(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	relayed := one.at("bravo").create(r.intent(spot{}))
	rival := client{rig: r, node: "alpha", bearer: one.bearer}
	known.Issue(t, !rival.changes(relayed, r.intent(spot{eastM: 5000})), "the token that a rival's node had seen moved the intent")
}
