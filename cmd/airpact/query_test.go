package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestAWatchSaysThatItsSubscriptionHasEnded(t *testing.T) {
	var out strings.Builder
	o := operator{printer: printer{out: &out}}
	require.NoError(t, o.showEvent(client.Event{Type: client.EventUnsubscribed, Data: []byte(`{"subscriptions":["watch-1"]}`)}))
	require.Contains(t, out.String(), "unsubscribed")
	require.NotContains(t, out.String(), "resync")
}
