package simulation

import (
	"cmp"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/versions"
)

// nemesis causes faults. It may crash, pause or cut off any number of nodes, but
// keeps lost and rolled-back disks to a minority of parties at a time.
type nemesis struct {
	*world
	backups map[*node]*vfs.MemFS
	damaged map[string]bool
	changes int // of the roster, so far
}

// target prefers the nodes that matter most.
func (x *nemesis) target() *node {
	if leader := x.leader(); leader != nil && x.percent(40) {
		return leader
	}
	n := x.anyNode()
	for try := 0; try < 3 && (!n.up() || !n.status().Voter); try++ {
		n = x.anyNode()
	}
	return n
}

func (x *nemesis) restartSoon(n *node) {
	x.after(x.upTo([]time.Duration{20 * time.Millisecond, time.Second, 5 * time.Second}[x.rand.IntN(3)]), n.start)
}

func (x *nemesis) crashWhere(powerLoss bool, match func(*node) bool) {
	for _, n := range x.all {
		if match(n) {
			n.crash(powerLoss)
			x.restartSoon(n)
		}
	}
}

// damage wipes or rolls back a disk, if the budget allows. A party's damage is
// over once all its nodes are fresh and one of them votes.
func (x *nemesis) damage(n *node) {
	if len(x.judge.history) == 0 {
		return // A founder that loses its genesis record can found nothing.
	}
	for party := range x.damaged {
		sick := slices.ContainsFunc(x.members(), func(m *node) bool { return m.party == party && (!m.up() || !m.status().Ready) })
		if !sick && slices.ContainsFunc(x.members(), func(m *node) bool { return m.party == party && m.status().Voter }) {
			delete(x.damaged, party)
		}
	}
	if !x.damaged[n.party] && len(x.damaged) >= max(1, (min(x.parties, len(x.newest.Providers))-1)/2) {
		return
	}
	// One seat's log is on two disks, once a second node has served.
	if x.parties == 1 && (len(x.damaged) > 0 || !x.servedBesides(n)) {
		return
	}
	x.damaged[n.party] = true
	n.crash(x.percent(50))
	x.setBack(n)
	x.logf("damage %s", n.name)
	x.restartSoon(n)
}

// harmMirrors wipes or rolls back every node that has surely lost its seat or never had
// one, which is within any budget. The power fails, and they boot before the seats.
func (x *nemesis) harmMirrors() {
	if !x.settled() || x.parties < 3 || len(x.newest.Providers) < 3 || len(x.damaged) > 0 {
		return
	}
	seats := x.members()[0].host.Ledger.View().Seats
	if slices.ContainsFunc(x.members(), func(n *node) bool { return n.status().Moving || n.host.Ledger.View().Seats.At != seats.At }) {
		return
	}
	mirror := func(n *node) bool { return seats.OfNode(n.name).Member == 0 }
	x.logf("harm the mirrors")
	for _, n := range x.members() {
		if n.crash(true); !mirror(n) {
			x.after(x.upTo(4*time.Second), n.start)
			continue
		}
		x.setBack(n)
		n.start()
	}
}

// setBack gives a stopped node an empty disk or an old one.
func (x *nemesis) setBack(n *node) {
	n.wasSetBack = true
	n.fs = vfs.NewCrashableMem()
	if backup := x.backups[n]; backup != nil && x.percent(70) {
		n.fs = backup
		n.fs = n.copyDisk(true)
	}
}

func (x *nemesis) partition(cuts func(from, to *node) bool) {
	clear(x.cut)
	for _, from := range x.all {
		for _, to := range x.all {
			x.cut[[2]*node{from, to}] = cuts(from, to)
		}
	}
}

func (x *nemesis) strike() {
	n := x.target()
	switch kind := x.rand.IntN(18); kind {
	case 0, 1:
		x.crashWhere(kind == 0, func(m *node) bool { return m == n })
	case 2:
		x.crashWhere(x.percent(50), func(m *node) bool { return m.party == n.party })
	case 3:
		if x.percent(40) {
			x.crashWhere(x.percent(70), func(*node) bool { return true })
		}
	case 4, 5:
		x.damage(n)
	case 6:
		for _, m := range x.all {
			x.backups[m] = m.copyDisk(true)
		}
	case 7:
		x.logf("pause %s", n.name)
		n.pausedUntil = x.now + x.upTo(3*time.Second)
	case 8:
		x.logf("stall the disk of %s", n.name)
		n.diskUntil = x.now + x.upTo(3*time.Second)
		n.readUntil = n.diskUntil
	case 9:
		side := map[string]bool{n.party: true, x.anyNode().party: true}
		oneWay := x.percent(30)
		x.logf("partition %v, one way %v", side, oneWay)
		x.partition(func(from, to *node) bool { return side[from.party] != side[to.party] && (!oneWay || side[from.party]) })
	case 10:
		x.logf("cut links at random")
		x.partition(func(_, _ *node) bool { return x.percent(25) })
	case 11:
		x.logf("cut most links of %s", n.name)
		x.partition(func(from, to *node) bool { return (from == n || to == n) && x.percent(70) })
	case 12:
		x.lossPercent = x.rand.IntN(15)
		x.logf("lose %d%% of messages", x.lossPercent)
	case 13, 14:
		x.harmMirrors()
	default:
		x.heal()
	}
}

func (x *nemesis) heal() {
	x.logf("heal")
	clear(x.cut)
	x.lossPercent = 0
}

