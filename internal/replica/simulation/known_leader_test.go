package simulation

// This file shows what costs a sound leader its time, its good name or the lead.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/wire"
)

func TestKnownIssueALeaderWhoseMachineIsBehindIsAccusedOfCensorship(t *testing.T) {
	w := newCountingPool(t)
	sender := w.followers()[0]
	sender.submitCostly(0)
	w.run(time.Second)
	w.leader().machineUntil = w.now + 2500*time.Millisecond
	for range 22 {
		for range 32 {
			sender.submitCostly(0)
		}
		w.run(80 * time.Millisecond)
	}
	w.run(3 * time.Second)
	known.Issue(t, len(w.judge.alarms) == 0, "%d seats accused an honest leader", len(w.judge.alarms))
}

func TestKnownIssueAWaryLeaderChecksSignaturesUnderItsLock(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: time.Millisecond})
	leader, sender := w.leader(), w.followers()[0]
	w.requireProgress(5*time.Second, w.all)
	propose := func(data []byte) (checks int) {
		leader.do(func(c *core.Core) {
			before := len(w.verdicts)
			c.Receive(sender.name, w.stamp(&wire.Envelope{Proposals: [][]byte{data}}))
			checks = len(w.verdicts) - before
		})
		return checks
	}
	w.judge.dishonest = true
	waste := wastes(sender)
	require.Zero(t, propose(waste["unsigned"](0)))
	for i := range uint64(100) {
		propose(waste["repeated"](i))
	}
	w.run(time.Second)
	known.Issue(t, propose(waste["unsigned"](1)) == 0, "the core checked a batch's signature itself")
}

func TestKnownIssueSeatsThatReturnForSnapshotsDeposeTheLeader(t *testing.T) {
	effort.NeedsFull(t)
	w := newPatientPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	away := w.followers()[:2]
	for _, n := range away {
		n.crash(false)
	}
	w.run(40 * time.Second)
	leader, installs := w.leader(), w.judge.installs
	term := leader.status().Term
	for _, n := range away {
		n.fetchTakes = 2 * time.Second
		n.start()
	}
	w.requireWhole()
	require.Greater(t, w.judge.installs, installs)
	known.Issue(t, leader.status().Term == term, "their return caused an election")
}
