// Package f3548 serves the ASTM F3548-21 API, so that providers' existing software can use any
// node as its discovery and synchronisation service (DSS). The standard calls that software a
// USS, and a version's token an OVN. docs/reference/f3548.md describes the API.
//
// It is an adapter. Package registry keeps the standard's records on the index's own log, and
// the index judges every conflict, so standard intents and native flights share one sky.
//
// A request's access token names a subject, and the provider that vouches for it. A read takes
// a barrier and looks at this node's copy. A write is proposed as a native one is (propose.go),
// and only by a node of the subject's own provider: any other node relays it there (relay.go).
// If none answers, that node holds a stray's sky itself (stand_in.go).
// Writers whose keys keep going stale take turns (package turns).
//
// A node also calls its own provider's USSs, and never a rival's: to tell them of native
// changes (notify.go), and to learn the priorities of their intents (learn.go).
package f3548

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/base/issuers"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/usage"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/serve/api"
	"github.com/airpact/airpact/internal/serve/f3548/token"
	"github.com/airpact/airpact/internal/serve/f3548/turns"
)

// clockDoubt is how far a node's clock may be ahead of pool time, and still declare a token expired.
const clockDoubt = 10 * time.Second

// Config is what a Server is made from.
type Config struct {
	// Node and Provider are the node's own name and provider, and Version is the program's.
	Node, Provider, Version string
	Registry                *registry.Machine
	Log                     provider.Log
	// Proposer is the native API's too, so that both APIs draw on one share of the provider's rate.
	Proposer *attempts.Proposer
	// Subjects, if set, keeps each subject within its limits.
	Subjects *usage.Meter
	// Network carries writes to a node of their manager's provider.
	Network replica.Network
	// Notifies reports whether this is the one node of its provider that sends notifications.
	Notifies func() bool
	// Book keeps how far notifications have come, for the next node that sends them, and the answers that a fork could undo.
	Book Book
	// Undos is that of the index's replica.
	Undos func() int
	// SavedKeys, if set, begins the paths of the files that keep issuers' published keys through a restart.
	SavedKeys string
	// Tokens gives the tokens for calls to this provider's USSs. Without it they carry none.
	Tokens  token.Source
	Now     func() time.Time
	Metrics prometheus.Registerer
	Logger  *slog.Logger
}

// Server is the standard's API at one node.
type Server struct {
	Config
	api      *api.Server
	verifier atomic.Pointer[token.Verifier]
	keys     *issuers.Keys
	relay    *relay
	usses    *usses
	notifier *notifier
	notebook *notebook
	learner  *learner
	turns    *turns.Line
	guest    Guest
	// senders has, by provider, the subject that its nodes say they notify as.
	senders sync.Map
}

// call is a request whose token has been checked.
type call struct {
	*api.Call
	caller *token.Caller
	// rare is the index.RareWork of its command.
	rare int64
	// vet, if set, may refuse each attempt once that has its basis.
	vet func(context.Context) error
}

type route struct {
	serve func(context.Context, *call) error
	// scopes are those of which the token needs one. A route with none needs no token.
	scopes []string
	// class is api.Read unless it proposes something.
	class api.Class
}

// New adds the standard's routes to an API server. The caller then calls Run.
func New(config Config, to *api.Server) *Server {
	s := &Server{Config: config, api: to, turns: turns.New(config.Provider, config.Registry)}
	s.Logger = cmp.Or(s.Logger, slog.Default())
	if s.Subjects != nil {
		s.Subjects.Oversee(s)
	}
	s.keys = issuers.NewKeys(s.Logger, s.SavedKeys)
	s.relay = newRelay(config.Network, func() time.Duration { return s.Registry.Index().Charter().RoundTrip() })
	s.usses, s.notifier, s.learner = newUSSes(s), newNotifier(s), newLearner(s)
	s.notebook = &notebook{Server: s, unsaved: map[string]*note{}}
	for pattern, r := range s.routes() {
		s.handle(pattern, r)
	}
	return s
}

func (s *Server) handle(pattern string, r route) {
	s.api.Handle(pattern, api.Route{
		Access: api.Public, Class: r.class, OnFork: api.Noted, Basisless: true, AnyQuery: true, Fail: s.fail,
		Serve: func(ctx context.Context, c *api.Call) error {
			if err := s.serve(ctx, &call{Call: c}, &r); err != nil {
				s.fail(c, err)
			}
			return nil
		},
	})
}

// Run takes relayed writes, sends notifications and learns priorities until ctx ends.
func (s *Server) Run(ctx context.Context) {
	var parts sync.WaitGroup
	parts.Go(func() { s.relay.serve(ctx, s.api.HTTPServer(), s.serveSender) })
	parts.Go(func() { s.askRivals(ctx) })
	parts.Go(func() { s.notifier.run(ctx) })
	parts.Go(func() { s.showForks(ctx) })
	parts.Go(func() { s.notebook.run(ctx) })
	parts.Go(func() { s.usses.learnSubject(ctx) })
	parts.Go(func() { s.learner.run(ctx) })
	parts.Wait()
	s.keys.Close()
	s.usses.client.CloseIdleConnections()
}

