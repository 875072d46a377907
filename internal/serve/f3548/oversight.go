package f3548

// This file lets a provider see and cancel its subjects' intents, as a usage.Intents.

import (
	"context"
	"crypto/rand"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// SubjectOf implements usage.Intents.
func (s *Server) SubjectOf(id index.ID) string { return s.Registry.Manager(id) }

// Cancel implements usage.Intents.
func (s *Server) Cancel(ctx context.Context, id index.ID, token index.Token) error {
	r := s.Registry.Reference(id)
	if r == nil || r.Token != token {
		return provider.ErrIntentChanged
	}
	command := &wire.Command{
		Id: id[:], Manager: r.Manager, Version: r.OVN(), Nonce: make([]byte, 16),
		Action: &wire.Command_DeleteReference{DeleteReference: &wire.DeleteReference{ByProvider: true}},
	}
	rand.Read(command.Nonce)
	result, err := s.propose(ctx, new(call), command, replica.Urgent)
	if err == nil && result.Outcome != registry.Done {
		return provider.ErrIntentChanged
	}
	return err
}
