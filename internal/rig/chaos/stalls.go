package chaos

// This file fails a run in which nodes that should clear flights do not.
//
// A starved machine stalls a sound pool, so a stall is measured in calm time: the beats in which
// every running node gave its status, and a file was synced, at once, and had for a second.
// A node that has long given none is taken to hang, and is not waited for.

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

const (
	// The calm time for which all the nodes that should clear flights may clear none, and for which any one may.
	poolStallLimit, nodeStallLimit = 9 * time.Second, 20 * time.Second
	// forkStallLimit replaces the first after a lie. A node that rebuilds first waits 5 s for its readers, and may have to do so twice.
	forkStallLimit = 15 * time.Second

	// A beat is late if it takes twice as long, and then counts no more than do those of the next calmAfter.
	beat, calmAfter = 100 * time.Millisecond, time.Second
	// A status is late after statusPatience, and a node hangs if all of its own have been for hungAfter.
	statusPatience, hungAfter = 3 * beat / 2, 5 * time.Second
	// nearRoundTrip is the most for which two nodes count as in touch. The budget allows more, but a filing then outlasts its request.
	nearRoundTrip = 200 * time.Millisecond
)

// stalls holds how long each of some nodes has cleared nothing, in calm time.
type stalls struct {
	idle      map[string]time.Duration
	silent    map[string]time.Time // since when each node has given no status
	poolLimit time.Duration
	at        time.Time // the end of the last beat
	disturbed time.Time // the end of the last that was not calm
}

func newStalls(due []string, from time.Time) *stalls {
	s := &stalls{idle: map[string]time.Duration{}, poolLimit: poolStallLimit, at: from}
	for _, name := range due {
		s.idle[name] = 0
	}
	return s
}

// answered takes the running nodes that gave no status in this beat, and reports whether they are few and all hang.
func (s *stalls) answered(now time.Time, silent []string, running int) bool {
	since, calm := map[string]time.Time{}, 2*len(silent) < running
	for _, name := range silent {
		since[name] = cmp.Or(s.silent[name], now)
		calm = calm && now.Sub(since[name]) > hungAfter
	}
	s.silent = since
	return calm
}

// count ends a beat, given when each node last cleared a flight. It returns the nodes that have stalled for too long, if any.
func (s *stalls) count(now time.Time, answered bool, cleared map[string]time.Time) (stalled []string) {
	if !answered || now.Sub(s.at) > 2*beat {
		s.disturbed = now
	}
	var all []string
	for name := range s.idle {
		if cleared[name].After(s.at) {
			s.idle[name] = 0
		} else if now.Sub(s.disturbed) > calmAfter {
			s.idle[name] += now.Sub(s.at)
		}
		if s.idle[name] > s.poolLimit {
			all = append(all, name)
		}
		if s.idle[name] > nodeStallLimit {
			stalled = append(stalled, name)
		}
	}
	if s.at = now; len(all) == len(s.idle) {
		stalled = all
	}
	slices.Sort(stalled)
	return stalled
}

func (c *cluster) stallsOf(due []*pool.Node) *stalls {
	s := newStalls(names(due), time.Now())
	if c.endLie != nil {
		s.poolLimit = forkStallLimit
	}
	return s
}

// watch lets a beat pass. If it fails the run, it watches those nodes no longer.
func (c *cluster) watch(ctx context.Context, s *stalls) {
	asking, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	statuses := c.statuses(asking)
	running := slices.DeleteFunc(slices.Clone(c.pool.Nodes), func(n *pool.Node) bool { return c.killed[n] || c.paused[n] != nil })
	silent := slices.DeleteFunc(slices.Clone(running), func(n *pool.Node) bool { return statuses[n] != nil })
	answered := s.answered(time.Now(), names(silent), len(running))
	c.must(syncFile(filepath.Join(c.pool.Dir, "beat")))
	pause(ctx, beat-time.Since(s.at))
	var stalled []string
	c.journal.locked(func() {
		stalled = s.count(time.Now(), answered, c.journal.clearedAt)
		for _, idle := range s.idle {
			c.journal.calmStall = max(c.journal.calmStall, idle)
		}
	})
	if len(stalled) > 0 {
		c.journal.fail("stall", "by %s, %v had cleared nothing for %v in which the machine was calm",
			time.Now().UTC().Format(timeLayout), stalled, s.idle[stalled[0]].Round(beat))
	}
	for _, name := range stalled {
		delete(s.idle, name)
	}
}

func syncFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = file.WriteString("beat")
	return errors.Join(err, file.Sync(), file.Close())
}

// demandProgress keeps the round's faults for a time, and then until every node that should clear flights has cleared another.
func (c *cluster) demandProgress(ctx context.Context, hold time.Duration) {
	end := time.Now().Add(hold)
	s := c.stallsOf(c.due())
	waiting := func() (some bool) {
		c.journal.locked(func() {
			for name := range s.idle {
				some = some || !c.journal.clearedAt[name].After(end)
			}
		})
		return some
	}
	for ctx.Err() == nil && (time.Now().Before(end) || waiting()) {
		if time.Since(end) > recoveryLimit {
			c.journal.say("  the machine was too busy to tell whether the pool had stalled")
			return
		}
		c.watch(ctx, s)
	}
	c.journal.locked(func() { c.journal.progressShown += len(s.idle) })
}

// noteSound notes the nodes that are ready as a round begins. Each fault then strikes out those that it harms.
func (c *cluster) noteSound(statuses map[*pool.Node]*client.Status) {
	c.sound = map[*pool.Node]*client.Status{}
	for n, s := range statuses {
		if s.Ready && s.Index.Ready && s.Book.Ready {
			c.sound[n] = s
		}
	}
}

// due lists the sound nodes that must clear flights under the present faults. Each is in touch
// with a majority of sound seats that are in touch with each other, and likewise in its book.
func (c *cluster) due() (nodes []*pool.Node) {
	apart := func(a, b *pool.Node) bool {
		there, back := c.condition(a, b), c.condition(b, a)
		return a != b && (there.Cut || back.Cut || there.Delay+back.Delay > nearRoundTrip)
	}
	reaches := func(n *pool.Node, among []*pool.Node, part func(*client.Status) bool) int {
		return len(inTouch(slices.DeleteFunc(slices.Clone(among), func(o *pool.Node) bool {
			return c.sound[o] == nil || !part(c.sound[o]) || apart(n, o)
		}), apart))
	}
	for _, n := range c.pool.Nodes {
		own := c.pool.NodesOf(n.Provider)
		decides := 2*reaches(n, c.pool.Nodes, votes) > len(c.providers)
		if c.sound[n] != nil && decides && 2*reaches(n, own, votesInBook) > min(3, len(own)) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// inTouch drops the nodes that are apart from most others, until no two are apart.
func inTouch(nodes []*pool.Node, apart func(a, b *pool.Node) bool) []*pool.Node {
	cuts := func(n *pool.Node) (count int) {
		for _, other := range nodes {
			if apart(n, other) {
				count++
			}
		}
		return count
	}
	for len(nodes) > 0 {
		worst := slices.MaxFunc(nodes, func(a, b *pool.Node) int { return cuts(a) - cuts(b) })
		if cuts(worst) == 0 {
			break
		}
		nodes = without(nodes, worst)
	}
	return nodes
}