const intentsPath = "/dss/v1/operational_intent_references"

// flying has the scopes with which intents are read and written.
var flying = []string{token.StrategicCoordination, token.ConformanceMonitoring}

func (s *Server) routes() map[string]route {
	const intents, constraints, subscriptions = intentsPath, "/dss/v1/constraint_references", "/dss/v1/subscriptions"
	var (
		managing    = []string{token.ConstraintManagement}
		constrained = []string{token.ConstraintManagement, token.ConstraintProcessing}
		subscribing = []string{token.StrategicCoordination, token.ConstraintProcessing}
		available   = []string{token.Arbitration, token.StrategicCoordination, token.ConformanceMonitoring}
		anyScope    = append(constrained[:2:2], available...)
	)
	return map[string]route{
		"POST " + intents + "/query":                {s.query(intent), flying, api.Read},
		"GET " + intents + "/{id}":                  {s.get(intent), flying, api.Read},
		"PUT " + intents + "/{id}":                  {s.put(intent), flying, api.Write},
		"PUT " + intents + "/{id}/{version}":        {s.put(intent), flying, api.Write},
		"DELETE " + intents + "/{id}/{version}":     {s.remove(intent), flying, api.Urgent},
		"POST " + constraints + "/query":            {s.query(constraint), constrained, api.Read},
		"GET " + constraints + "/{id}":              {s.get(constraint), constrained, api.Read},
		"PUT " + constraints + "/{id}":              {s.put(constraint), managing, api.Urgent},
		"PUT " + constraints + "/{id}/{version}":    {s.put(constraint), managing, api.Urgent},
		"DELETE " + constraints + "/{id}/{version}": {s.remove(constraint), managing, api.Urgent},

		"POST " + subscriptions + "/query":            {s.querySubscriptions, subscribing, api.Read},
		"GET " + subscriptions + "/{id}":              {s.getSubscription, subscribing, api.Read},
		"PUT " + subscriptions + "/{id}":              {s.putSubscription, subscribing, api.Write},
		"PUT " + subscriptions + "/{id}/{version}":    {s.putSubscription, subscribing, api.Write},
		"DELETE " + subscriptions + "/{id}/{version}": {s.deleteSubscription, subscribing, api.Write},

		"GET /dss/v1/uss_availability/{uss}": {s.getAvailability, available, api.Read},
		"PUT /dss/v1/uss_availability/{uss}": {s.setAvailability, []string{token.Arbitration}, api.Write},
		"POST /dss/v1/reports":               {s.report, anyScope, api.Read},

		"GET /uss/v1/operational_intents/{id}":           {s.details(intent), flying, api.Read},
		"GET /uss/v1/operational_intents/{id}/telemetry": {s.telemetry, []string{token.ConformanceMonitoring}, api.Read},
		"GET /uss/v1/constraints/{id}":                   {s.details(constraint), constrained, api.Read},
		intentNews:                                       {s.notified(intent), []string{intent.scope}, api.Read},
		constraintNews:                                   {s.notified(constraint), []string{constraint.scope}, api.Read},
		"POST /uss/v1/reports":                           {s.report, anyScope, api.Read},

		"GET /aux/v1/version":                      {s.version, nil, api.Read},
		"GET /aux/v1/validate_oauth":               {validateToken, append(anyScope[:5:5], "dss.read.identification_service_areas"), api.Read},
		"GET /aux/v1/pool":                         {s.pool, []string{token.ReadPool}, api.Read},
		"GET /aux/v1/pool/dss_instances":           {s.instances, []string{token.ReadPool}, api.Read},
		"GET /healthy":                             {s.healthy, nil, api.Read},
		"GET /aux/v1/configuration/global_options": {globalOptions, []string{token.ReadPool}, api.Read},
		"GET /versions/{system}":                   {s.systemVersion, []string{token.ReadVersions}, api.Read},

		"DELETE " + subscriptions + "/{id}":     {needsVersion, subscribing, api.Read},
		"DELETE " + subscriptions + "/{id}/{$}": {needsVersion, subscribing, api.Read},
		"PUT " + subscriptions + "/{id}/{$}":    {needsVersion, subscribing, api.Read},
		"/dss/v1/":                              {noSuchRoute, nil, api.Read},
		"/uss/v1/":                              {noSuchRoute, nil, api.Read},
	}
}

func needsVersion(context.Context, *call) error {
	return invalid("version", "is missing from the path")
}

func noSuchRoute(context.Context, *call) error {
	return refuse(http.StatusNotFound, "there is no such path, or it does not take this method")
}

func (s *Server) serve(ctx context.Context, c *call, r *route) (err error) {
	if r.scopes == nil {
		return r.serve(ctx, c)
	}
	c.caller, err = s.authenticate(c)
	if errors.Is(err, errTimeInDoubt) && s.Proposer.AwaitPresent(ctx) == nil { // A node that has just started soon learns the time.
		c.caller, err = s.authenticate(c)
	}
	if err != nil {
		return err
	}
	if !c.caller.May(r.scopes...) {
		return refuse(http.StatusForbidden, "the token needs one of the scopes %s", strings.Join(r.scopes, ", "))
	}
	if err := s.enter(c); err != nil {
		return err
	}
	if r.class != api.Read && c.caller.Provider != s.Provider {
		return s.relayWrite(ctx, c)
	}
	if r.class != api.Read { // The request's times are judged before anything is proposed.
		if err := s.Proposer.AwaitPresent(ctx); err != nil {
			return err
		}
	}
	return r.serve(ctx, c)
}

