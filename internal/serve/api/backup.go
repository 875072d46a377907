package api

// This file serves what guards a provider's book: backups, restores and new built-in credentials.

import (
	"context"
	"net/http"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/index"
)

func (s *Server) backup(ctx context.Context, c *Call) error {
	c.Writer.Header().Set("Content-Type", "application/octet-stream")
	return s.provider.Backup(ctx, c.Caller, c.Request.RemoteAddr, transfer{c})
}

func (s *Server) restore(_ context.Context, c *Call) error {
	done, err := s.provider.Restore(c.Request.Context(), c.Caller, c.Request.RemoteAddr, transfer{c})
	if err != nil {
		return err
	}
	return c.JSON(http.StatusOK, client.Restored{Added: done.Added, Kept: done.Kept})
}

func (s *Server) rotate(ctx context.Context, c *Call) error {
	var in client.Rotation
	if err := c.Decode(&in); err != nil {
		return err
	}
	if err := s.provider.Rotate(ctx, in, c.Request.RemoteAddr); err != nil {
		return err
	}
	return answerEmpty(ctx, c)
}

// events returns what status shows to the provider alone. Anyone else gets none, and no refusal.
func (s *Server) events(ctx context.Context, c *Call) []client.ProviderEvent {
	if c.Bearer() == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second) // Status must answer while the book does not.
	defer cancel()
	caller, _ := s.provider.Authenticate(ctx, c.Bearer())
	events, _ := s.provider.Events(caller)
	return events
}

// appendUnnamed adds to a finished list of flights the live ones that no list can name.
func (c *Call) appendUnnamed(ids []index.ID) {
	if len(ids) == 0 {
		return
	}
	c.out = append(c.out[:len(c.out)-1], `,"unnamed":[`...)
	for _, id := range ids {
		c.out = append(AppendID(c.out, id), ',')
	}
	c.out = append(closeList(c.out), '}')
}

// transfer reads or writes a body of any length, for as long as it keeps moving.
type transfer struct{ call *Call }

func (t transfer) extend() {
	control, deadline := http.NewResponseController(t.call.Writer), time.Now().Add(sendWait)
	// A connection that cannot take a deadline fails its next read or write.
	_, _ = control.SetReadDeadline(deadline), control.SetWriteDeadline(deadline)
}

func (t transfer) Read(p []byte) (int, error) {
	t.extend()
	return t.call.Request.Body.Read(p)
}

func (t transfer) Write(p []byte) (int, error) {
	t.extend()
	t.call.started = true
	return t.call.Writer.Write(p)
}
