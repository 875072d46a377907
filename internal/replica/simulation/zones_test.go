package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
)

func (w *world) inZone(zone string) []*node {
	return slices.DeleteFunc(w.members(), func(n *node) bool { return n.zone != zone })
}

// loseZone cuts a zone off, with its nodes running and in touch, or destroys it with its disks.
func (w *world) loseZone(zone string, destroyed bool) (rest []*node) {
	w.logf("lose %s, destroyed: %t", zone, destroyed)
	lost := w.inZone(zone)
	rest = allBut(w.all, lost...)
	if !destroyed {
		w.groups(lost, rest)
		return rest
	}
	for _, n := range powerOff(lost) {
		n.fs, n.wasSetBack = vfs.NewCrashableMem(), true
	}
	return rest
}

// fatal gathers, from now on, the zones that hold a majority of the seats that any log gives, or might.
func (w *world) fatal() map[string]bool {
	fatal := map[string]bool{}
	note := func(holders []*node) {
		held := map[string]int{}
		for _, n := range holders {
			held[n.zone]++
			fatal[n.zone] = fatal[n.zone] || held[n.zone] > len(holders)/2
		}
	}
	holders := w.holders()
	note(holders)
	onSeatsEntry(w.leader(), func(e *ledger.Entry) {
		if heir := w.byName[ledger.ClaimIn(e).GetNode()]; ledger.AnnouncedIn(e) == "" {
			holders[slices.IndexFunc(holders, func(n *node) bool { return n.party == heir.party })] = heir
			note(holders)
		}
	})
	return fatal
}

// Only a zone with three seats, old or new, may stop the pool.
func TestAZoneMayBeLostAtAnyMomentOfAMove(t *testing.T) {
	t.Parallel()
	effort.NeedsFull(t)
	for name, begin := range map[string]func(*testing.T) *world{
		"offered": func(t *testing.T) *world {
			w := newPlacedPool(t, "xyz", "xyz", "xyz", "yxx", "yxx")
			offers := w.offers()
			require.True(t, w.runUntil(spreadsWithin, func() bool { return len(offers) > 0 }))
			return w
		},
		"leaving": func(t *testing.T) *world {
			w := newPlacedPool(t, "xyz", "xyz", "yxz", "yxz", "zxy")
			w.followers()[0].do((*core.Core).Leave)
			return w
		},
	} {
		for i, moment := range moments() {
			for j, zone := range []string{"x", "y", "z"} {
				t.Run(fmt.Sprint(name, " ", zone, " at ", moment), func(t *testing.T) {
					t.Parallel()
					w := begin(t)
					fatal := w.fatal()
					w.run(moment)
					stops := fatal[zone]
					rest := w.loseZone(zone, !stops && (i+j)%2 == 0)
					if stops {
						w.run(2 * time.Second)
						clear(w.cut)
					}
					w.requireProgress(3*time.Second, rest)
				})
			}
		}
	}
}

func TestAfterAZoneOfTwoSeatsIsLostStatusNamesTheNodesThatEndMajority(t *testing.T) {
	t.Parallel()
	w := newPlacedPool(t, "xyz", "xyz", "yxz", "yxz", "zxy")
	rest := w.loseZone("x", true)
	w.requireProgress(3*time.Second, rest)
	w.run(12 * time.Second)
	require.False(t, w.certifies(rest[0], w.requireAnswer(rest[0])))
	var awaited []string
	for _, n := range rest {
		if dead := n.status().Awaits; dead != "" {
			awaited = append(awaited, dead)
		}
	}
	require.Equal(t, []string{"a0", "b0"}, awaited)
	for _, dead := range w.named(awaited...) {
		w.retire(w.leader(), dead)
		w.run(2 * time.Second)
	}
	w.requireCertified(10*time.Second, rest)
}

func TestASeatGoesToASiblingThatCrowdsNoZone(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*node){
		"stopping": func(n *node) { n.w.stopCleanly(false, n) },
		"dead":     func(n *node) { n.crash(false) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newPlacedPool(t, "xyz", "xyz", "yxz", "yxz", "zxy")
			lose(w.followers()[0])
			w.run(2500 * time.Millisecond)
			require.Equal(t, []int{2, 2, 1}, w.spread())
			require.Len(t, w.followers(), 4)
		})
	}
}

// Each mirror last asked its rivals while its seat was away, and may have left a probe open.
func TestMirrorsLeaveASilentSeatAsQuicklyTheSecondTime(t *testing.T) {
	t.Parallel()
	for _, away := range moments() {
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			w := newPatientPool(t, 1, shape{parties: 3, nodes: 3, roundTrip: 30 * time.Millisecond})
			seat := w.followers()[0]
			seat.pausedUntil = w.now + 300*time.Millisecond + away
			w.run(4 * time.Second)
			seat.crash(true)
			w.requireProgress(1500*time.Millisecond, w.nodesOf(seat.party))
		})
	}
}

// upsetZone loses a zone for a while, often just as a seat is offered or leaves.
func (x *nemesis) upsetZone() {
	if x.percent(50) {
		x.stopGently()
	} else {
		x.runUntil(x.upTo(spreadsWithin), func() bool { return x.leader() != nil && x.leader().lastStatus().Moving })
	}
	x.run(x.upTo(250 * time.Millisecond))
	zone := x.anyNode().zone
	if x.percent(50) {
		x.loseZone(zone, false)
		x.after(x.upTo(5*time.Second), x.heal)
		return
	}
	x.crashWhere(x.percent(70), func(n *node) bool { return n.zone == zone })
}

func TestZoneSchedules(t *testing.T) {
	t.Parallel()
	eachSeed(t, 24, func(t *testing.T, seed uint64) {
		t.Parallel()
		s := threeZones
		s.parties = []int{5, 5, 3}[seed%3]
		x := &nemesis{world: newWorld(t, seed, s), backups: map[*node]*vfs.MemFS{}, damaged: map[string]bool{}}
		x.verbose = effort.Replaying()
		x.startAll()
		x.requireSeated(10 * time.Second)
		x.startLoad(100 * time.Millisecond)
		for range 6 {
			x.upsetZone()
			x.run(x.upTo(3 * time.Second))
			if x.percent(50) {
				x.strike()
				x.run(x.upTo(time.Second))
				x.heal()
			}
		}
		x.run(5 * time.Second)
		x.heal()
		x.startAll()
		x.run(3 * time.Second)
		x.mend()
		x.requireSeated(5 * time.Second)

		// Whatever came before, the seats spread, and any zone may then go for good.
		for end := x.now + 2*time.Minute; x.leader() == nil || x.leader().status().Moving || x.spread()[0] > s.parties/2; x.run(time.Second) {
			require.Less(t, x.now, end, x.describe())
		}
		x.run(time.Second)
		x.requireProgress(5*time.Second, x.loseZone(x.anyNode().zone, true))
	})
}
