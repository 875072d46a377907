package api

import (
	"context"
	"net/http"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/charter"
)

func (s *Server) issueCredential(ctx context.Context, c *Call) error {
	var given struct {
		client.CredentialRequest
		// Go's zero time stands for "never", and is also the first moment of year 1. A pointer tells the two apart.
		Expires *time.Time `json:"expires"`
	}
	if err := c.Decode(&given); err != nil {
		return err
	}
	in := given.CredentialRequest
	if given.Expires != nil {
		if in.Expires = *given.Expires; in.Expires.IsZero() {
			return invalid("expires", "must be in the future")
		}
	}
	issued, err := s.provider.Access.Issue(ctx, c.Caller, client.Credential{
		Operator: in.Operator, MaxPriority: in.MaxPriority, Authority: in.Authority, ReadOnly: in.ReadOnly, Custody: in.Custody,
		Regulator: in.Regulator, Expires: in.Expires.UTC(),
	})
	if err != nil {
		return err
	}
	s.config.Logger.Info("issued a credential", "credential", issued.ID, "max_priority", issued.MaxPriority)
	return c.JSON(http.StatusCreated, issued)
}

func (s *Server) revokeCredential(ctx context.Context, c *Call) error {
	if err := s.provider.Access.Revoke(ctx, c.Caller, c.id()); err != nil {
		return err
	}
	s.config.Logger.Info("revoked a credential", "credential", c.id())
	return answerEmpty(ctx, c)
}

func (s *Server) confirmCredential(ctx context.Context, c *Call) error {
	if err := s.provider.Access.Confirm(ctx, c.Caller, c.id()); err != nil {
		return err
	}
	s.config.Logger.Info("confirmed a credential", "credential", c.id())
	return answerEmpty(ctx, c)
}

func (s *Server) listCredentials(ctx context.Context, c *Call) error {
	list, next, err := s.provider.Access.Credentials(ctx, c.Caller, c.Query.Get("page"))
	if err != nil {
		return err
	}
	return c.JSON(http.StatusOK, client.CredentialList{Credentials: list, Next: next})
}

func (s *Server) getLogins(ctx context.Context, c *Call) error {
	return c.answer(s.provider.Access.Logins(ctx, c.Caller))
}

func (s *Server) putLogins(ctx context.Context, c *Call) error {
	var in client.Logins
	if err := c.Decode(&in); err != nil {
		return err
	}
	logins, err := s.provider.Access.SetLogins(ctx, c.Caller, in)
	if err != nil {
		return err
	}
	s.config.Logger.Info("changed who may log in", "issuer", logins.Issuer)
	return c.JSON(http.StatusOK, logins)
}

func (s *Server) getCharter(ctx context.Context, c *Call) error {
	return c.answerCharter(c.freshCharter(ctx))
}

func (c *Call) answerCharter(pact *charter.Charter, err error) error {
	if err == nil {
		c.begin(http.StatusOK)
		c.out = append(c.out, pact.JSON()...)
	}
	return err
}

// changeCharter serves one kind of signed change. The charter's own decoder reads it, as it does for the signers.
func changeCharter[Change any](apply func(context.Context, *Call, *Change) (*charter.Charter, error)) Handler {
	return func(ctx context.Context, c *Call) error {
		change := new(Change)
		err := c.Body(func(body []byte) error {
			if err := charter.Decode(body, change); err != nil {
				return invalid("body", err.Error())
			}
			return nil
		})
		if err != nil {
			return err
		}
		return c.answerCharter(apply(ctx, c, change))
	}
}
