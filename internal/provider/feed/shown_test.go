package feed

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnOpenStreamGetsNoChangeBeforeItMayBeShown(t *testing.T) {
	r := newRig(t, 0)
	var certified uint64
	r.config.AwaitShown = func(_ context.Context, cursor uint64) error {
		if cursor > certified {
			return context.DeadlineExceeded
		}
		return nil
	}
	r.subscribe("ann", "hub", 0, 0)
	reader := r.open(nil, "hub")
	require.Empty(t, r.read(reader, all))

	r.move(1, 0)
	require.Error(t, r.dispatch(t.Context()))
	events, err := drain(reader, all)
	require.NoError(t, err)
	require.Empty(t, events)

	certified = r.cursor
	require.Equal(t, []string{"put 1 [hub]"}, r.read(reader, all))
}
