package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSnapshotsExcuseOnlyAMinuteThatNobodyCanSupply(t *testing.T) {
	fetched := snapshotsIn([]byte(`{"time":"2027-01-06T12:13:33Z","msg":"fetched a snapshot","log":"index","error":null}
{"time":"2027-01-06T12:14:10Z","msg":"fetched a snapshot","log":"book","error":null}
{"time":"2027-01-06T12:14:20Z","msg":"fetched a snapshot","log":"index","error":"EOF"}
`))
	require.Len(t, fetched, 1)
	at := fetched[0].Add(-10 * time.Second)
	s := snapshots{"a": {fetched, fetched}, "b": {fetched, fetched}, "c": {fetched, nil}}
	require.True(t, s.excuse("a", at))
	require.False(t, s.excuse("c", at), "a sibling saw it")
	require.False(t, s.excuse("a", at.Add(time.Minute)))
	require.False(t, s.excuse("a", at.Add(-2*time.Minute)))
	s["b"][1] = nil
	require.False(t, s.excuse("a", at), "two rivals saw it")
}
