package simulation

// This file gives nodes bad disks: reads and writes that fail, syncs that are slow
// or hang, and flipped bits on many copies at once. Its helpers stand in for the
// supervisor of package replica, around the same host.Mender and host.Scrub.

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/disk/faults"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/replica/wire"
)

// drive is how a node's disk misbehaves.
type drive struct {
	bad        bool // it may fail at all; otherwise any error fails the test
	fault      string
	faultUntil time.Duration
	// From silentAt until the node's diskUntil, the node has noticed that its disk hangs.
	silentAt time.Duration
	mender   *host.Mender
	asked    map[*process]uint64 // the round that each peer began for this repair
	repairs  []string
}

func (n *node) disk() vfs.FS {
	if !n.bad {
		return growingFS{n.fs}
	}
	return faults.Wrap(growingFS{n.fs}, func() string {
		if n.w.now < n.faultUntil {
			return n.fault
		}
		return ""
	})
}

func (n *node) silent() bool {
	return n.silentAt != 0 && n.silentAt <= n.w.now && n.w.now < n.diskUntil
}

// excusesSending is excuses for a source of a snapshot. One that gave up its whole log, for a fork,
// after it was chosen has no snapshot until it has caught up again.
func (n *node) excusesSending(err error) {
	if emptied := n.discarded && !n.caughtUp; !emptied || !errors.Is(err, disk.ErrNoSnapshot) {
		n.excuses(err)
	}
}

// excuses fails the test on any error that the node's disk does not explain.
// A node that cannot read an entry is asked for a snapshot, which it may not have.
func (n *node) excuses(err error) {
	if !n.bad || (!errors.Is(err, syscall.EIO) && !errors.Is(err, disk.ErrCorrupt) && !errors.Is(err, disk.ErrNoSnapshot)) {
		require.NoError(n.w.t, err, n.name)
	}
}

// failed stops a node whose disk gave an error, and starts it again later. What it
// had not synced may be gone, although the mark is left to the host to deal with.
func (n *node) failed(err error) {
	n.excuses(err)
	n.w.logf("%s stops: %v", n.name, err)
	mark := n.mark
	n.crash(n.w.percent(50))
	n.mark = mark
	n.w.after(time.Second, n.start)
}

// cannotOpen tries a repair if the disk is damaged, and starts the node again later.
func (n *node) cannotOpen(cfg host.Config, err error) {
	n.excuses(err)
	if !errors.Is(err, disk.ErrCorrupt) {
		n.w.after(time.Second, n.start)
		return
	}
	n.w.logf("%s is damaged: %v", n.name, err)
	n.mender, err = host.NewMender(cfg)
	if err != nil {
		n.failed(err)
		return
	}
	n.asked = map[*process]uint64{}
	n.mendSoon(n.mender)
}

func (n *node) mendSoon(m *host.Mender) {
	n.w.after(n.w.upTo(300*time.Millisecond), func() {
		if n.mender != m { // It crashed meanwhile.
			return
		}
		how, err := m.Mend(n.w.rosterOf(n.saved), reach{n}, false)
		n.w.logf("%s mends: %s %v", n.name, how, err)
		switch {
		case errors.Is(err, host.ErrUnmended):
			n.mendSoon(m)
		case err != nil:
			n.failed(err)
		default:
			n.mender, n.repairs = nil, append(n.repairs, how)
			n.start()
		}
	})
}

// reach implements host.Peers.
type reach struct{ *node }

func (r reach) Ask(q host.Question) map[string]*host.Report {
	reports := map[string]*host.Report{}
	for _, peer := range r.w.all {
		var report *host.Report
		switch {
		case peer == r.node || r.w.cut[[2]*node{peer, r.node}] || peer.silent() || r.w.percent(r.w.lossPercent):
			continue
		case peer.mender != nil:
			report = peer.mender.Report(q)
		case peer.up():
			report = peer.host.Report(q)
			report.NoteSeats(peer.core.Status())
			round, asked := r.asked[peer.process]
			report.Fresh = asked && peer.core.Fresh() >= round
			if p := peer.process; !asked {
				peer.do(func(c *core.Core) { r.asked[p] = c.WantFresh() })
			}
		default:
			continue
		}
		if peer.reports != nil {
			peer.reports(report)
		}
		var stream bytes.Buffer
		require.NoError(r.w.t, report.Send(&stream))
		var err error
		reports[peer.name], err = host.ReadReport(&stream)
		require.NoError(r.w.t, err)
	}
	return reports
}

