package api

// This file serves what guards a provider's book: backups, restores and new built-in credentials.

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/logs"
	"github.com/airpact/airpact/internal/rules/index"
)

// authenticateForBackup falls back on the local book, if the caller accepts loss and has a proof of the provider's key.
func (c *Call) authenticateForBackup(ctx context.Context) (err error) {
	gate, proof := c.server.provider.Access, c.Request.Header.Get(client.KeyProofHeader)
	acceptsLoss, _ := strconv.ParseBool(c.Request.URL.Query().Get("accept_loss")) // The query is checked only after the credential.
	if !acceptsLoss || proof == "" {
		c.Caller, err = gate.Authenticate(ctx, c.Bearer())
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, backup.BookPatience)
	defer cancel()
	c.Caller, err = gate.Authenticate(ctx, c.Bearer())
	if refusal, ok := errors.AsType[*provider.Error](err); ok && refusal.Status == http.StatusServiceUnavailable {
		c.Caller, err = gate.AuthenticateLocally(c.Bearer(), proof)
		c.salvageProof = proof
	}
	return err
}

func (s *Server) backup(ctx context.Context, c *Call) error {
	save := s.provider.Backups.Save
	if acceptsLoss, err := c.flag("accept_loss"); err != nil {
		return err
	} else if acceptsLoss {
		save = s.provider.Backups.SaveAcceptingLoss
		s.config.Logger.Warn("giving a backup that accepts loss, which a book that has stopped cannot record", "from", c.Request.RemoteAddr)
	}
	c.Writer.Header().Set("Content-Type", "application/octet-stream")
	return save(ctx, c.Request.RemoteAddr, download{c})
}

func (s *Server) restore(_ context.Context, c *Call) error {
	ctx := c.Request.Context()
	arrived, stop := s.provider.BeginRestore(ctx)
	defer stop()
	var refusal error
	hash := sha256.New()
	body := upload{c.lease, bufio.NewReader(io.TeeReader(c.Request.Body, hash)), sync.OnceValue(func() error {
		// The work that follows is not cut off, since that would leave the book closed.
		switch refusal = c.lease.settle(); {
		case refusal != nil:
		case !access.AllowsBackup(c.lease.keyProof, hash.Sum(nil)):
			refusal = invalid("body", "is not the backup that the proof of the key names; nothing was restored")
		default:
			refusal = arrived(ctx)
		}
		return refusal
	})}
	done, err := s.provider.Backups.RestoreFile(ctx, c.Request.RemoteAddr, body)
	_ = c.lease.allowWriting(sendWait) // The work may have taken any time. The router reports a lapse.
	if err != nil {
		return cmp.Or(refusal, explainRestore(err))
	}
	return c.JSON(http.StatusOK, done)
}

func explainRestore(err error) error {
	switch {
	case errors.Is(err, backup.ErrCutShort):
		return Fail(http.StatusGatewayTimeout, "outcome_unknown", "%v; repeat it", err)
	case errors.Is(err, backup.ErrInUse), errors.Is(err, backup.ErrOvertaken):
		refusal := Fail(http.StatusConflict, "wrong_state", "%v", err)
		refusal.Obstacles = &provider.Obstacles{}
		return refusal
	case errors.Is(err, book.ErrBadBackup), errors.Is(err, book.ErrOtherOwner):
		return invalid("body", err.Error()+"; nothing was restored")
	}
	return err
}

// BookUse says what a route does with a book that a restore is filling, or may yet fill.
type BookUse uint8

// The uses.
const (
	// NeedsOpenBook is refused while the book is closed. Once it has written, no restore can follow it.
	NeedsOpenBook BookUse = iota
	// ConfirmsAccess is refused too. A restore may follow it, and then asks for the confirmation again.
	ConfirmsAccess
	// ReportsPosition is refused too. A restore may follow it, since a report leaves nothing in the book.
	ReportsPosition
	// IgnoresBook works whatever the book holds.
	IgnoresBook
)

// refuseClosed must follow the barrier by which the call's credential was checked.
func (c *Call) refuseClosed() error {
	if c.route.BookUse != IgnoresBook && c.server.provider.Backups.Closed() {
		return access.ErrBookClosed
	}
	return nil
}

// usingBook returns the context for a write's handler. It keeps any later restore from losing what the call writes.
func (c *Call) usingBook(ctx context.Context) context.Context {
	if c.route.Access == Public {
		return ctx
	}
	backups := c.server.provider.Backups
	if backups.IsUsed() || c.route.BookUse != NeedsOpenBook {
		return ctx
	}
	return logs.BeforeWrites(ctx, func(ctx context.Context) error {
		switch err := backups.Use(ctx); {
		case err == nil:
			return nil
		case errors.Is(err, backup.ErrClosed):
			return access.ErrBookClosed
		}
		return Fail(http.StatusServiceUnavailable, "no_majority", "this node cannot reach a majority of the provider's book; nothing was proposed, so try again or use another node")
	})
}

func (s *Server) rotate(ctx context.Context, c *Call) error {
	var in client.Rotation
	if err := c.Decode(&in); err != nil {
		return err
	}
	if err := s.provider.Access.Rotate(ctx, in, c.Request.RemoteAddr); err != nil {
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
	caller, _ := s.provider.Access.Authenticate(ctx, c.Bearer())
	events, _ := s.provider.Access.Events(caller)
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
