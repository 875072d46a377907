package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestAFeedWhoseClockIsBehindIsTold(t *testing.T) {
	ignored := client.TrackResult{Outcome: client.TrackIgnored}
	require.Contains(t, whyNotShown(ignored, time.Second), "clock is behind")
	require.Empty(t, whyNotShown(ignored, 20*time.Second), "a receiver lists an aircraft long after it was last heard")
	ignored.Restriction = "its envelope"
	require.Empty(t, whyNotShown(ignored, time.Second), "a newer track has overtaken it")
}
