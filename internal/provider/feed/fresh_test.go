package feed

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALaggingNodeKnowsASubscriptionMadeAtAnother(t *testing.T) {
	r := newRig(t, 0)
	madeElsewhere := func(id string) { r.log.catchUp = func() { r.subscribe("ann", id, 0, 0) } }

	madeElsewhere("got")
	_, err := r.Get(t.Context(), "ann", "got")
	require.NoError(t, err)

	madeElsewhere("listed")
	listed := 0
	require.NoError(t, r.List(t.Context(), "ann", "", func(*Subscription) bool { listed++; return true }))
	require.Equal(t, 2, listed)

	madeElsewhere("opened")
	require.Empty(t, r.read(r.open(nil, "opened"), all))
}
