package api

// This file ends a stream or a transfer when its credential ends. The check runs on a timer of its
// own, so a call that is waiting for a slow client is cut off as soon as one that is not.
//
// A check needs the book, and may wait seconds for it. A stream that ran on meanwhile would tell a revoked
// credential of its operator's flights. So a call sends nothing once its last good check is too old.

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
)

const (
	// checkLife is how long a call may send after a good check began. renewInterval leaves the next check time to end first.
	checkLife     = 5 * time.Second
	renewInterval = checkLife - 500*time.Millisecond
	// lastWordWait is how long a call whose lease has lapsed has to say why.
	lastWordWait = 100 * time.Millisecond
)

var errLostRight = Fail(http.StatusUnauthorized, "unauthorized", "the credential's rights changed while this call was in progress")

// lease is a Lasting call's right to go on. It owns the deadlines of the call's connection.
type lease struct {
	call  *Call
	token string
	// keyProof is empty unless the route is that of a restore.
	keyProof string
	caller   provider.Caller
	control  *http.ResponseController
	// ctx is the request's, and also ends when the lease does.
	ctx    context.Context //nolint:containedctx // Its timer needs it.
	cancel context.CancelFunc

	mu    sync.Mutex
	timer *time.Timer
	// checked is when the last good check began. renewed is closed and replaced at the next.
	checked time.Time
	renewed chan struct{}
	// lapsed is why the call may not go on, or nil.
	lapsed error
	// ended is set once there are to be no more checks, at the latest when the handler has returned.
	ended bool
}

// beginLease has the call's credential checked again and again, until end is called. Its first check came after began.
func (c *Call) beginLease(began time.Time) (end func()) {
	l := &lease{call: c, token: c.Bearer(), caller: c.Caller, control: http.NewResponseController(c.conn)}
	l.checked, l.renewed = began, make(chan struct{})
	if c.route.Restores {
		l.keyProof = c.Request.Header.Get(client.KeyProofHeader)
	}
	l.ctx, l.cancel = context.WithCancel(c.Request.Context())
	c.lease, c.Request = l, c.Request.WithContext(l.ctx)
	l.mu.Lock()
	defer l.mu.Unlock()
	// Streams that were opened together are not checked together.
	l.timer = time.AfterFunc(l.nextCheck(l.caller, renewInterval-rand.N(renewInterval)), l.tick)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.ended = true
		l.timer.Stop()
		l.cancel()
	}
}

// nextCheck brings a check forward to the moment at which the token runs out. Otherwise
// a login would get the allowance for its issuer's clock, and then a whole interval more.
func (l *lease) nextCheck(c provider.Caller, due time.Duration) time.Duration {
	const leastWait = 50 * time.Millisecond // The pool's time may stand still just short of that moment.
	return min(due, max(leastWait, l.call.server.provider.Access.TakenFor(c, due)))
}

func (l *lease) tick() {
	began := time.Now()
	caller, err := l.check()
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.ended:
	case err == nil:
		close(l.renewed)
		l.checked, l.renewed = began, make(chan struct{})
		l.timer.Reset(l.nextCheck(caller, renewInterval-time.Since(began)))
	default:
		l.lapsed = err
		l.cancel()
		// A connection that cannot take a deadline has failed already.
		_, _ = l.control.SetReadDeadline(time.Now()), l.control.SetWriteDeadline(time.Now().Add(lastWordWait))
	}
}

// settle checks the credential a last time, for a call that has been sent whole and is now to be carried out in full.
func (l *lease) settle() error {
	_, err := l.check()
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.ended {
		l.lapsed, l.ended = cmp.Or(l.lapsed, err), true
	}
	return l.lapsed
}

// check returns the caller as it is now, unless its credential has expired, been revoked or lost a right.
func (l *lease) check() (provider.Caller, error) {
	ctx, cancel := context.WithTimeout(l.ctx, requestWait)
	defer cancel()
	ctx, stop := l.call.patienceForBook(ctx)
	defer stop()
	if l.call.route.Restores {
		return l.call.server.provider.Access.AuthenticateForRestore(ctx, l.keyProof)
	}
	if proof := l.call.salvageProof; proof != "" {
		return l.call.server.provider.Access.AuthenticateLocally(l.token, proof)
	}
	if err := l.call.server.provider.Access.RefuseLocally(l.token); err != nil {
		return provider.Caller{}, cmp.Or(l.call.refuseClosed(), err)
	}
	now, err := l.call.server.provider.Access.Authenticate(ctx, l.token)
	err = cmp.Or(l.call.refuseClosed(), err)
	if was := l.caller; err == nil && (now.Subscriber() != was.Subscriber() || now.Custody != was.Custody || now.Authority != was.Authority) {
		err = errLostRight
	}
	return now, err
}

// awaitCheck returns once the call may send, or says why it never may.
func (l *lease) awaitCheck() error {
	for {
		l.mu.Lock()
		lapsed, isGood, renewed := l.lapsed, l.ended || time.Since(l.checked) < checkLife, l.renewed
		l.mu.Unlock()
		if lapsed != nil || isGood {
			return lapsed
		}
		select {
		case <-renewed:
		case <-l.ctx.Done():
			return cmp.Or(l.lapse(), l.ctx.Err())
		}
	}
}

// lapse returns why the call was cut off, or nil.
func (l *lease) lapse() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lapsed
}

// allowReading gives the call's reads so long from now, unless the lease has lapsed.
func (l *lease) allowReading(wait time.Duration) error {
	return l.allow(l.control.SetReadDeadline, wait)
}

// allowWriting is allowReading for its writes.
func (l *lease) allowWriting(wait time.Duration) error {
	return l.allow(l.control.SetWriteDeadline, wait)
}

func (l *lease) allow(setDeadline func(time.Time) error, wait time.Duration) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lapsed == nil {
		_ = setDeadline(time.Now().Add(wait)) // A connection that cannot take a deadline fails its next read or write.
	}
	return l.lapsed
}
