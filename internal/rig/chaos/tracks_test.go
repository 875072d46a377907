package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestAWrongTrackIsCaught(t *testing.T) {
	at := func(second int, northM float64) client.TrackPoint {
		return client.TrackPoint{Time: time.Unix(int64(second), 0), Point: client.LngLat{1, northM / trackDegreeM}}
	}
	var sent []client.Position
	for _, p := range []client.TrackPoint{at(0, 0), at(1, 10), at(2, 0)} {
		sent = append(sent, client.Position{Time: p.Time, Point: p.Point})
	}
	fault := func(gaps []client.TrackGap, points ...client.TrackPoint) string {
		return faultOfTrack(&client.Track{ErrorM: 5, Legs: []client.TrackLeg{{Points: points}}, Gaps: gaps}, sent, sent)
	}
	all := client.Period{From: time.Unix(0, 0), Until: time.Unix(20, 0)}
	require.Empty(t, fault(nil, at(0, 0), at(1, 10), at(2, 0)))
	require.Empty(t, fault([]client.TrackGap{{Period: all, Lost: true}}, at(0, 0)))
	require.Contains(t, fault([]client.TrackGap{{Period: all}}, at(0, 0)), "silent")
	require.Contains(t, fault(nil, at(0, 0), at(2, 0)), "further")
	require.Contains(t, fault(nil, at(0, 0), at(1, 10)), "lacks")
	require.Contains(t, fault(nil, at(0, 0), at(1, 11)), "invents")
}
