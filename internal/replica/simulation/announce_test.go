package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// moments returns times all through a handover, from before its claim until after its end.
func moments() (all []time.Duration) {
	for at := time.Duration(0); at < 330*time.Millisecond; at += time.Duration(effort.Pick(110, 30, 5)) * time.Millisecond {
		all = append(all, at)
	}
	return all
}

func TestAMinorityOfSeatsMayDieAtAnyMomentOfAHandover(t *testing.T) {
	t.Parallel()
	for _, parties := range []int{3, 5} {
		for _, moment := range moments() {
			t.Run(fmt.Sprint(parties, " at ", moment), func(t *testing.T) {
				w := newPatientPool(t, 1, shape{parties: parties, nodes: 2, roundTrip: 30 * time.Millisecond})
				rest := w.followers()
				rest[0].do((*core.Core).Leave)
				w.run(moment)
				powerOff(rest[1 : 1+parties/2])
				w.requireProgress(5*time.Second, w.running())
			})
		}
	}
}

// onSeatsEntry calls do as the leader first sends each entry that starts a move or announces one.
func onSeatsEntry(leader *node, do func(*ledger.Entry)) {
	var last uint64
	leader.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		for _, m := range env.Raft {
			for _, e := range m.Entries {
				if e.Kind == uint32(ledger.KindSeats) && len(e.Data) > 0 && e.Index > last {
					last = e.Index
					do(&ledger.Entry{Kind: ledger.KindSeats, Data: e.Data})
				}
			}
		}
		return env
	}
}

// Two seats answer, and are slow to store anything. The other three commit the announcement, and must go no further.
func TestAClaimWaitsUntilEnoughSeatsHoldItsAnnouncement(t *testing.T) {
	w := newPatientPool(t, 1, five)
	rest := w.followers()
	for _, n := range rest[2:] {
		n.syncTakes = 2 * time.Second
		w.byName[n.party+"1"].crash(false)
	}
	w.run(6 * time.Second)
	leader := w.leader()
	holder := allBut([]*node{rest[0], rest[1]}, leader)[0]
	holder.do((*core.Core).Leave)
	require.True(t, w.runUntil(time.Second, func() bool { return len(leader.host.Ledger.View().Heirs) > 0 }))
	require.False(t, w.seats(time.Second, w.byName[holder.party+"1"]))
}

// The heir has the last answers. The only other sound disks have its announcement, and not its claim.
func TestARecoveryWaitsForAnHeirThatWasOnlyAnnounced(t *testing.T) {
	w := newPatientPool(t, 1, five)
	leader, rest, old := w.leader(), w.followers(), w.copyDisks()
	holder, heir := rest[0], w.byName[rest[0].party+"1"]
	unaware := slices.Concat(w.nodesOf(rest[2].party), w.nodesOf(rest[3].party))
	onSeatsEntry(leader, func(e *ledger.Entry) {
		if ledger.AnnouncedIn(e) != "" {
			leader.taskTakes = 200 * time.Millisecond // The others apply it meanwhile, and store that they have.
			return
		}
		leader.taskTakes = 0
		w.groups(allBut(w.all, unaware...))
	})
	holder.do((*core.Core).Leave)
	require.True(t, w.seats(3*time.Second, heir), "a bare majority ends the move")
	w.requireProgress(5*time.Second, []*node{heir})

	w.cutPower()
	clear(w.cut)
	old.putBack(allBut(w.all, append(unaware, heir)...)...)
	start(allBut(w.all, heir))
	w.requireNoService(15 * time.Second)
	heir.start()
	w.requireWhole()
}

// A busy leader often queues a checkpoint for a moment, and an announcement then passes it.
func TestAnHeirIsAnnouncedAgainAfterACheckpoint(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for gap := 300 * time.Microsecond; announcementsAtACheckpoint(t, gap) < 2; gap -= 10 * time.Microsecond {
		require.Greater(t, gap, 200*time.Microsecond, "no announcement was repeated")
	}
}

// announcementsAtACheckpoint counts those of one move. A first run finds when a checkpoint is logged, and in a second the claim arrives just before.
func announcementsAtACheckpoint(t *testing.T, writeEvery time.Duration) (count uint64) {
	begin := func() (w *world, heir *node, claim *wire.Envelope) {
		w, _, heir = oneOffer(t)
		claim = heldBack(w, heir)
		for i := range 4000 {
			w.after(time.Duration(i)*writeEvery, func() { w.anyNode().write() })
		}
		return w, heir, claim
	}
	w, _, _ := begin()
	var loggedAt time.Duration
	w.leader().says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		for _, m := range env.Raft {
			for _, e := range m.Entries {
				if payload := new(wire.Payload); payload.UnmarshalVT(e.Data) == nil && payload.Checkpoint != nil {
					loggedAt = w.now
				}
			}
		}
		return env
	}
	require.True(t, w.runUntil(1100*time.Millisecond, func() bool { return loggedAt != 0 }))

	w, heir, claim := begin()
	w.run(loggedAt - 1 - w.now)
	onSeatsEntry(w.leader(), func(e *ledger.Entry) {
		if ledger.AnnouncedIn(e) != "" {
			count++
		}
	})
	w.leader().do(func(c *core.Core) { c.Receive(heir.name, claim) })
	require.True(t, w.seats(time.Second, heir))
	return count
}

func TestASlowPoolFitsAHandoverBetweenCheckpoints(t *testing.T) {
	w := newPatientPool(t, 1, shape{parties: 5, nodes: 2, roundTrip: time.Second})
	holder := w.followers()[0]
	holder.do((*core.Core).Leave)
	require.True(t, w.seats(10*time.Second, w.byName[holder.party+"1"]))
}
