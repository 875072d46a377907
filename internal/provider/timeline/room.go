package timeline

// This file decides whose steps are lost when too many wait for the book.
//
// One operator's large plans can fill the room in a moment, even while the book is up. If the oldest steps went,
// its neighbours would lose theirs. So the operator that holds most loses its own oldest. Only the book says whose
// a flight is, and the log must not wait for that, so a goroutine of the Keeper makes the room.

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// roomyStepBytes is what is left once room has been made.
	roomyStepBytes = heldStepBytes * 7 / 8
	// burstStepBytes may be held while room is being made.
	burstStepBytes = 4 * heldStepBytes
)

// askForRoom drops the oldest steps only if nobody can make room in time. It needs mu.
func (s *Steps) askForRoom() {
	limit := burstStepBytes
	if s.latest.Load() == nil { // The log is being replayed, and the book has most of its old steps.
		limit = heldStepBytes
	}
	for s.bytes > limit {
		s.bytes -= s.held[0].size()
		s.held[0], s.held = nil, s.held[1:]
	}
	if s.bytes > heldStepBytes {
		select {
		case s.full <- struct{}{}:
		default:
		}
	}
}

func (k *Keeper) keepRoom(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.steps.full:
			k.makeRoom()
		}
	}
}

func (k *Keeper) makeRoom() {
	held := k.steps.matching(func(*heldStep) bool { return true })
	operators, bytes := map[index.ID]string{}, map[string]int{}
	for _, h := range held {
		id := h.entry.ID
		if operators[id] == "" {
			if record, _ := k.records.Any(id); record != nil { // Flights with no name count as one operator's.
				operators[id] = record.Operator
			}
		}
		bytes[operators[id]] += h.size()
	}
	most, lost := fairShare(slices.Collect(maps.Values(bytes)), roomyStepBytes), map[*heldStep]bool{}
	for _, h := range held {
		if operator := operators[h.entry.ID]; bytes[operator] > most {
			bytes[operator], lost[h] = bytes[operator]-h.size(), true
		}
	}
	k.steps.drop(func(h *heldStep) bool { return lost[h] })
}

// fairShare returns the most that each holder may keep, so that all fit in some room.
func fairShare(held []int, room int) int {
	slices.Sort(held)
	for i, size := range held {
		if share := room / (len(held) - i); size > share {
			return share
		}
		room -= size
	}
	return math.MaxInt
}
