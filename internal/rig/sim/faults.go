package sim

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
)

// addFailover kills the leader's whole provider half-way through the run. On
// an outside pool, where local is nil, the killing is left to whoever runs it.
// Either way, a provider with no node left at the end is reported apart.
func (l *Load) addFailover(ctx context.Context, local *pool.Pool) {
	l.findings = append(l.findings, func(m *measurement) {
		for _, p := range l.served {
			if !l.operators[p].alive(ctx) {
				m.Lost = append(m.Lost, p)
			}
		}
	})
	if local == nil {
		return
	}
	l.tasks = append(l.tasks, func(ctx context.Context, start time.Time) {
		if leader := l.leaderAt(ctx, local, start.Add(l.config.Duration/2)); leader != nil {
			l.operators[l.providerOf(leader)].down.Store(true)
			var killing sync.WaitGroup
			for _, n := range local.NodesOf(leader.Provider) {
				killing.Go(n.Kill)
			}
			killing.Wait()
			l.config.sayf("killed %s, whose node %s led the index", leader.Provider, leader.Name)
		}
	})
}

func (o *operator) alive(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	_, err := o.writes.Status(ctx)
	return err == nil
}

// leaderAt waits until a time and returns the leader. Having none fails the run.
func (l *Load) leaderAt(ctx context.Context, local *pool.Pool, at time.Time) *pool.Node {
	pause(ctx, time.Until(at))
	leader := local.Leader(ctx)
	if leader == nil {
		l.notes.time("finding the leader", at, "the pool", errors.New("there is none"))
	}
	return leader
}

// addRestarts crashes a seat that does not lead and starts it again: first
// with its disk, then with an empty one.
func (l *Load) addRestarts(local *pool.Pool) {
	l.tasks = append(l.tasks, func(ctx context.Context, start time.Time) {
		leader := l.leaderAt(ctx, local, start.Add(l.config.Duration/6))
		if leader == nil {
			return
		}
		n := local.Nodes[max(0, slices.IndexFunc(local.Nodes, func(n *pool.Node) bool { return n != leader && votes(ctx, n) }))]
		area, _ := l.metro.Query(traffic.Rand(l.config.Seed, "probe", 0))
		serves := func() bool { return answers(ctx, n, wireArea(area)) }

		n.Kill()
		began := time.Now()
		l.notes.time("restart to serving", began, n.Provider, startUntil(ctx, n, serves))

		pause(ctx, time.Until(start.Add(l.config.Duration/2)))
		n.Kill()
		lost := node.DataDir
		if len(local.NodesOf(n.Provider)) == 1 {
			lost = node.IndexDir // It has the only copy of its book, which nothing could bring back.
		}
		err := errors.Join(os.RemoveAll(filepath.Join(n.Dir, lost)), node.RemoveMarks(n.Dir))
		if began = time.Now(); err == nil {
			err = startUntil(ctx, n, func() bool { return votes(ctx, n) && serves() })
		}
		l.notes.time("empty disk to voting", began, n.Provider, err)
	})
}

func startUntil(ctx context.Context, n *pool.Node, done func() bool) error {
	if err := n.Start(); err != nil {
		return err
	}
	return awaitNode(ctx, n, done)
}

func awaitNode(ctx context.Context, n *pool.Node, done func() bool) error {
	for began := time.Now(); !done(); {
		if !pause(ctx, 10*time.Millisecond) || time.Since(began) > time.Minute {
			return errors.New(n.Name + " did not get there in a minute; its log ends: " + n.LastWords())
		}
	}
	return nil
}

func votes(ctx context.Context, n *pool.Node) bool {
	status, err := n.Status(ctx)
	return err == nil && status.Voter
}

// answers says whether a node calls itself ready, and answers a query.
func answers(ctx context.Context, n *pool.Node, area client.Area) bool {
	if status, err := n.Status(ctx); err != nil || !status.Ready {
		return false
	}
	c, err := n.Client(n.Credentials().Operator)
	if err != nil {
		return false
	}
	defer c.Close()
	_, _, err = readPlainPage(ctx, c, client.QueryRequest{Area: area})
	return err == nil
}
