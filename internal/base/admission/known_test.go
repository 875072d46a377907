package admission

import (
	"context"
	"fmt"
	"sync"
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

// A shift and a bulk of reports yield for each item, and Yield has no way to tell them to stop.
func TestKnownIssueALoopThatYieldsOutlivesItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := New(2), time.Now()
		var neighbours sync.WaitGroup
		defer neighbours.Wait()
		loop := enter(t, s, Caller{Name: "hub"}, Write)
		limited, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		loop.Context = limited
		require.NoError(t, loop.WorkLong())
		for i := range 2 {
			neighbours.Go(func() {
				for time.Since(began) < 20*time.Second {
					download := enter(t, s, Caller{Name: fmt.Sprint(i)}, Read)
					_ = download.WorkLong() // One that is refused is followed by the next.
					time.Sleep(time.Second)
					download.Leave()
				}
			})
		}
		for range 2000 {
			time.Sleep(300 * time.Microsecond)
			loop.Yield()
		}
		took := time.Since(began)
		loop.Leave()
		known.Issue(t, took < 5*time.Second, "a loop of 0.6 s ends after %v", took)
	})
}
