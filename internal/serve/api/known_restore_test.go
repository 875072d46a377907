package api

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func TestKnownIssueARestoreCutsEverySubscriptionShort(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{})
	n, ctx := serve(t, pool, "alpha-1"), t.Context()
	granted, err := n.operator.Subscribe(ctx, "wanted", client.SubscriptionRequest{Area: pad(0).Area()})
	require.NoError(t, err)
	var backup bytes.Buffer
	require.NoError(t, n.owner.Backup(ctx, &backup))
	n = n.foundBook(t, pool)
	n.restore(t, backup.Bytes())
	var lasts []bool
	for s, err := range n.operator.Subscriptions(ctx) {
		require.NoError(t, err)
		lasts = append(lasts, s.Expires.Equal(granted.Expires))
	}
	require.Len(t, lasts, 1)
	known.Issue(t, lasts[0], "a subscription that had not changed since the backup lapses early")
}
