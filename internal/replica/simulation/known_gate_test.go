package simulation

// This file shows what a small pool loses while a seat is down, or has stopped at a gate.

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/replica/core"
)

// withoutASeat runs a test for each way in which a seat stops while its two siblings run.
// The test gets a sibling, and a function that starts the seat again with a program that can follow.
func withoutASeat(t *testing.T, parties int, test func(w *world, sibling *node, bringBack func())) {
	for way, stop := range map[string]func(*node){
		"dead":      func(n *node) { n.crash(false) },
		"at a gate": func(n *node) { n.do(func(c *core.Core) { c.Outdate(errors.New("a gate")) }) },
	} {
		t.Run(fmt.Sprint(parties, " providers, ", way), func(t *testing.T) {
			w := newPool(t, 1, shape{parties: parties, nodes: 3, roundTrip: 30 * time.Millisecond})
			w.judge.dishonest = way == "at a gate" // That allows the alarm `release`.
			seat := w.leader()
			sibling := w.nodesOf(seat.party)[1]
			require.NotSame(t, seat, sibling)
			stop(seat)
			w.run(10 * time.Second)
			test(w, sibling, func() {
				if seat.up() {
					seat.crash(false)
				}
				seat.start()
				require.True(t, w.serves(sibling))
				require.True(t, w.certifies(sibling, w.requireAnswer(sibling)))
			})
		})
	}
}

func TestKnownIssueASeatThatIsDownOrLeftAtAGateStopsAPoolOfOneOrTwo(t *testing.T) {
	for parties := 1; parties <= 2; parties++ {
		withoutASeat(t, parties, func(w *world, sibling *node, bringBack func()) {
			served, waiting := w.serves(sibling), sibling.status().Waiting
			bringBack()
			known.Issue(w.t, served, "every other node runs, and waits for %s", waiting)
		})
	}
}

func TestKnownIssueASeatThatIsDownOrLeftAtAGateLeavesAPoolOfThreeUncertified(t *testing.T) {
	withoutASeat(t, 3, func(w *world, sibling *node, bringBack func()) {
		require.True(w.t, sibling.status().Voter || w.nodesOf(sibling.party)[2].status().Voter, "no sibling has taken the seat")
		certified := w.certifies(sibling, w.requireAnswer(sibling))
		bringBack()
		known.Issue(w.t, certified, "all three providers have seats, and the answer stays majority")
	})
}
