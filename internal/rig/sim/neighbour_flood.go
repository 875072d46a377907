package sim

// This file holds the neighbours that write as fast as they can. One is an operator, whose
// node keeps its own checks. The other is a provider, whose node skips them all.

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// nearMisses is a pad whose slots make a small plan beside them use all its free work.
var nearMisses = wedge{vertices: 4, layers: 1, slots: 2000, sideM: 60, gapM: 3, slot: time.Minute}

// costlyPlans returns the plans that cost most to decode, for their bytes, and the small ones that cost most to search for.
func (n *neighbour) costlyPlans() [][]geo.Volume {
	comb := func(corners int) []geo.Volume {
		const step = 30e-7 // of a degree, so that a corner takes two bytes
		v := column(geo.LngLat{}, 0, n.terms.First, time.Minute)
		at := func(east, north int) geo.LngLat {
			round := func(degrees float64) float64 { return math.Round(degrees*1e7) / 1e7 }
			return geo.LngLat{Lng: round(n.pad.Lng + 0.01 + float64(east)*step), Lat: round(n.pad.Lat + float64(north)*step)}
		}
		for i := range corners - 1 {
			v.Polygon = append(v.Polygon, at(i, i%2))
		}
		v.Polygon = append(v.Polygon, at(corners/2, -100))
		return []geo.Volume{v}
	}
	within, beyond := nearMisses, nearMisses
	within.slots = 200
	return [][]geo.Volume{comb(geo.MaxVertices), comb(500), within.plan(n, 0), beyond.plan(n, 0)}
}

// turnAt gives each of some kinds of work one second, in turn.
func (n *neighbour) turnAt(kinds int) (kind, lap int) {
	second := max(0, int((n.config.Duration-time.Until(n.ends))/time.Second))
	return second % kinds, second / kinds
}

func flood(ctx context.Context, n *neighbour) error {
	var bodies [][]byte
	for _, volumes := range n.costlyPlans() {
		bodies = append(bodies, planBody(0, volumes...))
	}
	plain := n.unrecorded()
	n.keepUp(n.size(500), time.Millisecond, func(ctx context.Context, loop, round int) {
		kind, _ := n.turnAt(len(bodies))
		plain.put(ctx, fmt.Sprint("flood-", loop, "-", round), "", bodies[kind])
	})
	return nearMisses.bookSlots(ctx, n)
}

// floodDishonestly sends flood's plans, and the longest key. It lets each kind wait for its
// provider's share in every other lap, so as to get all of it, and otherwise never waits.
func floodDishonestly(ctx context.Context, n *neighbour) error {
	var commits []index.Commit
	for _, volumes := range n.costlyPlans() {
		plan, err := geo.NewPlan(volumes)
		if err != nil {
			return err
		}
		commits = append(commits, index.Commit{Source: index.FromRaw, Plan: plan, Trial: true})
	}
	commits = append(commits, commits[len(commits)-1])
	for range index.MaxKey {
		commits[len(commits)-1].Key = append(commits[len(commits)-1].Key, index.Token(randomID()))
	}
	r := n.config.rogue
	n.keepUp(1, 0, func(ctx context.Context, _, _ int) {
		kind, lap := n.turnAt(len(commits))
		c := commits[kind]
		c.ID, c.Basis = randomID(), r.index.Seq()
		if lap%2 == 0 && r.index.WritesLeft(r.provider) == 0 {
			pause(ctx, time.Millisecond)
		} else if _, err := r.log.Submit(index.Encode(&c), replica.Urgent); err != nil {
			pause(ctx, time.Millisecond) // Its last 4,096 commands, or 24 MiB, are still on their way.
		} else {
			r.sent.Add(1)
		}
	})
	n.findings = append(n.findings, func(m *measurement) { m.addCount(answeredCount+"signed", int(r.sent.Load())) })
	return nearMisses.bookSlots(ctx, n)
}

func randomID() (id index.ID) {
	for i := range id {
		id[i] = byte(rand.N(256))
	}
	return id
}