func (r reach) Holders() (names []string) {
	for _, n := range r.w.all {
		if !r.w.witness.cutOff[r.node] && core.Holds(r.w.witness.holding, n.name) {
			names = append(names, n.name)
		}
	}
	return names
}

func (r reach) Snapshot(f core.Fetch, q host.Question) (io.ReadCloser, error) {
	peer := r.w.byName[f.Peer]
	require.False(r.w.t, peer.drips && f.Within == 0, "%s would wait for ever for %s", r.name, f.Peer)
	return io.NopCloser(bytes.NewReader(peer.sendSnapshot(f, q, r.node))), nil
}

// upkeep scrubs the disk, and notes when the node is whole, for ever.
func (n *node) upkeep() {
	n.w.after(n.w.upTo(3*time.Second), n.upkeep)
	if !n.up() || n.w.now < max(n.pausedUntil, n.diskUntil) {
		return
	}
	if n.status().Ready {
		n.excuses(n.host.CaughtUp())
	}
	damage, err := n.host.Scrub(func(int) error { return nil })
	n.excuses(err)
	if damage != "" {
		n.repairs = append(n.repairs, "it was scrubbed")
	}
}

// remains returns what would be left of the node's log after a loss of power, or else after a crash.
func (n *node) remains(unsyncedToo bool) (r *disk.Remains, chains map[[32]byte]bool) {
	r, _, err := disk.Options{}.Salvage(n.copyDisk(unsyncedToo), "/log")
	require.NoError(n.w.t, err)
	chains = map[[32]byte]bool{}
	for _, e := range r.Entries {
		chains[e.Chain] = true
	}
	return r, chains
}

// sound reports whether the node's disk is undamaged and lacks nothing.
func (n *node) sound() bool {
	store, err := disk.Options{}.Open(n.copyDisk(true), "/log")
	if err != nil {
		return false
	}
	damaged, _ := store.Scrub(func(int) error { return nil })
	return len(damaged) == 0 && !store.Partial()
}

// flipBit flips a random bit of the node's files, and returns how to flip it back.
func (n *node) flipBit() (undo func()) {
	names, err := n.fs.List("/log")
	require.NoError(n.w.t, err)
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == "LOCK" || name == "lagged" || name == "damaged" || strings.HasSuffix(name, ".tmp")
	}) // The first three are empty.
	slices.Sort(names)
	name := names[max(n.w.rand.IntN(len(names)), n.w.rand.IntN(len(names)))]
	file, err := n.fs.OpenReadWrite("/log/"+name, vfs.WriteCategoryUnspecified)
	require.NoError(n.w.t, err)
	data, err := io.ReadAll(file)
	require.NoError(n.w.t, err)
	offsets, bit := disk.Aim(data, n.w.rand.Float64()), byte(1)<<n.w.rand.IntN(8)
	if n.w.rand.IntN(10) == 0 { // Only a scrub finds a flip in the spare alone.
		offsets = []int{n.w.rand.IntN(len(bytes.TrimRight(data, "\x00")))}
	}
	flip := func() {
		for _, at := range offsets {
			data[at] ^= bit
			_, err := file.WriteAt(data[at:at+1], int64(at))
			require.NoError(n.w.t, errors.Join(err, file.Sync()))
		}
	}
	flip()
	n.w.logf("flip bytes %d of %s at %s", offsets, name, n.name)
	return flip
}

