package replica_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/disk/faults"
)

// fill writes n commands, and returns them once every node has them.
func (g *group) fill(n int) (items []string) {
	for i := range n {
		items = append(items, fmt.Sprintf("command-%03d-----", i))
		g.members["a0"].write([]byte(items[i]))
	}
	for _, m := range g.members {
		m.requireSees(items...)
		require.Eventually(g.t, func() bool { return m.stores(items[n-1]) && !m.has("partial") }, time.Minute, 10*time.Millisecond)
	}
	return items
}

func (g *group) losePower() {
	for _, m := range g.members {
		require.NoError(g.t, m.Close())
		require.NoError(g.t, disk.RemoveMark(m.dir))
	}
}

func (g *group) startAll() {
	for _, m := range g.members {
		m.start()
	}
}

func (m *member) has(name string) bool {
	_, err := os.Stat(filepath.Join(m.dir, name))
	return err == nil
}

// find calls found with the first place in each of the member's files that holds a text, but for a segment's spare.
func (m *member) find(text string, found func(path string, at int)) {
	paths, _ := filepath.Glob(filepath.Join(m.dir, "*"))
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		start := disk.RecordsStart(data)
		if at := bytes.Index(data[start:], []byte(text)); at >= 0 {
			found(path, start+at)
		}
	}
}

func (m *member) stores(text string) (stored bool) {
	m.find(text, func(string, int) { stored = true })
	return stored
}

func (m *member) flip(text string) {
	require.True(m.g.t, m.stores(text))
	m.find(text, func(path string, at int) {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(m.g.t, err)
		defer file.Close()
		_, err = file.WriteAt([]byte{text[0] ^ 1}, int64(at))
		require.NoError(m.g.t, err)
	})
}

func alarmed(words string) func(replica.Status) bool {
	return func(s replica.Status) bool {
		return slices.ContainsFunc(s.Alarms, func(a replica.Alarm) bool { return strings.Contains(a.Message, words) })
	}
}

func TestDifferentDamageOnEveryCopyLosesNothing(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 1)
	items := g.fill(20)
	g.losePower()
	for i, name := range []string{"a0", "b0", "c0"} {
		g.members[name].flip(items[5+i])
	}
	g.startAll()
	for _, m := range g.members {
		m.requireSees(items...)
		m.await("says that it was repaired", alarmed("nothing was lost"))
		require.DirExists(t, m.dir+".damaged")
	}
}

func TestARecordThatIsDamagedEverywhereStopsTheLogUntilItsLossIsAccepted(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 1)
	items := g.fill(20)
	g.losePower()
	for _, m := range g.members {
		m.flip(items[10])
	}
	g.startAll()
	for _, m := range g.members {
		m.await("says what it lacks", func(s replica.Status) bool { return strings.Contains(s.Waiting, "no node that answers has entry") })
	}
	time.Sleep(time.Second)
	for _, m := range g.members {
		require.ErrorIs(t, m.Barrier(t.Context()), replica.ErrNoMajority)
		require.NoDirExists(t, m.dir+".damaged")
	}
	g.losePower()
	var noted atomic.Bool
	for _, m := range g.members {
		m.tune = func(cfg *replica.Config) {
			cfg.AcceptLoss, cfg.BeforeLoss = true, func() error { noted.Store(true); return nil }
		}
	}
	g.startAll()
	g.members["b0"].requireSees(items[:9]...)
	require.True(t, noted.Load(), "the log's owner hears of the loss")
}

func TestAnAcceptedLossResumesFromAMirrorsLogIfThatIsTheLongest(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	g := newGroup(t, 3, 2)
	items := g.fill(10)
	g.members["a0"].write([]byte("the damaged one"))
	for _, m := range g.members {
		m.requireSees("the damaged one")
		// A node that no commit waited for applies an entry before it has written it.
		require.Eventually(t, func() bool { return m.stores("the damaged one") }, time.Minute, 10*time.Millisecond)
	}
	longest := g.members["c1"]
	if longest.Status().Voter {
		longest = g.members["c0"]
	}
	g.losePower()
	for _, m := range g.members {
		m.flip("the damaged one")
		if m != longest {
			m.flip(items[5])
		}
		m.tune = func(cfg *replica.Config) { cfg.AcceptLoss = true }
	}
	g.startAll()
	g.members["b0"].requireSees(items...)
}

