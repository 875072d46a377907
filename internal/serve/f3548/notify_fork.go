package f3548

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"

	"github.com/google/uuid"

	"github.com/airpact/airpact/internal/base/cadence"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// showForks leaves a gap in every notification index whenever this node has undone entries, until ctx ends.
// Any node does so, and for all providers' subscribers, since USSs too have told them of the undone branch.
// It then tells its own provider's managers what they have lost.
func (s *Server) showForks(ctx context.Context) {
	var undone []registry.Replaced
	var senders sync.WaitGroup
	defer senders.Wait()
	for seen := 0; ctx.Err() == nil; attempts.Pause(ctx, cadence.Near(dutyInterval)) {
		if replaced, undos := s.Registry.TakeReplaced(), s.Undos(); len(replaced) > 0 && undos != seen {
			undone, seen = append(undone, replaced...), undos
		}
		for len(undone) > 0 && s.Log.Barrier(ctx) == nil {
			last := !slices.ContainsFunc(undone, s.Registry.Behind)
			if !s.skipIndex(ctx) {
				break
			} else if last {
				s.notifier.tellOfLosses(ctx, undone, &senders)
				undone = nil
			}
		}
	}
}

func (s *Server) skipIndex(ctx context.Context) (done bool) {
	ctx, cancel := context.WithTimeout(attempts.AsDuty(ctx), callWait)
	defer cancel()
	id := uuid.New()
	command := &wire.Command{
		Id: id[:], Manager: registry.NativeManager + s.Provider, Nonce: make([]byte, 16),
		Action: &wire.Command_SkipIndex{SkipIndex: &wire.SkipIndex{}},
	}
	rand.Read(command.Nonce)
	result, err := s.propose(ctx, new(call), command, replica.Ordinary)
	return err == nil && result.Outcome == registry.Done
}
