package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestATimeIsTooRecentOnlyUntilSoonAfterItsMinute(t *testing.T) {
	ends := time.Date(2027, 1, 1, 12, 1, 0, 0, time.UTC)
	for _, before := range []time.Duration{time.Second, 30 * time.Second, time.Minute} {
		at := ends.Add(-before).UnixMicro()
		require.True(t, mayYetCome(at, ends.Add(askAtMost-time.Second).UnixMicro()))
		require.False(t, mayYetCome(at, ends.Add(askAtMost).UnixMicro()))
	}
}
