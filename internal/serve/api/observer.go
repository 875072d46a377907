package api

// This file serves the API at an observer, which has a copy of the index and its history, and nothing else.

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

// Observer stands in for a provider and its logs.
type Observer struct {
	Log *replica.Observer
	// Admits reports whether a bearer token is one of the observer's credentials.
	Admits func(token string) bool
}

// observedLog is a Log to which nothing is proposed.
type observedLog struct{ *replica.Observer }

func (observedLog) Branch(uint64) (uint64, bool) { return 0, false }
func (l observedLog) Undos() int                 { return l.Resets() }
func (observedLog) Relieve(string)               {}

// ForObserver returns a server with the calls that read only what all providers share.
func ForObserver(config Config, o Observer) *Server {
	config.observer, config.IndexLog = &o, observedLog{o.Log}
	return New(config)
}

var observedPatterns = []string{
	"POST /v1/query", "GET /v1/restrictions", "POST /v1/history", "POST /v1/history/period", "POST /v1/history/activity",
	"GET /v1/status", "GET /v1/openapi.yaml", "/v1/",
}

// served returns the routes, less what an observer cannot do if this is one.
func (s *Server) served() map[string]Route {
	routes := s.routes()
	if s.config.observer == nil {
		return routes
	}
	for pattern := range routes {
		if strings.Contains(pattern, "/v1/") && !slices.Contains(observedPatterns, pattern) {
			routes[pattern] = Route{Access: Public, AnyQuery: true, Serve: func(context.Context, *Call) error {
				return Fail(http.StatusForbidden, "forbidden", "this is an observer, which has only queries, restrictions, history and the charter; ask a provider")
			}}
		}
	}
	routes["GET /v1/charter"] = Route{Serve: func(ctx context.Context, c *Call) error {
		err := s.fresh(ctx)
		return c.answerCharter(s.config.Index.Charter(), err)
	}}
	return routes
}

func (o *Observer) authenticate(token string) (provider.Caller, error) {
	if !o.Admits(token) {
		return provider.Caller{}, Fail(http.StatusUnauthorized, "unauthorized", "that is not one of this observer's credentials")
	}
	return provider.Caller{Operator: "@observer", ReadOnly: true}, nil
}

func (c *Call) admitAtObserver() (err error) {
	if c.Caller, err = c.server.config.observer.authenticate(c.Bearer()); err != nil {
		return err
	}
	return c.Enter(c.counted(), false)
}

// fresh returns once the index shows all that has been acknowledged.
func (s *Server) fresh(ctx context.Context) error {
	if s.config.observer == nil {
		return s.provider.Fresh(ctx)
	}
	if err := admission.Await(ctx, admission.Pool, s.config.IndexLog.Barrier); err != nil {
		return fail.Unavailable(fail.ThePool, err)
	}
	return admission.Of(ctx).Work()
}

// cursorAfter returns the cursor of a query that saw the index at a position.
func (c *Call) cursorAfter(at index.Position) feed.Cursor {
	if c.server.config.observer != nil {
		return feed.After(at)
	}
	return c.server.config.Feed.AfterQuery(c.Caller.Subscriber(), at)
}

func (s *Server) observerStatus() client.Status {
	pact := s.config.Index.Charter()
	status := client.Status{
		Node: s.config.Node, Observer: true, Version: s.config.Version, Pool: pact.Pool, Charter: pact.Version,
		PlainOverlap: pact.Standard.PlainOverlap, Index: logStatus(s.config.IndexLog.Status()),
	}
	if status.Ready = status.Index.Ready && s.stopping.Err() == nil; status.Ready {
		status.Assurance = client.AssuranceOf(status.Index.Certified >= status.Index.Commit)
	}
	return status
}
