package f3548

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/tally"
)

func TestARosterFollowsItsSubscriptions(t *testing.T) {
	who := []*tally.Subscriber{{ID: index.ID{1}}, {ID: index.ID{2}}, {ID: index.ID{3}}}
	var known noticeCache
	for round, listed := range [][]int{{0, 1}, {0, 1}, {1}, {2, 1, 0}, {2, 0}} {
		var notices []tally.Notice
		for _, i := range listed {
			notices = append(notices, tally.Notice{Subscriber: who[i], Count: uint32(round*7 + i)})
		}
		require.Equal(t, string(appendList(nil, notices, appendNotice)), string(known.appendNotices(nil, notices)))
	}
}
