package f3548

// This file takes other USSs' notifications, and lends the API to a USS that runs inside the node.

import (
	"context"
	"net/http"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/serve/api"
)

// Guest is a USS inside the node, whose uss_base_url is the node's own. It writes through the API, as any client does.
type Guest interface {
	// Manages reports whether a reference is the guest's, so that the node gives out its details.
	Manages(r *registry.Reference) bool
	// Notified follows each notification that the node takes.
	Notified(ctx context.Context) error
}

// Host sets the node's guest. Call it before any request is served.
func (s *Server) Host(guest Guest) { s.guest = guest }

// Handle adds a route whose callers need an access token with a scope. Its handler can propose nothing.
func (s *Server) Handle(pattern, scope string, serve api.Handler) {
	s.handle(pattern, route{func(ctx context.Context, c *call) error { return serve(ctx, c.Call) }, []string{scope}, api.Read})
}

// Decode reads a call's body, and ignores fields that it does not know.
func Decode(c *api.Call, into any) error { return (&call{Call: c}).decode(into) }

// AppendDetails appends the reference and details of one of the guest's intents.
func (s *Server) AppendDetails(dst []byte, r *registry.Reference) []byte {
	return s.view(nil).appendDetails(dst, r)
}

const intentNews, constraintNews = "POST /uss/v1/operational_intents", "POST /uss/v1/constraints"

func (c *call) isNotification() bool {
	return c.Request.Pattern == intentNews || c.Request.Pattern == constraintNews
}

// mayTellOf reports whether a subject speaks for a reference: its manager does, and so does this provider's OAuth client.
func (s *Server) mayTellOf(subject string, id index.ID) bool {
	r := s.Registry.Reference(id)
	return r == nil || subject == r.ManagerName() || subject == s.usses.subject()
}

// notified takes a notification. The index already has every reference's volumes, so nothing in the post is believed or kept.
func (s *Server) notified(k kind) handler {
	return func(ctx context.Context, c *call) error {
		var in struct {
			Intent        string         `json:"operational_intent_id"`
			Constraint    string         `json:"constraint_id"`
			Subscriptions jsontext.Value `json:"subscriptions"`
		}
		if err := c.decode(&in); err != nil {
			return err
		}
		named := in.Intent
		if k.constraint {
			named = in.Constraint
		}
		switch id, err := index.ParseID(named); {
		case err != nil:
			return invalid(k.name+"_id", "must be a UUID")
		case in.Subscriptions.Kind() != '[':
			return invalid("subscriptions", "must be a list")
		case !s.mayTellOf(c.caller.Subject, id):
			return refuse(http.StatusForbidden, "only its manager may tell of this %s", k.name)
		}
		if s.guest != nil {
			if err := s.guest.Notified(ctx); err != nil {
				return err
			}
		}
		c.Writer.WriteHeader(http.StatusNoContent)
		return nil
	}
}
