package sim

// This file holds the scenarios in which every node is in trouble for a while, and the load keeps coming.

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rig/sim/meter"
)

const (
	// PowerCut kills every node, and starts them all again powerCutLasts later.
	PowerCut = "power-cut"
	// Withheld stalls every node until half of the run is over, as a host does that has given its time to others.
	Withheld = "withheld"

	powerCutLasts = 4 * time.Second
	// A node whose time is withheld runs for one part in withheldParts.
	withheldParts = 4
)

// outageSpan returns when the trouble begins and ends, counted from the end of the warm-up.
func (c Config) outageSpan() (from, to time.Duration) {
	if from = c.Duration / 8; c.Scenario == PowerCut {
		return from, from + powerCutLasts
	}
	return from, c.Duration / 2
}

// atEveryNode has something done to all nodes at once, from the start of the outage. It should end when that does.
func atEveryNode(do func(ctx context.Context, l *Load, number int, n *pool.Node, end time.Time) error) func(*Load, Target) {
	return func(l *Load, t Target) {
		l.tasks = append(l.tasks, func(ctx context.Context, start time.Time) {
			from, to := l.config.outageSpan()
			pause(ctx, time.Until(start.Add(from)))
			l.config.sayf("%s at every node, from %.1f to %.1f s", l.config.Scenario, from.Seconds(), to.Seconds())
			var all sync.WaitGroup
			for number, n := range t.Local.Nodes {
				all.Go(func() {
					if err := do(ctx, l, number, n, start.Add(to)); err != nil {
						l.notes.time("ending the outage", start, n.Provider, err)
					}
				})
			}
			all.Wait()
		})
	}
}

func cutPower(ctx context.Context, l *Load, _ int, n *pool.Node, end time.Time) error {
	n.Kill()
	if err := node.RemoveMarks(n.Dir); err != nil { // They do not outlast a reboot.
		return err
	}
	pause(ctx, time.Until(end))
	err := startUntil(ctx, n, func() bool {
		status, err := n.Status(ctx)
		return err == nil && status.Ready
	})
	if err == nil {
		l.notes.time("start to ready", end, n.Provider, nil)
	}
	return err
}

// withhold stops a node for 50 to 500 ms at a time. Each node has stalls of its own.
func withhold(ctx context.Context, l *Load, number int, n *pool.Node, end time.Time) error {
	for stopped, running := range stalls(l.config.Seed + uint64(number)) {
		n.Pause()
		pause(ctx, min(stopped, time.Until(end)))
		n.Resume()
		if !pause(ctx, running/(withheldParts-1)) || time.Now().After(end) {
			break
		}
	}
	return nil
}

func (r *Result) addOutage(samples []sample) {
	from, to := r.outageSpan()
	r.Outage = new(phasesOf("all", samples, int32(from.Milliseconds()), int32(to.Milliseconds()), int32(r.Duration.Milliseconds())))
}

func (r *Result) printOutage(w io.Writer) {
	if r.Outage == nil {
		return
	}
	meter.PrintTable(w, "requests that were due\t"+meter.Columns,
		meter.Row{Name: "before the outage", Summary: r.Outage.Before}.Cells(),
		meter.Row{Name: "during it", Summary: r.Outage.During}.Cells(),
		meter.Row{Name: "after it", Summary: r.Outage.After}.Cells())
	_, _ = fmt.Fprintf(w, "waits were usual again after %v ms\n", r.Outage.Recovery)
}
