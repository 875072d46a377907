package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/rig/link"
)

// firstStall lets a minute of beats pass, and returns the first nodes that stall for too long, and when.
func firstStall(clearing []string, late func(beats int) bool) ([]string, time.Duration) {
	now, cleared := second(0), map[string]time.Time{}
	s := newStalls([]string{"a", "b"}, now)
	for n := 0; now.Before(second(60)); n++ {
		if now = now.Add(beat); late(n) {
			now = now.Add(2 * beat)
		}
		for _, name := range clearing {
			cleared[name] = now
		}
		if stalled := s.count(now, true, cleared); stalled != nil {
			return stalled, now.Sub(second(0))
		}
	}
	return nil, 0
}

func TestAStallCountsOnlyWhileTheMachineIsCalm(t *testing.T) {
	never := func(int) bool { return false }
	stalled, after := firstStall(nil, never)
	require.Equal(t, []string{"a", "b"}, stalled)
	require.Equal(t, poolStallLimit+beat, after)

	stalled, after = firstStall([]string{"a"}, never)
	require.Equal(t, []string{"b"}, stalled)
	require.Equal(t, nodeStallLimit+beat, after)

	stalled, _ = firstStall([]string{"a", "b"}, never)
	require.Empty(t, stalled)
	stalled, _ = firstStall(nil, func(n int) bool { return n%10 == 0 })
	require.Empty(t, stalled, "on a machine that stalls every second")
	stalled, _ = firstStall(nil, func(n int) bool { return n%30 == 0 })
	require.NotEmpty(t, stalled, "on one that is calm for most of the time")
}

func TestANodeWhoseStatusHangsIsNoBusyMachine(t *testing.T) {
	s := newStalls(nil, second(0))
	require.True(t, s.answered(second(0), nil, 5))
	require.False(t, s.answered(second(1), []string{"a"}, 5))
	require.True(t, s.answered(second(7), []string{"a"}, 5))
	require.False(t, s.answered(second(8), []string{"a", "b", "c"}, 5))
	require.False(t, s.answered(second(20), []string{"a", "b", "c"}, 5), "most are silent")
	require.True(t, s.answered(second(21), nil, 5))
	require.False(t, s.answered(second(22), []string{"a"}, 5), "it had answered meanwhile")
}

func TestWhichNodesMustClearFlights(t *testing.T) {
	for name, test := range map[string]struct {
		harmed []string
		cut    [2]string // two providers
		due    int
	}{
		"no fault":               {due: 15},
		"one failed link":        {cut: [2]string{"a", "b"}, due: 15},
		"two seats":              {harmed: []string{"a1", "b1"}, due: 13},
		"a zone":                 {harmed: []string{"a1", "b1", "c2", "d2", "e2"}, due: 10},
		"two seats, and mirrors": {harmed: []string{"a1", "a2", "b1", "b2", "c2"}, due: 8},
		"three seats":            {harmed: []string{"a1", "b1", "c1"}},
		"two nodes of one book":  {harmed: []string{"a2", "a3"}, due: 12},
		"two seats, and one cut": {harmed: []string{"a1", "b1"}, cut: [2]string{"c", "d"}},
	} {
		c := &cluster{pool: new(pool.Pool), providers: []string{"a", "b", "c", "d", "e"}, sound: map[*pool.Node]*client.Status{}}
		for _, p := range c.providers {
			for _, number := range "123" {
				n, status := &pool.Node{Name: p + string(number), Provider: p}, &client.Status{Voter: number == '1'}
				status.Book.Voter = true
				c.pool.Nodes, c.sound[n] = append(c.pool.Nodes, n), status
			}
		}
		for _, name := range test.harmed {
			delete(c.sound, c.pool.Node(name))
		}
		c.rules = []*rule{new(rule(func(from, to *pool.Node) link.Condition {
			return link.Condition{Cut: [2]string{from.Provider, to.Provider} == test.cut}
		}))}
		require.Len(t, c.due(), test.due, name)
	}
}