// flipBits damages most disks at once, within the budget: no entry is hit twice, and
// only a minority of parties lose the end of a log, or an entry that nobody else has synced.
func (x *nemesis) flipBits() {
	if slices.ContainsFunc(x.all, func(n *node) bool { return n.mender != nil || !n.sound() }) {
		return
	}
	stopped := x.percent(70)
	if stopped {
		x.crashWhere(x.percent(50), func(*node) bool { return true })
	}
	copies, hit, lossy := map[[32]byte]int{}, map[[32]byte]bool{}, map[string]bool{}
	for _, n := range x.all {
		_, synced := n.remains(false)
		for chain := range synced {
			copies[chain]++
		}
	}
	for _, n := range x.all {
		before, had := n.remains(true)
		undo := n.flipBit()
		after, has := n.remains(true)
		loses, twice := after.Head == nil || *after.Head != *before.Head, false
		for chain := range had {
			if !has[chain] {
				loses, twice = loses || copies[chain] < 2, twice || hit[chain]
				hit[chain] = true
			}
		}
		if twice || (loses && !lossy[n.party] && len(lossy) >= (x.parties-1)/2) {
			undo()
		} else if loses {
			lossy[n.party] = true
		}
	}
}

func (x *nemesis) strikeDisks() {
	n, everywhere := x.target(), x.percent(25)
	switch kind := x.rand.IntN(8); kind {
	case 0, 1, 2:
		fault := []string{faults.ReadError, faults.WriteError, faults.SyncError}[kind]
		x.logf("%s at %s, everywhere %v", fault, n.name, everywhere)
		for _, m := range x.all {
			if m == n || everywhere {
				m.fault, m.faultUntil = fault, x.now+x.upTo(3*time.Second)
			}
		}
		if fault == faults.ReadError {
			x.crashWhere(x.percent(50), func(m *node) bool { return m == n || everywhere })
		}
	case 3:
		x.logf("hang the disk of %s", n.name)
		n.hears = func(*node, *wire.Envelope) bool { return !n.silent() }
		n.silentAt, n.diskUntil = x.now+3*time.Second, x.now+3*time.Second+x.upTo(4*time.Second)
	case 4:
		x.logf("slow the disk of %s", n.name)
		n.syncTakes = x.upTo(700 * time.Millisecond)
		x.after(x.upTo(5*time.Second), func() { n.syncTakes = 0 })
	default:
		x.flipBits()
	}
}

func runDiskSchedule(t *testing.T, seed uint64, verbose bool) (repairs []string) {
	pick := rand.New(rand.NewPCG(seed, 2))
	all := slices.Concat(shapes, smallShapes[1:])
	s := all[pick.IntN(len(all))]
	s.roundTrip, s.trusted = []time.Duration{time.Millisecond, 30 * time.Millisecond}[pick.IntN(2)], pick.IntN(3) == 0
	// The budget for wiped and old disks is taken up, since flipBits has its own.
	x := &nemesis{world: newWorld(t, seed, s), backups: map[*node]*vfs.MemFS{}, damaged: map[string]bool{"-": true, "--": true}}
	x.verbose = verbose
	x.logf("%+v", s)
	for _, n := range x.all {
		n.bad = true
		n.start()
		n.upkeep()
	}
	x.startLoad(40 * time.Millisecond)
	x.run(4 * time.Second)
	for end := x.now + 25*time.Second; x.now < end; x.run(x.upTo(3 * time.Second)) {
		if x.percent(70) {
			x.strikeDisks()
		} else {
			x.strike()
		}
	}
	x.heal()
	x.run(8 * time.Second)
	x.requireProgress(20*time.Second, x.all)
	require.True(t, x.runUntil(10*time.Second, func() bool { return !slices.ContainsFunc(x.all, func(n *node) bool { return !n.up() }) }), "a node is still down")
	x.requireSeated(10 * time.Second)
	x.requireProgress(20*time.Second, x.all)
	for _, n := range x.all {
		repairs = append(repairs, n.repairs...)
	}
	return repairs
}

func TestDiskSchedules(t *testing.T) {
	t.Parallel()
	eachSeed(t, 2, func(t *testing.T, seed uint64) {
		t.Parallel()
		for _, how := range runDiskSchedule(t, seed, effort.Replaying()) {
			t.Log("repair:", how)
		}
	})
}
