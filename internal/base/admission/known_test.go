package admission

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
)

// Every route needs a long turn, and a mission's download keeps one for seconds.
func TestKnownIssueTwoCostlyReadsRefuseAnEmergencysRoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(4)
		emergency := func() error {
			ticket := enter(t, s, Caller{Name: "rescue"}, Urgent)
			defer ticket.Leave()
			limited, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			defer cancel()
			ticket.Context = limited
			return ticket.WorkLong()
		}
		require.NoError(t, emergency())
		for i := range 2 {
			download := enter(t, s, Caller{Name: fmt.Sprint(i)}, Read)
			defer download.Leave()
			require.NoError(t, download.WorkLong())
		}
		err := emergency()
		known.Issue(t, err == nil, "with half of the processors idle, an emergency gets: %v", err)
	})
}