// Each node's process ends just after it has synced a command, whose last sectors its disk then loses.
func TestASyncedRecordThatLooksTornIsDamageIfTheMarkSaysSo(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 1)
	g.fill(2)
	g.members["a0"].write([]byte("the last one" + strings.Repeat("x", 4000)))
	for _, m := range g.members {
		m.requireSees("the last onexxxx")
		m.write([]byte("synced"))
	}
	for _, m := range g.members {
		require.NoError(t, m.Close())
	}
	for _, m := range g.members {
		m.find("the last one", func(path string, at int) {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			clear(data[at+1000:])
			clear(data[4096:][:512]) // The copy of the last record, which would say where the log ends.
			require.NoError(t, os.WriteFile(path, data, 0o600))
		})
		m.start()
	}
	for _, m := range g.members {
		m.await("it waits", func(s replica.Status) bool { return strings.Contains(s.Waiting, "the end of the log is lost") })
	}
}

func TestARunningNodeFindsAndCuresDamageThatEveryCopyHas(t *testing.T) {
	t.Parallel()
	for _, trusted := range []bool{false, true} {
		t.Run(fmt.Sprint("trusted ", trusted), func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 3, 1, func(cfg *replica.Config) { cfg.Trusted = trusted })
			items := g.fill(20)
			for _, m := range g.members {
				m.flip(items[10])
			}
			for _, m := range g.members {
				m.await("finds the damage", alarmed("damage was found in log-"))
				require.Eventually(t, func() bool { return m.has("snapshot") && !m.stores("bommand") }, time.Minute, 10*time.Millisecond)
				kept, _ := filepath.Glob(m.dir + ".damaged/log-*")
				require.NotEmpty(t, kept)
			}
			g.losePower()
			for i, name := range []string{"a0", "b0", "c0"} {
				g.members[name].flip(items[i]) // now in the snapshot
			}
			g.startAll()
			for _, m := range g.members {
				m.requireSees(items...)
			}
		})
	}
}

// faulty gives a member a disk whose fault can be set, from its next start.
func (m *member) faulty() (set func(fault string)) {
	var fault atomic.Value
	fault.Store("")
	m.tune = func(cfg *replica.Config) {
		cfg.FS = faults.Wrap(vfs.Default, func() string { return fault.Load().(string) })
	}
	m.g.t.Cleanup(func() { fault.Store("") })
	return func(f string) { fault.Store(f) }
}

func TestReadErrorsAtEveryNodeDiscardNothing(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 1)
	items := g.fill(5)
	g.losePower()
	var setters []func(string)
	for _, m := range g.members {
		set := m.faulty()
		set(faults.ReadError)
		setters = append(setters, set)
	}
	g.startAll()
	time.Sleep(1500 * time.Millisecond)
	for _, m := range g.members {
		m.await("gives the error", alarmed("input/output error"))
	}
	for _, set := range setters {
		set("")
	}
	for _, m := range g.members {
		m.requireSees(items...)
		require.NoDirExists(t, m.dir+".damaged")
	}
}

func TestAfterAFailedSyncANodeRecoversAsAfterALossOfPower(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 1)
	items, m := g.fill(5), g.members["c0"]
	require.NoError(t, m.Close())
	set := m.faulty()
	m.start()
	m.await("votes", votes)
	m.requireSees(items...)
	require.Zero(t, m.Resets())
	set(faults.SyncError)
	m.await("stops", alarmed("input/output error"))
	require.NoError(t, g.members["a0"].Close())
	set("")
	m.await("does not trust its disk", func(s replica.Status) bool { return strings.Contains(s.Waiting, "this disk may have lost writes") })
	require.False(t, m.Status().Voter)
	require.Equal(t, 1, m.Resets())
	g.members["a0"].start()
	m.requireSees(items...)
}

func TestAHungDiskGivesUpItsSeatAndTakesNothingMore(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 2)
	items := g.fill(5)
	for _, name := range []string{"c0", "c1"} {
		require.NoError(t, g.members[name].Close())
	}
	seat, sibling := g.members["c0"], g.members["c1"]
	set := seat.faulty()
	seat.start()
	seat.await("votes", votes)
	sibling.start()

	set(faults.Hang)
	seat.await("says so", func(s replica.Status) bool { return alarmed("the disk has hung")(s) && !s.Ready && !s.Voter })
	sibling.await("takes the seat", votes)
	commit := seat.Status().Commit
	require.NoError(t, g.members["b0"].Close())
	require.NoError(t, g.members["b1"].Close())
	sibling.write([]byte("meanwhile"))
	require.Equal(t, commit, seat.Status().Commit)
	_, err := seat.Submit([]byte("refused"), replica.Ordinary)
	require.ErrorIs(t, err, replica.ErrNoMajority)

	set("")
	seat.requireSees(append(items, "meanwhile")...)
}
