package api

import (
	"context"
	"net/http"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/charter"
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
