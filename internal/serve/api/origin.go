package api

// This file finds out how old a write is, so that package attempts can keep a late try from landing.
// Every route that is not of class Read gets an origin, and attempts refuses a command that has none.

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/secret"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/rules/index"
)

type relayedKey struct{}

// AsRelayed marks the context of requests that other nodes pass on for their clients.
func AsRelayed(ctx context.Context) context.Context {
	return context.WithValue(ctx, relayedKey{}, true)
}

// IsRelayed reports whether another node passed a request on.
func IsRelayed(ctx context.Context) bool { return ctx.Value(relayedKey{}) != nil }

// handle runs the route's handler. A write gets its origin.
func (c *Call) handle(ctx context.Context) error {
	if c.route.Class == Read {
		return c.route.Serve(ctx, c)
	}
	origin, key, err := c.origin()
	if err != nil {
		return err
	}
	if c.route.Access != Public && c.route.BookUse != IgnoresBook { // The others need no credential.
		origin.AfterHold = c.admitAgain
	}
	ctx = c.noting(attempts.WithOrigin(ctx, origin))
	if c.isNamedByKey() {
		c.tellApart(ctx)
	} else if c.coversRequest(&origin) {
		attempts.Qualify(ctx, secret.RequestFollows)
		c.tellApart(ctx)
	}
	if c.route.Lasting { // Its work outlives ctx.
		c.Request = c.Request.WithContext(c.usingBook(c.noting(attempts.WithOriginOf(c.Request.Context(), ctx))))
	}
	if origin.Stated {
		c.stated = &statedWrite{ctx, key}
	}
	return c.route.Serve(c.usingBook(ctx), c)
}

type statedWrite struct {
	ctx context.Context //nolint:containedctx // It has the write's origin.
	key callKey
}

// renewBasis gives a client that stated a basis a newer one, once the handler has ended with err.
func (c *Call) renewBasis(err error) error {
	ctx, config := c.stated.ctx, &c.server.config
	err = c.unlessGranted(ctx, c.settleRefusal(ctx, err))
	// A node that is being rebuilt may still hold a branch that was undone, whose numbers the log will use again.
	if away := config.IndexLog.Available(); away == nil {
		newest := attempts.Newest(ctx, config.Index, config.IndexLog)
		c.giveBasis(newest)
		if c.isKeyed() {
			c.Writer.Header()[client.KeyHeader] = []string{c.stated.key.renewed(newest)}
		}
	} else if err != nil && Problem(err).Status == http.StatusTooEarly { // The client must ask another node for one.
		err = provider.Explain(away)
	}
	return err
}

// refuseEveryTry is for a refusal at the door that no earlier try can have passed. A client knows that by the answer's basis.
func (c *Call) refuseEveryTry(ctx context.Context, refusal error) error {
	if config := &c.server.config; c.statesBasis() && config.IndexLog.Available() == nil {
		c.giveBasis(attempts.Newest(ctx, config.Index, config.IndexLog))
	}
	return refusal
}

func (c *Call) giveBasis(basis attempts.Basis) {
	c.Writer.Header()[client.BasisHeader] = []string{strconv.FormatUint(uint64(basis), 10)}
}

// admitAgain is for a write that has been held, or sent back. Its caller may have been revoked or suspended meanwhile, and that answered.
func (c *Call) admitAgain(ctx context.Context) error {
	now, err := c.server.provider.Access.Authenticate(ctx, c.Bearer())
	if err == nil && !now.HasRightsOf(c.Caller) {
		return Fail(http.StatusServiceUnavailable, "not_ready", "the caller's rights changed while the request was under way; nothing has changed, so try again")
	}
	return err
}

// settleRefusal makes a refusal for an operator's limits, its suspension or a ground stop as final as a verdict of the index.
func (c *Call) settleRefusal(ctx context.Context, err error) error {
	if err == nil || c.route.Fence == nil {
		return err
	}
	if e := Problem(err); e.Status != http.StatusForbidden || !slices.Contains([]string{"over_quota", "suspended", client.CodeGroundStop, client.CodePadClosed}, e.Code) {
		return err
	}
	if c.route.Lasting { // Its first deadline may have passed.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), requestWait)
		defer cancel()
	}
	return cmp.Or(c.route.Fence(ctx, c), err)
}

var errGrantedBefore = Fail(http.StatusGatewayTimeout, "outcome_unknown",
	"an earlier try of this call was carried out, and the caller has lost the right to it since; read what it wrote")