// fresh returns once the registry shows all that was acknowledged before.
func (s *Server) fresh(ctx context.Context) error {
	return admission.Await(ctx, admission.Pool, s.Log.Barrier)
}

// now is the best guess at the true time, whatever this node's clock says.
func (s *Server) now() time.Time { return time.UnixMicro(s.Proposer.Time()) }

// earliest is the time by which something counts as past.
func (s *Server) earliest() time.Time { return time.UnixMicro(s.Proposer.Earliest()) }

// expiryTime is the later of the node's clock, which may be slow, and the pool's, which lag
// after a stop. Either alone could let an expired token pass.
func (s *Server) expiryTime() time.Time {
	own, pool := s.Now(), time.UnixMicro(s.Proposer.Latest())
	if pool.After(own) {
		return pool
	}
	return own
}

var errTimeInDoubt = refuse(http.StatusServiceUnavailable, "this node's clock and the pool's differ, so it cannot tell whether the access token has expired")

func (s *Server) authenticate(c *call) (*token.Caller, error) {
	bearer := c.Bearer()
	if bearer == "" {
		return nil, refuse(http.StatusUnauthorized, `send an access token, as "Authorization: Bearer TOKEN"`)
	}
	verifier := s.verifier.Load()
	if pact := s.Registry.Index().Charter(); verifier == nil || verifier.Charter != pact {
		verifier = token.NewVerifier(pact, s.Provider, s.keys)
		s.verifier.Store(verifier)
	}
	latest := s.expiryTime() // It is read once, since it falls back when a doubt ends.
	caller, err := verifier.Verify(bearer, latest)
	if errors.Is(err, issuers.ErrNoKeys) {
		return nil, refuse(http.StatusServiceUnavailable, "the access token cannot be judged yet: %v", issuers.ErrNoKeys)
	} else if err != nil {
		if pool := time.UnixMicro(s.Registry.Index().SoonestPossible()); latest.Sub(pool) > clockDoubt {
			// A node with no majority may not know the pool's time either.
			if _, err := verifier.Verify(bearer, pool); err == nil || s.Log.Available() != nil {
				return nil, errTimeInDoubt
			}
		}
		return nil, refuse(http.StatusUnauthorized, "the access token is no good: %v", err)
	}
	isReserved := strings.HasPrefix(caller.Subject, registry.NativeManager) && !c.isNotification() // Nodes notify under such names.
	if name := caller.Subject; !issuers.IsName(name) || len(name) > registry.MaxNameBytes || isReserved {
		return nil, refuse(http.StatusUnauthorized, "the access token's sub needs 1 to %d bytes of valid Unicode, and may not start with %q",
			registry.MaxNameBytes, registry.NativeManager)
	}
	return caller, nil
}

func refuse(status int, format string, args ...any) error {
	return api.Fail(status, "", format, args...)
}

func invalid(field, problem string) error {
	return refuse(http.StatusBadRequest, "%s: %s", field, problem)
}

// refusal is a command's result, other than Done, as an error.
type refusal struct {
	*registry.Result
	caller *token.Caller
}

func (r refusal) Error() string { return r.Reason }

// fail answers with an error in the standard's form.
func (s *Server) fail(c *api.Call, err error) {
	problem := api.Problem(err)
	status, message := problem.Status, problem.Message
	r, refused := errors.AsType[refusal](err)
	if refused {
		status, message = int(r.Outcome), r.Reason
	}
	if errors.Is(err, attempts.ErrClosed) { // The standard's clients take 400 for a verdict on the plan.
		status = http.StatusServiceUnavailable
	}
	c.AdviseOn(status)
	switch status {
	case http.StatusGatewayTimeout:
		message = "the write was proposed and its outcome is unknown: repeat it, and if that is refused, read what stands"
	case http.StatusInternalServerError:
		s.Logger.Error("a request failed", "route", c.Request.Pattern, "error", err)
	}
	c.Append(status, func(dst []byte) []byte {
		dst = api.AppendString(append(dst, `{"message":`...), message)
		if refused {
			dst = s.view(r.caller).appendObstacles(dst, r.Result)
		}
		return append(dst, '}')
	})
}

// outcomes counts how calls to USSs have ended.
type outcomes struct{ *prometheus.CounterVec }

func (s *Server) newOutcomes(name, help string, usual ...string) outcomes {
	counts := promauto.With(s.Metrics).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"outcome"})
	for _, outcome := range usual {
		counts.WithLabelValues(outcome) // A rate misses the first count of a series that did not exist.
	}
	return outcomes{counts}
}

func (o outcomes) count(outcome string) { o.WithLabelValues(outcome).Inc() }
