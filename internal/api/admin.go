package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/book"
	"github.com/airpact/airpact/internal/charter"
	"github.com/airpact/airpact/internal/provider"
)

func credentialOutput(c *provider.Credential) client.Credential {
	return client.Credential{ID: c.ID, Operator: c.Operator, MaxPriority: c.MaxPriority, Authority: c.Authority, Issued: c.Issued, Token: c.Token}
}

func (s *Server) issueCredential(ctx context.Context, c *Call) error {
	var in client.CredentialRequest
	if err := c.Decode(ctx, &in); err != nil {
		return err
	}
	issued, err := s.provider.Issue(ctx, c.Caller, provider.Credential{Operator: in.Operator, MaxPriority: in.MaxPriority, Authority: in.Authority})
	if err != nil {
		return err
	}
	s.config.Logger.Info("issued a credential", "credential", issued.ID, "max_priority", issued.MaxPriority)
	return c.JSON(http.StatusCreated, credentialOutput(issued))
}

func (s *Server) revokeCredential(ctx context.Context, c *Call) error {
	if err := s.provider.Revoke(ctx, c.Caller, c.id()); err != nil {
		return err
	}
	s.config.Logger.Info("revoked a credential", "credential", c.id())
	return answerEmpty(ctx, c)
}

func (s *Server) listCredentials(ctx context.Context, c *Call) error {
	list, next, err := s.provider.Credentials(ctx, c.Caller, c.Query.Get("page"))
	if err != nil {
		return err
	}
	page := client.CredentialList{Next: next}
	for i := range list {
		page.Credentials = append(page.Credentials, credentialOutput(&list[i]))
	}
	return c.JSON(http.StatusOK, page)
}

func (s *Server) getCharter(ctx context.Context, c *Call) error {
	return c.answerCharter(s.provider.Charter(ctx))
}

func (c *Call) answerCharter(pact *charter.Charter, err error) error {
	if err == nil {
		c.begin(http.StatusOK)
		c.out = append(c.out, pact.JSON()...)
	}
	return err
}

// changeCharter serves one kind of signed change. The charter's own decoder reads it, as it does for the signers.
func changeCharter[Change any](apply func(context.Context, provider.Caller, *Change) (*charter.Charter, error)) Handler {
	return func(ctx context.Context, c *Call) error {
		change := new(Change)
		err := c.readBody(func(body []byte) error {
			if err := charter.Decode(body, change); err != nil {
				return invalid("body", err.Error())
			}
			return nil
		})
		if err != nil {
			return err
		}
		return c.answerCharter(apply(ctx, c.Caller, change))
	}
}

// bookOwner names the book in its backups, so that one is never restored at another provider.
func (s *Server) bookOwner() string { return s.config.Index.Charter().Pool + "/" + s.provider.ID() }

func (s *Server) backup(ctx context.Context, c *Call) error {
	c.Writer.Header().Set("Content-Type", "application/octet-stream")
	return s.config.Book.Backup(ctx, s.bookOwner(), transfer{c})
}

func (s *Server) restore(_ context.Context, c *Call) error {
	if err := s.config.Book.Available(); err != nil {
		return err
	}
	done, err := s.config.Book.RestoreBackup(c.Request.Context(), s.bookOwner(), transfer{c})
	s.config.Logger.Info("restored from a backup", "added", done.Added, "kept", done.Kept, "whole", err == nil)
	switch {
	case errors.Is(err, book.ErrBadBackup), errors.Is(err, book.ErrOtherOwner):
		return invalid("body", fmt.Sprintf("%v (%d records were added before that)", err, done.Added))
	case err != nil:
		return errUnknown
	}
	return c.JSON(http.StatusOK, client.Restored{Added: done.Added, Kept: done.Kept})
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
