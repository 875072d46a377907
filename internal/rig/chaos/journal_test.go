package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/check"
)

func second(s float64) time.Time { return time.Unix(0, int64(s*1e9)) }

func outage(name string, from, to float64) []check.Outage {
	return []check.Outage{{Name: name, From: second(from), To: second(to)}}
}

func TestStallsLeaveOutTimeWithNoMajority(t *testing.T) {
	j := newJournal(nil)
	j.from, j.to, j.faults, j.noMajority = second(0), second(21), outage("kill", 1, 1), outage("", 4, 18)
	j.cleared = []time.Time{second(1), second(3), second(4), second(21)}
	result := j.result(0)
	require.Equal(t, Stall{2 * time.Second, second(1), "kill"}, result.Stall)
	require.Equal(t, 3*time.Second, result.Recovery.Length)
}

func TestOnlyAPauseExcusesASlowAnswer(t *testing.T) {
	for node, failures := range map[string]int{"paused": 0, "cut off": 2, "healthy": 1} {
		j := newJournal(nil)
		j.paused, j.isolated = outage("paused", 0, 30), outage("cut off", 0, 30)
		j.took(client.Attempt{Node: node, Sent: second(0), Done: second(5.1), Status: 504})
		j.took(client.Attempt{Node: node, Sent: second(1), Done: second(4), Status: 504})
		j.took(client.Attempt{Node: node, Sent: second(10), Done: second(13), Status: 503})
		require.Len(t, j.result(0).Failures, failures, node)
	}
}

func TestAKillEndsTheWaitsAtItsNode(t *testing.T) {
	for killedAt, failures := range map[float64]int{0.5: 1, 4: 0, 6.5: 1} {
		j := newJournal(nil)
		j.faults, j.kills = outage("kill", killedAt, killedAt), outage("node", killedAt, killedAt)
		j.took(client.Attempt{Node: "node", Sent: second(1), Done: second(7)})
		require.Len(t, j.result(0).Failures, failures, killedAt)
	}
}

func TestAWrongTierFailsARun(t *testing.T) {
	for answer, failures := range map[assured]int{
		{"in a bare majority", client.Majority, second(2), second(3)}:               0,
		{"in a bare majority", client.Certified, second(2), second(3)}:              1,
		{"first tried before it", client.Certified, second(0), second(3)}:           0,
		{"beside one fault", client.Certified, second(11), second(12)}:              0,
		{"beside one fault", client.Majority, second(11), second(12)}:               1,
		{"beside one fault, and with no tier", "", second(11), second(12)}:          1,
		{"answered once there may be two", client.Majority, second(11), second(16)}: 0,
	} {
		j := newJournal(nil)
		j.bare, j.certifying, j.assured = outage("", 1, 5), outage("", 10, 15), []assured{answer}
		require.Len(t, j.result(0).Failures, failures, "%+v", answer)
	}
}

func TestHistoryIsExcusedOnlyNearAWrongClockOrAStall(t *testing.T) {
	j := newJournal(nil)
	j.from, j.to, j.misdated = second(0), second(40), outage("", 10, 12)
	for at := range 40 {
		if at <= 25 || at >= 30 {
			j.cleared = append(j.cleared, second(float64(at)))
		}
	}
	for at, well := range map[float64]bool{-1: false, 5: true, 9: false, 13: false, 15: true, 22: true, 27: false, 33: true} {
		require.Equal(t, well, j.wellDated(second(at)), at)
	}
}
