package chaos

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestEachMistakeInATrackIsFound(t *testing.T) {
	sent := []client.FlownPoint{{Time: time.Unix(1, 0), Conforming: true}, {Time: time.Unix(4, 0)}, {Time: time.Unix(7, 0)}, {Time: time.Unix(8, 0)}}
	for fault, plant := range map[string]func(*client.FlownTrack){
		"":                                      func(*client.FlownTrack) {},
		"repeats, reorders or invents a report": func(f *client.FlownTrack) { f.Points[2] = f.Points[1] },
		"moves a report":                        func(f *client.FlownTrack) { f.Points[0].Point[1] += 1e-5 },
		"misjudges a report":                    func(f *client.FlownTrack) { f.Points[2].Conforming = true },
		"has the wrong gaps":                    func(f *client.FlownTrack) { f.Gaps = nil },
		"miscounts its reports":                 func(f *client.FlownTrack) { f.Conformance.Excursions++ },
	} {
		track := &client.FlownTrack{
			Points: slices.Delete(slices.Clone(sent), 1, 2), Gaps: []client.Gap{{From: sent[0].Time, Until: sent[2].Time}},
			Conformance: client.FlownConformance{Reports: 3, Outside: 2, Excursions: 1},
		}
		plant(track)
		require.Equal(t, fault, faultOfTrack(track, sent))
	}
}