var shapes = []shape{
	{parties: 3, nodes: 1},
	{parties: 5, nodes: 1},
	{parties: 3, nodes: 2},
	{parties: 5, nodes: 2},
	{parties: 4, nodes: 1},
	{parties: 3, nodes: 3},
}

var smallShapes = []shape{{parties: 1, nodes: 1}, {parties: 1, nodes: 2}, {parties: 1, nodes: 3}, {parties: 2, nodes: 1}, {parties: 2, nodes: 2}}

// runSchedule also does each of more before every fault.
func runSchedule(t *testing.T, seed uint64, verbose bool, more ...func(*nemesis)) *world {
	return runScheduleIn(t, versions.Newest, seed, verbose, more...)
}

func runScheduleIn(t *testing.T, version versions.Pool, seed uint64, verbose bool, more ...func(*nemesis)) *world {
	pick := rand.New(rand.NewPCG(seed, 1))
	s := shapes[pick.IntN(len(shapes))]
	s.roundTrip = []time.Duration{time.Millisecond, 30 * time.Millisecond}[pick.IntN(2)]
	s.version = version
	s.trusted = pick.IntN(3) == 0
	gap := []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second}[pick.IntN(3)]
	governed := pick.IntN(2) == 0
	if pick.IntN(6) == 0 {
		small := smallShapes[pick.IntN(len(smallShapes))]
		s.parties, s.nodes = small.parties, small.nodes
	}
	x := &nemesis{world: newWorld(t, seed, s), backups: map[*node]*vfs.MemFS{}, damaged: map[string]bool{}}
	x.verbose = verbose
	x.logf("%+v", s)
	for _, n := range x.all {
		x.after(x.upTo(100*time.Millisecond), n.start)
	}
	x.startLoad(40 * time.Millisecond)
	for end := x.now + 15*time.Second; x.now < end; {
		x.run(x.upTo(gap))
		if governed && x.percent(50) {
			x.govern()
			x.run(x.upTo(8 * s.roundTrip))
		}
		for _, do := range more {
			do(x)
		}
		x.strike()
	}

	x.heal()
	for _, n := range x.all {
		n.start()
	}
	x.run(3 * time.Second)
	x.mend()
	x.requireSeated(5 * time.Second)
	x.requireProgress(20*time.Second, x.members())

	// A bare majority must be enough, whoever led.
	providers := x.newest.Providers
	for _, i := range x.rand.Perm(len(providers))[:(len(providers)-1)/2] {
		for _, n := range providers[i].Nodes {
			x.byName[n.Name].crash(true)
		}
	}
	x.run(time.Millisecond)
	x.requireProgress(20*time.Second, x.members())
	return x.world
}

// eachSeed runs one seed for every oneIn that TestSchedules runs, which AIRPACT_SEEDS may set.
func eachSeed(t *testing.T, oneIn uint64, run func(*testing.T, uint64)) {
	count, err := strconv.ParseUint(cmp.Or(os.Getenv("AIRPACT_SEEDS"), effort.Pick("4", "24", "3000")), 10, 64)
	require.NoError(t, err)
	effort.EachSeed(t, (count+oneIn-1)/oneIn, run)
}

func TestSchedules(t *testing.T) {
	t.Parallel()
	eachSeed(t, 1, func(t *testing.T, seed uint64) {
		t.Parallel()
		runSchedule(t, seed, effort.Replaying())
	})
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	a, b := runSchedule(t, 7, false), runSchedule(t, 7, false)
	require.Equal(t, a.seq, b.seq)
	require.Equal(t, a.judge.history, b.judge.history)
	require.NotEmpty(t, a.judge.history)
}

func TestASlowMajorityStillElectsAndCommits(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, shape{parties: 5, nodes: 1, roundTrip: time.Millisecond})
	for _, n := range w.all {
		n.start()
	}
	w.requireSeated(5 * time.Second)
	w.leader().crash(true)
	up := slices.DeleteFunc(slices.Clone(w.all), func(n *node) bool { return !n.up() })
	up[0].crash(true)
	up[1].slowBy, up[2].slowBy = 450*time.Millisecond, 450*time.Millisecond
	require.True(t, w.runUntil(10*time.Second, func() bool { return up[3].status().Ready }))
	w.run(5 * time.Second)
	term, f := up[3].status().Term, up[3].write()
	w.run(10 * time.Second)
	require.Positive(t, f.took)
	require.Equal(t, term, up[3].status().Term)
}

func TestADeadLeaderStaysDeadWhenTimeoutsStretch(t *testing.T) {
	w := newWorld(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	for _, n := range w.all {
		n.start()
	}
	w.requireSeated(5 * time.Second)
	w.leader().crash(true)
	up := slices.DeleteFunc(slices.Clone(w.all), func(n *node) bool { return !n.up() })
	up[0].crash(true)
	up[1].slowBy = 357 * time.Millisecond
	f := up[2].write()
	require.True(t, w.runUntil(3*time.Second, func() bool { return f.took > 0 }))
}

func TestTheOnlySeatReturnsFromItsMirrors(t *testing.T) {
	w := newWorld(t, 1, shape{parties: 1, nodes: 3, roundTrip: time.Millisecond})
	for _, n := range w.all {
		n.start()
	}
	w.requireSeated(5 * time.Second)
	w.requireProgress(5*time.Second, w.all)
	w.run(time.Second)
	w.all[0].wipe()
	w.all[0].start()
	w.all[0].read()
	w.requireProgress(10*time.Second, w.all)
}
