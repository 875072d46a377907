package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEditionsAreWholeAndInOrder(t *testing.T) {
	s := func(second int64) time.Time { return time.Unix(second, 0) }
	older, newer, mixed := Edition{"a": {1}, "b": {2}}, Edition{"a": {2}, "b": {1}}, Edition{"a": {2}, "b": {2}}
	for name, c := range map[string]struct {
		olderBegun, lookSent int64
		olderStatus          int
		shown                Edition
		broken               Rule
	}{
		"the newer":                       {2, 9, 412, newer, ""},
		"half of each":                    {2, 9, 0, mixed, AllOrNone},
		"a refused one":                   {2, 3, 412, older, Phantom},
		"the older, before the newer":     {2, 4, 0, older, ""},
		"the older, after the newer":      {2, 9, 200, older, Fresh},
		"the older, which may be a later": {4, 9, 200, older, ""},
		"none, before any":                {2, 4, 0, nil, ""},
		"none, after one":                 {2, 9, 0, nil, Fresh},
	} {
		found := JudgeEditions([]Import{
			{Edition: older, Sent: s(1), Begun: s(c.olderBegun), Done: s(8), Status: c.olderStatus},
			{Edition: newer, Sent: s(3), Begun: s(5), Done: s(5), Status: 200, Certified: true},
		}, []Look{{c.shown, s(c.lookSent), s(c.lookSent + 1)}})
		if c.broken == "" {
			require.Nil(t, found, name)
		} else {
			require.NotNil(t, found, name)
			require.Equal(t, c.broken, found.Rule, name)
		}
	}
}

func TestOfTwoThatReplaceOneEditionNeitherUndoesTheOther(t *testing.T) {
	s := func(second int64) time.Time { return time.Unix(second, 0) }
	winner := Import{Edition: Edition{"a": {1}}, Replaces: "7", Sent: s(1), Begun: s(2), Done: s(4), Status: 200, Certified: true}
	for name, edition := range map[string]Edition{"an import": {"b": {2}}, "a lift": nil} {
		imports := []Import{winner, {Edition: edition, Replaces: "7", Sent: s(2), Begun: s(3), Done: s(8)}}
		require.Nil(t, JudgeEditions(imports, []Look{{winner.Edition, s(9), s(10)}}), name)
		require.NotNil(t, JudgeEditions(imports, []Look{{edition, s(9), s(10)}}), name)
	}
}

func TestTheLoserOfARaceClosesItsSkyAndOpensNone(t *testing.T) {
	s := func(second int64) time.Time { return time.Unix(second, 0) }
	winner := Import{Edition: Edition{"a": {1}, "b": {2}}, Replaces: "7", Sent: s(1), Begun: s(2), Done: s(4), Status: 200, Certified: true}
	loser := Import{Edition: Edition{"a": {3}, "c": {4}}, Replaces: "7", Sent: s(2), Begun: s(3), Done: s(8), Status: 412}
	judge := func(shown Edition, sent int64) *Violation {
		return JudgeEditions([]Import{winner, loser}, []Look{{shown, s(sent), s(sent + 1)}})
	}
	both := Edition{"a": {1}, "a~2": {3}, "b": {2}, "c": {4}}
	require.Nil(t, judge(both, 9))
	require.Nil(t, judge(winner.Edition, 7))
	require.NotNil(t, judge(winner.Edition, 9), "the loser's sky is open")
	require.NotNil(t, judge(Edition{"a": {1}, "b": {2}, "c": {4}}, 9), "its version of a zone is open")
	require.NotNil(t, judge(Edition{"a": {3}, "b": {2}, "c": {4}}, 9), "it has moved the winner's zone")
	require.NotNil(t, judge(both, 0), "the loser had not been sent")
	loser.Replaces = "8"
	require.NotNil(t, judge(both, 9), "the two did not race")
	loser.Replaces, loser.Unheard = "7", 200
	require.NotNil(t, judge(both, 9), "a repeat has had another verdict")
}
