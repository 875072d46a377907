package simulation

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/wire"
)

var threeZones = shape{parties: 5, nodes: 3, roundTrip: 30 * time.Millisecond, zoned: true}

// spreadsWithin is time enough for heirs to be ready, and for three moves.
const spreadsWithin = 15 * time.Second

// newPlacedPool starts a pool with a light load, whose nodes are in the zones that one letter each names, party by party.
func newPlacedPool(t *testing.T, zones ...string) *world {
	t.Helper()
	w := newWorld(t, 1, threeZones)
	w.vacateAfter = 0
	for i, n := range w.all {
		if len(zones) > 0 {
			n.zone = map[byte]string{'x': "x", 'y': "y", 'z': "z"}[zones[i/3][i%3]]
		}
		n.start()
	}
	w.requireSeated(5 * time.Second)
	w.startLoad(200 * time.Millisecond)
	return w
}

// holders returns the nodes that have the seats, as the leader knows them.
func (w *world) holders() (nodes []*node) {
	for _, seat := range w.leader().seats().Current {
		nodes = append(nodes, w.byName[seat.Node])
	}
	return nodes
}

// spread returns how many seats each zone that has any holds, most first.
func (w *world) spread() []int {
	held := map[string]int{}
	for _, n := range w.holders() {
		held[n.zone]++
	}
	counts := slices.Sorted(maps.Values(held))
	slices.Reverse(counts)
	return counts
}

// offers gathers, from now on, when each seat first offered its place.
func (w *world) offers() map[*node]time.Duration {
	first := map[*node]time.Duration{}
	for _, n := range w.all {
		n.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
			if env.Status.GetHeir() != "" && first[n] == 0 {
				first[n] = w.now
			}
			return env
		}
	}
	return first
}

// oneOffer is a pool in which only one follower has a sibling in another zone. That heir is not yet ready.
func oneOffer(t *testing.T) (w *world, seat, heir *node) {
	w = newPlacedPool(t, "xxx", "xxx", "xxx", "xxx", "xxx")
	seat = w.followers()[0]
	heir = w.byName[seat.party+"2"]
	heir.restartIn("y")
	return w, seat, heir
}

func (n *node) restartIn(zone string) {
	n.crash(false)
	n.zone = zone
	n.start()
}

func (w *world) seats(within time.Duration, n *node) bool {
	return w.runUntil(within, func() bool { return n.seats().OfNode(n.name).Member != 0 && len(n.seats().Outgoing) == 0 })
}

func zonesAlarm(n *node) string {
	for _, a := range n.status().Alarms {
		if a.Kind == core.AlarmZones {
			return a.Message
		}
	}
	return ""
}

func TestANewPoolSpreadsItsSeatsInThreeMovesAndRests(t *testing.T) {
	t.Parallel()
	w := newPlacedPool(t)
	leader, term := w.leader(), w.leader().status().Term
	require.Equal(t, []int{5}, w.spread())
	require.True(t, w.followers()[0].status().Spreading)
	w.run(spreadsWithin)
	require.Equal(t, []int{2, 2, 1}, w.spread())
	require.Len(t, slices.DeleteFunc(w.holders(), func(n *node) bool { return n.zone == "z0" }), 3)
	require.Equal(t, leader, w.leader(), "the leader never offers")
	require.Equal(t, term, leader.status().Term)

	offers := w.offers()
	w.run(5 * time.Second)
	require.Empty(t, offers)
	for _, n := range w.all {
		s := n.status()
		require.False(t, s.Spreading, n.name)
		for _, seat := range s.Peers {
			require.Equal(t, w.byName[seat.Node].zone, seat.Zone, "%s knows where %s is", n.name, seat.Node)
		}
	}
}

func TestNoSeatIsOfferedUnlessThePoolIsWhole(t *testing.T) {
	t.Parallel()
	w, seat, heir := oneOffer(t)
	absent, offers := w.followers()[1].party, w.offers()
	w.stopParty(absent)
	w.run(spreadsWithin)
	require.Empty(t, offers)
	w.startParty(absent)
	require.True(t, w.seats(5*time.Second, heir))
	require.Contains(t, offers, seat)
}

func TestNoSeatIsOfferedWhileItCannotSeeTheLogCertified(t *testing.T) {
	t.Parallel()
	w, seat, _ := oneOffer(t)
	offers := w.offers()
	unacknowledging := w.followers()[1:3]
	seat.hears = func(from *node, env *wire.Envelope) bool {
		if s := env.Status; s != nil {
			s.Certified, s.Acked = 0, s.Acked && !slices.Contains(unacknowledging, from)
		}
		return true
	}
	w.run(spreadsWithin)
	require.Less(t, seat.status().Certified, seat.status().Commit)
	require.Empty(t, offers)
}

func TestTheLeaderNeverOffersItsSeat(t *testing.T) {
	t.Parallel()
	w := newPlacedPool(t, "xxx", "xxx", "xxx", "xxx", "xxx")
	offers := w.offers()
	w.byName[w.leader().party+"2"].restartIn("y")
	w.run(spreadsWithin)
	require.Empty(t, offers)
}

func TestASeatStaysUnlessASiblingsZoneHoldsTwoFewer(t *testing.T) {
	t.Parallel()
	for name, zones := range map[string][]string{
		"one fewer":   {"xyy", "xyy", "xyy", "yxx", "yxx"},
		"no zone":     {"x--", "x--", "x--", "x--", "x--"},
		"none itself": {"-yz", "-yz", "-yz", "-yz", "-yz"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newPlacedPool(t, zones...)
			offers := w.offers()
			w.run(spreadsWithin)
			require.Empty(t, offers)
		})
	}
}

