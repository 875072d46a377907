package api

// This file serves what guards a provider's book: backups, restores and new built-in credentials.

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/index"
)

func (s *Server) backup(ctx context.Context, c *Call) error {
	c.Writer.Header().Set("Content-Type", "application/octet-stream")
	return s.provider.Backup(ctx, c.Caller, c.Request.RemoteAddr, download{c})
}

func (s *Server) restore(_ context.Context, c *Call) error {
	ctx := c.Request.Context()
	arrived, stop := s.provider.BeginRestore(ctx)
	defer stop()
	var refusal error
	body := upload{c.lease, bufio.NewReader(c.Request.Body), sync.OnceValue(func() error {
		// The work that follows is not cut off, since a restore may itself replace the credential.
		if refusal = c.lease.settle(); refusal == nil {
			refusal = arrived(ctx)
		}
		return refusal
	})}
	done, err := s.provider.Restore(ctx, c.Caller, c.Request.RemoteAddr, body)
	_ = c.lease.allowWriting(sendWait) // The work may have taken any time. The router reports a lapse.
	if err != nil {
		return cmp.Or(refusal, err)
	}
	return c.JSON(http.StatusOK, client.Restored{Added: done.Added, Kept: done.Kept, Expired: done.Expired})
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

// upload reads a body of any length, for as long as it keeps moving.
type upload struct {
	lease *lease
	body  *bufio.Reader
	// atEnd must return nil before the body's last bytes are given up.
	atEnd func() error
}

func (u upload) Read(p []byte) (int, error) {
	if err := cmp.Or(u.lease.allowReading(sendWait), u.lease.allowWriting(sendWait)); err != nil {
		return 0, err
	}
	n, err := u.body.Read(p)
	if err == nil {
		_, err = u.body.Peek(1)
	}
	if errors.Is(err, io.EOF) {
		if err := u.atEnd(); err != nil {
			return 0, err
		}
	}
	return n, err
}

// download writes an answer of any length, for as long as it keeps moving.
type download struct{ call *Call }

func (d download) Write(p []byte) (int, error) {
	if err := cmp.Or(d.call.lease.allowWriting(sendWait), d.call.stream(p)); err != nil {
		return 0, err
	}
	return len(p), nil
}
