package api

import (
	"context"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/webhooks"
)

func (s *Server) putWebhook(ctx context.Context, c *Call) error {
	var in client.WebhookRequest
	if err := c.Decode(&in); err != nil {
		return err
	}
	webhook, created, err := s.provider.Webhooks.Put(ctx, c.Caller, c.Bearer(), c.id(), in.URL)
	if err != nil {
		return err
	}
	return c.JSON(createdOrOK(created), webhook)
}

func (s *Server) fenceWebhook(ctx context.Context, c *Call) error {
	_, err := s.provider.FenceRecord(ctx, webhooks.Key(c.Caller.Operator, c.id()), nil)
	return err
}

func (s *Server) getWebhook(ctx context.Context, c *Call) error {
	return c.answer(s.provider.Webhooks.Get(ctx, c.Caller, c.id()))
}

func (s *Server) listWebhooks(ctx context.Context, c *Call) error {
	return c.answer(s.provider.Webhooks.List(ctx, c.Caller))
}

func (s *Server) deleteWebhook(ctx context.Context, c *Call) error {
	if err := s.provider.Webhooks.Delete(ctx, c.Caller, c.id()); err != nil {
		return err
	}
	return answerEmpty(ctx, c)
}

func (s *Server) getWebhookHosts(ctx context.Context, c *Call) error {
	return c.answer(s.provider.Webhooks.Hosts(ctx, c.Caller))
}

func (s *Server) putWebhookHosts(ctx context.Context, c *Call) error {
	var in client.WebhookHosts
	if err := c.Decode(&in); err != nil {
		return err
	}
	allowed, err := s.provider.Webhooks.SetHosts(ctx, c.Caller, in.Hosts)
	if err == nil {
		s.config.Logger.Info("changed the hosts for webhooks", "hosts", len(allowed.Hosts))
	}
	return c.answer(allowed, err)
}
