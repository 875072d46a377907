package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/check"
)

const probeEvery = 130 * time.Millisecond

// lone is a plan that meets no other: each lane and number has its own time and altitude.
func (s *street) lone(p *provider, lane, number int) client.FlightRequest {
	start, floor := s.lonely.Add(time.Duration(number)*time.Second), probeFloorM+float64(lane)
	return client.FlightRequest{
		Volumes: []client.Volume{{Polygon: s.box(0, 1), FloorM: floor, CeilingM: floor + 1, Start: start, End: start.Add(time.Second)}},
		Details: s.details(p, uint64(number)),
	}
}

// probe files flights that nothing blocks at every node, until stop is closed.
// Two in three measure stalls and are never cancelled. The third has second thoughts.
func (s *street) probe(ctx context.Context, stop <-chan struct{}, j *journal) {
	var calls sync.WaitGroup
	defer calls.Wait()
	lane := func(p *provider, node, lane int) {
		for n := 0; ; n++ {
			select {
			case <-stop:
				return
			case <-time.After(rand.N(2 * probeEvery)):
			}
			id, plan := fmt.Sprintf("%s%s-probe-%d-%d", check.Marker(p.ID), s.name, lane, n), s.lone(p, lane, n)
			calls.Go(func() {
				if sent := time.Now(); n%3 == 2 {
					fileAndRegret(ctx, p, node, id, plan)
				} else if _, err := p.operator.At(node).File(ctx, id, plan); err == nil {
					j.noteCleared(p.Nodes[node].Name, sent)
				}
			})
		}
	}
	lanes := 0
	for _, p := range s.providers {
		for node := range p.Nodes {
			number := lanes
			calls.Go(func() { lane(p, node, number) })
			lanes++
		}
	}
}

func (j *journal) noteCleared(node string, sent time.Time) {
	j.locked(func() {
		now := time.Now()
		j.cleared, j.clearedAt[node] = append(j.cleared, now), now
		if now.Sub(sent) <= promptAnswer {
			j.prompt[node] = append(j.prompt[node], now)
		}
	})
}

// fileAndRegret gives up on a filing within 100 ms, and cancels it at the next
// node. If the first node is slow, the filing arrives second and must not land.
// A third of these state no basis, and a third are held up on the way for up to 13 s.
func fileAndRegret(ctx context.Context, p *provider, node int, id string, plan client.FlightRequest) {
	impatient, cancel := context.WithTimeout(ctx, rand.N(100*time.Millisecond))
	defer cancel()
	switch rand.N(3) {
	case 0:
		impatient = plainly(impatient)
	case 1:
		impatient = late(impatient, 50*time.Millisecond<<rand.N(9))
	}
	if _, err := p.operator.At(node).File(impatient, id, plan); !answered(err) {
		_, _ = p.operator.At((node+1)%len(p.Nodes)).Cancel(ctx, id)
	}
}