func TestTheHeirIsInTheEmptiestZoneAndAloneClaims(t *testing.T) {
	t.Parallel()
	w := newPlacedPool(t, "xxx", "xxx", "xxx", "xxx", "yyy")
	seat := slices.DeleteFunc(w.followers(), func(n *node) bool { return n.zone != "x" })[0]
	other, heir := w.byName[seat.party+"1"], w.byName[seat.party+"2"]
	heir.restartIn("z")
	w.run(200 * time.Millisecond)
	other.restartIn("y")
	other.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		require.Nil(t, env.Claim)
		return env
	}
	stopped := w.followers()[1] // so that both are ready when the offer comes
	if stopped == seat {
		stopped = w.followers()[0]
	}
	w.stopParty(stopped.party)
	w.run(spreadsWithin)
	w.startParty(stopped.party)
	require.True(t, w.seats(5*time.Second, heir))
}

func TestAZoneMustHaveBeenEmptierForThreeSeconds(t *testing.T) {
	t.Parallel()
	w := newPlacedPool(t, "xyy", "xyy", "xyy", "yxx", "yxx")
	w.run(spreadsWithin)
	offers := w.offers()
	crowder := slices.DeleteFunc(w.followers(), func(n *node) bool { return n.zone != "y" })[0]
	began := w.now
	w.stopCleanly(false, crowder)
	crowder.start()
	w.run(5 * time.Second)
	require.NotEmpty(t, offers)
	for _, at := range offers {
		require.Greater(t, at-began, 3*time.Second)
	}
	require.Equal(t, []int{3, 2}, w.spread())
}

func TestAnHeirMustHaveBeenReadyForTenSeconds(t *testing.T) {
	t.Parallel()
	w, _, heir := oneOffer(t)
	require.False(t, w.seats(9*time.Second, heir))
	heir.restartIn("y")
	require.False(t, w.seats(10*time.Second, heir))
	require.True(t, w.seats(2*time.Second, heir))
}

func TestANodeThatGaveTheSeatBackForSlownessIsNoHeir(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	w, _, heir := oneOffer(t)
	heir.syncTakes, heir.cachesWrites = 1500*time.Millisecond, true
	require.True(t, w.seats(spreadsWithin, heir))
	require.True(t, w.runUntil(20*time.Second, func() bool { return heir.seats().OfNode(heir.name).Member == 0 }))
	require.False(t, w.seats(80*time.Second, heir))
}

// heldBack has the leader hear none of an heir's claims, and returns the first.
func heldBack(w *world, heir *node) (claim *wire.Envelope) {
	w.leader().hears = func(from *node, env *wire.Envelope) bool {
		if from == heir && env.Claim != nil {
			claim, env.Claim = w.stamp(&wire.Envelope{Claim: env.Claim, Tenure: env.Tenure}), nil
		}
		return true
	}
	require.True(w.t, w.runUntil(spreadsWithin, func() bool { return claim != nil }))

	return claim
}

func TestTheLeaderTakesAnHeirsClaimOnlyWhileAllIsAsItWas(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(w *world, seat, other *node){
		"nothing changes": nil,
		"the offer ends": func(w *world, seat, _ *node) {
			w.cut[[2]*node{w.byName[seat.party+"2"], seat}] = true
		},
		"the leader misses a seat": func(w *world, _, other *node) { w.cut[[2]*node{other, w.leader()}] = true },
		"another seat moves": func(w *world, _, other *node) {
			w.stopCleanly(false, other)
			other.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, seat, heir := oneOffer(t)
			other, claim := w.followers()[1], heldBack(w, heir)
			if change != nil {
				change(w, seat, other)
			}
			w.run(400 * time.Millisecond)
			w.leader().do(func(c *core.Core) { c.Receive(heir.name, claim) })
			require.Equal(t, change == nil, w.seats(500*time.Millisecond, heir))
		})
	}
}

func TestAProviderMakesOneOfferedMoveAMinute(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	w, _, heir := oneOffer(t)
	require.True(t, w.seats(spreadsWithin, heir))
	w.run(time.Second)
	w.stopCleanly(false, heir)
	heir.start()
	w.run(time.Second)
	require.Equal(t, []int{5}, w.spread(), "a stopping seat is claimed as ever")
	require.False(t, w.seats(55*time.Second, heir))
	require.True(t, w.seats(10*time.Second, heir))
}

func TestTheAlarmRisesAfterAnUnsafeMinuteAndEndsWithItsCause(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for want, zones := range map[string][]string{
		"3 of the 5 seats are in x":             {"xxx", "xxx", "xxx", "yyy", "zzz"},
		"no zone is known for 1 of the 5 seats": {"xxx", "xxx", "---", "yyy", "zzz"},
	} {
		t.Run(fmt.Sprint(zones), func(t *testing.T) {
			t.Parallel()
			w := newPlacedPool(t, zones...)
			w.run(55 * time.Second)
			require.Empty(t, zonesAlarm(w.all[0]))
			w.run(10 * time.Second)
			for _, n := range w.all {
				require.Contains(t, zonesAlarm(n), want, n.name)
			}
			for _, n := range w.nodesOf("c") {
				n.restartIn("z")
			}
			w.run(5 * time.Second)
			for _, n := range w.all {
				require.Empty(t, zonesAlarm(n), n.name)
			}
		})
	}
}

func TestARivalsImproperZoneCountsAsNone(t *testing.T) {
	t.Parallel()
	w := newPlacedPool(t)
	liar := w.followers()[0]
	liar.restartIn("\x1b[2J")
	w.run(2 * time.Second)
	for _, seat := range w.leader().status().Peers {
		require.Equal(t, seat.Node == liar.name, seat.Zone == "", seat.Node)
	}
}
