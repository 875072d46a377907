package e2e

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

// releaseOfVersion4 is 89deb96, which runs no later version.
func releaseOfVersion4(t *testing.T) string { return releaseIn(t, "AIRPACT_VERSION4_BINARY") }

// awaitRefusal waits until a node has the alarm `release` with some words.
func awaitRefusal(t *testing.T, n *pool.Node, words string) *client.Status {
	return awaitNode(t, n, "says: "+words, func(s *client.Status) bool {
		return slices.ContainsFunc(s.Index.Alarms, func(a client.Alarm) bool { return a.Kind == "release" && strings.Contains(a.Message, words) })
	})
}

func requireAnswersNothing(t *testing.T, n *pool.Node) {
	_, err := oneTry(t, n, n.Credentials().Operator).Query(patient(t), plan(0).Volumes[0].Area())
	require.Equal(t, http.StatusServiceUnavailable, client.StatusOf(err), "%v", err)
}

func TestUpgradeKeepsAProgramOfVersion4Apart(t *testing.T) {
	p := startTwoPrograms(t, newOldPool(t, releaseOfVersion4(t), 3, 1), binary(t))
	first, second, last := p.Nodes[0], p.Nodes[1], p.Nodes[2]
	flights := []*client.Flight{file(t, nodeClient(t, first), 1)}

	first.Stop()
	p.start(p.later, first)
	require.False(t, awaitRefusal(t, first, "runs only pool version 4").Ready)
	awaitRefusal(t, last, "upgrade the older of the two")
	requireAnswersNothing(t, first)
	flights = append(flights, file(t, nodeClient(t, second), 2))

	second.Stop()
	p.start(p.later, second)
	awaitRefusal(t, last, "upgrade airpact")
	requireAnswersNothing(t, last)
	flights = append(flights, file(t, nodeClient(t, first), 3))

	last.Stop()
	p.start(p.later, last)
	p.awaitVersions(4, 4, p.Nodes...)
	for _, flight := range flights {
		requireBlocks(t, flight, nodeClient(t, last))
	}
}

// In version 4, a seat of v0.5.0 counts toward a bare majority only once its mirrors have answered its notice.
func TestUpgradeLeavesV050ABareMajorityInVersion4(t *testing.T) {
	p := startTwoPrograms(t, newOldPool(t, releaseOfVersion4(t), 5, 3), binary(t))
	p.earlier = releaseIn(t, "AIRPACT_VERSION5_BINARY")
	flights := []*client.Flight{file(t, nodeClient(t, p.Nodes[0]), 0)}
	p.roll(p.earlier, p.Nodes...)

	staying, going := p.Nodes[:9], p.Nodes[9:]
	clearWithThree := func() {
		for _, n := range going {
			n.Kill()
		}
		for i := 0; i < len(staying); i += 3 {
			flights = append(flights, file(t, operator(t, p.Describe().Providers[i/3]), len(flights)))
			require.Equal(t, client.Majority, flights[len(flights)-1].Assurance)
		}
		p.start(p.earlier, going...)
		p.awaitAgreement(p.Nodes...)
	}
	var seats []*pool.Node
	for _, n := range staying {
		if votes(awaitNode(t, n, "is ready", func(s *client.Status) bool { return s.Ready })) {
			seats = append(seats, n)
		} else {
			p.roll(p.later, n)
		}
	}
	require.Len(t, seats, 3)
	clearWithThree()
	p.roll(p.later, seats[0])
	clearWithThree()
	p.roll(p.earlier, p.NodesOf(seats[0].Provider)...) // It goes back.
	clearWithThree()
	p.awaitVersions(4, 4, p.Nodes...)
	for _, flight := range flights {
		requireBlocks(t, flight, nodeClient(t, going[0]))
	}
}
