package chaos

// This file shifts queues of flights, with tries that are given up or held up. The checker judges each flight's
// versions. Nothing else touches these flights, so it is also known here which of them each shift must move.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/check"
)

const (
	shiftEvery, shiftsAtOnce = 2 * time.Second, 3
	// shiftLane is in the street's area, so its streams and queries see these flights.
	shiftLane = -8
	// A queue has a flight in each of queueSlots seconds, which takes several commands. The one in rivalSlot is a rival's.
	queueSlots, rivalSlot = 48, 8
)

// shiftQueues files queues, shifts them and cancels them, until stop is closed.
func (s *street) shiftQueues(ctx context.Context, stop <-chan struct{}, j *journal) {
	var rounds atomic.Int64
	often(stop, shiftEvery, shiftsAtOnce, func() {
		n := int(rounds.Add(1))
		q := queue{street: s, home: s.providers[n%len(s.providers)], rival: s.providers[(n+1)%len(s.providers)], first: 2 * queueSlots * n}
		if err := q.run(ctx); err == nil {
			j.locked(func() { j.shiftedQueues++ })
		} else if _, wrong := errors.AsType[wrongAnswer](err); wrong || answered(err) {
			j.fail("shift", "queue %d at %s, by %s: %v", n, q.home.ID, time.Now().UTC().Format(timeLayout), err)
		}
	})
}

type queue struct {
	*street
	home, rival *provider
	// first is the number of its first slot in the lane.
	first int
}

func (q queue) id(p *provider, what any) string {
	return fmt.Sprintf("%s%s-queue-%d-%v", check.Marker(p.ID), q.name, q.first, what)
}

func (q queue) run(ctx context.Context) error {
	var filing errgroup.Group
	var afterRival []string
	for slot := range queueSlots {
		p, c := q.home, q.home.patient
		if slot == rivalSlot {
			p, c = q.rival, q.rival.patient.WithToken(q.rival.Credentials.Provider)
		} else if slot > rivalSlot {
			afterRival = append(afterRival, q.id(p, slot))
		}
		filing.Go(func() error { return errOf(c.File(ctx, q.id(p, slot), q.lone(p, shiftLane, q.first+slot))) })
	}
	if err := filing.Wait(); err != nil {
		return err
	}
	lane := q.lone(q.home, shiftLane, q.first).Volumes[0].Area()
	lane.End = lane.Start.Add(2 * queueSlots * time.Second)
	for _, step := range []struct {
		name       string
		request    client.ShiftRequest
		done, kept int
	}{
		{"later", client.ShiftRequest{Area: &lane, ByS: 2}, len(afterRival) + rivalSlot/2, rivalSlot / 2},
		{"sooner", client.ShiftRequest{Flights: afterRival, ByS: -1}, len(afterRival), 0},
		{"cancel", client.ShiftRequest{Area: &lane, Cancel: true}, queueSlots - 1, 0},
	} {
		answer, err := q.shift(ctx, q.id(q.home, step.name), step.request)
		if err != nil {
			return err
		} else if len(answer.Done) != step.done || len(answer.Kept) != step.kept {
			return wrongAnswer{fmt.Errorf("%s should have done %d flights and kept %d, but it did %d and kept %+v", step.name, step.done, step.kept, len(answer.Done), answer.Kept)}
		}
	}
	return nil
}

// shift gives up on a first try, which may arrive late, and then has the shift answered twice.
func (q queue) shift(ctx context.Context, id string, request client.ShiftRequest) (*client.Shift, error) {
	impatient, cancel := context.WithTimeout(ctx, rand.N(100*time.Millisecond))
	defer cancel()
	switch rand.N(3) {
	case 0:
		impatient = plainly(impatient)
	case 1:
		impatient = late(impatient, rand.N(300*time.Millisecond))
	}
	_, _ = q.home.operator.At(rand.N(len(q.home.Nodes))).Shift(impatient, id, request)
	if _, err := q.home.patient.Shift(ctx, id, request); err != nil {
		return nil, err
	}
	return q.home.patient.Shift(ctx, id, request)
}