// unlessGranted passes on a refusal for the caller's rights, unless an earlier try of the call was granted while it had them.
// A load balancer may have sent that try, so even a client's first is marked as a repeat.
func (c *Call) unlessGranted(ctx context.Context, refusal error) error {
	call, p := writes.CallOf(ctx), c.server.provider
	if _, repeats := call.Origin.Named(); refusal == nil || repeats == 0 || c.route.Access == Public || Problem(refusal).Code != "forbidden" {
		return refusal
	}
	settle := p.Fresh // The index itself refuses a late try that the charter no longer allows.
	if c.route.Prioritised && c.route.Fence != nil {
		settle = func(ctx context.Context) error { return c.route.Fence(ctx, c) }
	}
	if err := settle(ctx); err != nil {
		return err
	} else if p.Writes.Repeats.WasGranted(call) {
		return errGrantedBefore
	}
	return refusal
}

func (s *Server) fenceFlight(ctx context.Context, c *Call) error {
	return s.provider.FenceFlight(ctx, c.Caller, c.id())
}

func (s *Server) fenceEntry(ctx context.Context, _ *Call, id index.ID) error {
	return s.provider.Writes.Fence(ctx, writes.CallOf(ctx), id)
}

func (s *Server) fenceImports(ctx context.Context, c *Call) error {
	if dry, err := c.flag("dry_run"); dry || err != nil {
		return err
	}
	return s.desk.FenceImports(ctx, c.Caller, c.id())
}

func (s *Server) fenceSubscription(ctx context.Context, c *Call) error {
	_, err := s.provider.FenceRecord(ctx, feed.KeysOf(c.Caller.Subscriber())+c.id(), nil)
	return err
}

// origin says how old a write is: by the basis in its header, or else by its socket.
func (c *Call) origin() (origin attempts.Origin, key callKey, err error) {
	conn, _ := c.Request.Context().Value(connKey{}).(net.Conn)
	origin = attempts.Origin{HungUp: func() bool { return hungUp(conn) }, Relayed: IsRelayed(c.Request.Context()), Vetted: c.enacted}
	config, dated := &c.server.config, true
	switch {
	case c.isKeyed():
		key, err = parseKey(c.Request.Header.Get(client.KeyHeader), config.Index.PoolVersion(), func(basis attempts.Basis) bool {
			return attempts.BasisAt(config.IndexLog, basis.Seq()) == basis
		})
	case c.statesBasis():
		key, err = keyOfParts(c.Request.Header)
	default:
		origin.Arrived, dated = time.Now().Add(-silentFor(conn)), false
	}
	if dated {
		if !origin.Relayed { // Its basis dates it, so a client that has only finished sending is served (RFC 9112, 9.6).
			origin.HungUp = nil
		}
		origin.State(key.basis, config.Index, config.IndexLog)
		origin.Repeats = max(key.first.Seq(), min(uint64(key.first), 1)) // One of an earlier release is older than any.
	}
	if !c.isKeyed() && c.isNamedByKey() {
		key.name, origin.Repeats = c.Request.Header.Get(client.KeyHeader), attempts.Undated
	}
	if key.name != "" {
		origin.Call = strings.Join([]string{c.Caller.Operator, c.Request.Method, c.Request.URL.Path, key.name}, "\x00")
	}
	return origin, key, err
}

// isKeyed reports whether a write is dated by its Idempotency-Key.
func (c *Call) isKeyed() bool {
	asked := strings.HasPrefix(c.Request.Header.Get(client.KeyHeader), keyPrefix)
	return asked && len(c.Request.Header[client.BasisHeader]) == 0 && !c.route.Basisless
}

func (c *Call) statesBasis() bool {
	stated := len(c.Request.Header[client.BasisHeader]) > 0
	return stated && (!c.route.Basisless || IsRelayed(c.Request.Context()))
}

// keyOfParts reads the three headers of a client that keeps a basis from one call to the next.
func keyOfParts(header http.Header) (callKey, error) {
	basis, err := strconv.ParseUint(header.Get(client.BasisHeader), 10, 64)
	if err != nil {
		return callKey{}, invalid(client.BasisHeader, "must be 0, or the value from an earlier answer")
	}
	key := callKey{name: header.Get(client.CallHeader), basis: attempts.Basis(basis)}
	if repeats := header[client.RepeatsHeader]; len(repeats) > 0 {
		first, err := strconv.ParseUint(repeats[0], 10, 64)
		if key.first = attempts.Basis(first); err != nil || key.name == "" {
			return key, invalid(client.RepeatsHeader, "must be the basis of an earlier try, and goes with "+client.CallHeader)
		}
	}
	return key, nil
}
