package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rig/check"
	"github.com/airpact/airpact/internal/rules/geo"
)

func TestTheStandardJudgeFindsEachKindOfWrongAnswer(t *testing.T) {
	here := geo.Volume{RadiusM: 100, CeilingM: 30, End: 100}
	away := here
	away.Center.Lng = 1
	version := func(name versionName, v geo.Volume, during span) intentVersion {
		plan, err := geo.NewPlan([]geo.Volume{v})
		require.NoError(t, err)
		return intentVersion{name, plan, reachOf(plan), during}
	}
	first, second := versionName{version: 1}, versionName{version: 2}
	flight := []intentVersion{version(first, here, span{10, 20}), version(second, away, span{50, 60})}
	rival := func(during span) []intentVersion {
		return []intentVersion{version(versionName{flight: 1}, here, during)}
	}

	for _, c := range []struct {
		query    standardQuery
		refusals []standardRefusal
		rival    []intentVersion
		notices  string
		broken   check.Rule
	}{
		{query: standardQuery{here, span{30, 40}, []versionName{first}}, rival: rival(span{45, 55})},
		{query: standardQuery{here, span{15, 25}, nil}, refusals: []standardRefusal{{flight[0].plan, span{30, 40}, []versionName{first}}}},
		{query: standardQuery{here, span{30, 40}, nil}, broken: check.Visible},
		{query: standardQuery{here, span{70, 80}, []versionName{first}}, broken: check.Fresh},
		{query: standardQuery{here, span{70, 80}, []versionName{second}}, broken: check.Phantom},
		{rival: rival(span{30, 40}), broken: check.Exclusive},
		{refusals: []standardRefusal{{flight[0].plan, span{70, 80}, []versionName{first}}}, broken: check.TrueRefusal},
		{notices: `{"subscription_id":"00000000-0000","notification_index":1}`},
		{notices: `{"subscription_id":"00000000-0000","notification_index":2}`, broken: check.EventGap},
	} {
		h := &standardHistory{queries: []standardQuery{c.query}, refusals: c.refusals, notices: make([]noticeSums, 1)}
		h.noteNotices([]byte(c.notices))
		report := h.judge(t.Context(), []intent{{versions: flight}, {versions: c.rival}})
		if c.broken == "" {
			require.True(t, report.OK(), report)
		} else {
			require.Len(t, report.Broken, 1)
			require.Contains(t, report.Broken, c.broken)
		}
	}
}
