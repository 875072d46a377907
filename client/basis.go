package client

import (
	"context"
	"crypto/rand"
	"errors"
	"hash/maphash"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// BasisHeader carries a place in the pool's log. A write that bears one cannot
// land after a later verdict on the same id, however long it is held up on
// its way. Its answer bears a newer one, and is 425 if the write needs that.
const BasisHeader = "Airpact-Basis"

// A write that bears these headers never applies twice.
const (
	// CallHeader names it, with a random text that is the same for each of its tries.
	CallHeader = "Airpact-Call"
	// RepeatsHeader has the call's first basis other than 0. The first try bears it too, since a load balancer may repeat that.
	RepeatsHeader = "Airpact-Repeats"
)

// KeyHeader does the work of those three for a client that keeps nothing from one call to the next.
// That costs each write one more trip to its node, so this client does not send it.
const KeyHeader = "Idempotency-Key"

// tries is what one write's tries share.
type tries struct {
	call string
	// of is the request's method, path and token, and body a hash of its body.
	of   [3]string
	body uint64
	// asked is the request's Body.
	asked any
	// began is what the body was made with, and unknown is set for the SameCall.
	began   moment
	unknown bool
	// bulk is set if the request is a part of a call to ReportPositions.
	bulk bulk
	// ended, which the SameCall shares with its context, is set once it has had a final answer.
	ended *atomic.Bool
	// stated is the latest try's basis, and first that of the first try that could take effect, or "".
	stated, first string
	// asks is set if the request only asks for a basis, and so states 0.
	asks bool
	// atTheDoor is set if the latest try could take effect, and its answer bore no basis.
	atTheDoor bool
}

// moment is all that goes into a request's body besides the caller's arguments.
type moment struct {
	now   time.Time
	packs bool
}

// momentary is a Body that depends on the moment of its call. Any []byte that it gives is in the compact encoding.
type momentary interface{ at(moment) any }

// unsettled is the error of a call whose outcome is unknown.
type unsettled struct {
	error
	tries *tries
}

func (u *unsettled) Unwrap() error { return u.error }

type sameCallKey struct{}

var bodySeed = maphash.MakeSeed()

// SameCall returns the context in which to repeat a call whose error wraps ErrOutcomeUnknown. Made again with
// the same arguments, it gets the first one's answer if that took effect. Otherwise it is a new call,
// which would undo what a colleague has done in between, or pass for a newer report. For any other error, SameCall returns ctx.
//
// A report that has grown too old to be logged ends with a plain 400: make a new one.
// Any other 400, 401 or 403 says nothing of the first try, so its error still wraps ErrOutcomeUnknown. StatusOf
// gives that status. Repeating is then of no use until its cause is mended.
// Once the repeat has had a final answer, any call in its context is a new one.
func SameCall(ctx context.Context, err error) context.Context {
	if u, ok := errors.AsType[*unsettled](err); ok && u.tries != nil {
		earlier := *u.tries
		earlier.unknown, earlier.ended = true, new(atomic.Bool)
		return context.WithValue(ctx, sameCallKey{}, earlier)
	}
	return ctx
}

// prepare returns a request with its body, and with a name if it may be a write. The SameCall has
// the first one's moment, and so its bytes and its name. Any other call has its own.
func (c *Client) prepare(ctx context.Context, r Request) (Request, []byte, error) {
	of := [3]string{r.Method, r.Path, r.IfMatch}
	if earlier, ok := ctx.Value(sameCallKey{}).(tries); ok && earlier.of == of && !earlier.ended.Load() {
		if body, err := r.encode(earlier.began); err == nil && maphash.Bytes(bodySeed, body) == earlier.body {
			r.tries = &earlier
			return r, body, nil
		}
	}
	began := moment{time.Now(), c.packs.Load()}
	if !r.bearsBasis() {
		body, err := r.encode(began)
		return r, body, err
	}
	r.tries = &tries{call: rand.Text(), of: of, asked: r.Body, began: began}
	if err := r.tries.adoptName(ctx); err != nil {
		return r, nil, err
	}
	body, err := r.encode(r.tries.began)
	r.tries.body = maphash.Bytes(bodySeed, body)
	return r, body, err
}

// state puts a try's basis in its header, with what makes it known as a repeat.
func (t *tries) state(header http.Header, basis string) {
	if t != nil && t.asks {
		basis = "0"
	}
	header[BasisHeader] = []string{basis}
	if t == nil {
		return
	}
	t.stated, header[CallHeader] = basis, []string{t.call}
	if t.first == "" && basis != "0" { // A try that only asks for a basis cannot take effect.
		t.first = basis
	}
	if t.first != "" {
		header[RepeatsHeader] = []string{t.first}
	}
}

func (t *tries) noteAnswer(boreBasis bool) {
	if t != nil {
		t.atTheDoor = !boreBasis && t.stated != "0"
	}
}

// lostAccess is whether the latest try was turned away although the caller had access a moment ago, as its basis shows.
//
// A node applies a write and dies, the credential is revoked, and a load balancer sends that write to a second node.
// That node refuses the caller before it looks at the call, and so gives no basis.
func (t *tries) lostAccess(status int) bool {
	return t != nil && t.atTheDoor && (status == http.StatusUnauthorized || status == http.StatusForbidden)
}

// noteEnded says that the call has had its final answer.
func (t *tries) noteEnded() {
	if t != nil && t.ended != nil {
		t.ended.Store(true)
	}
}

// basisLife is well within the ten seconds for which the pool honours a basis.
const basisLife = 5 * time.Second

// basis is the newest that a client has heard.
type basis struct {
	mu    sync.Mutex
	value uint64
	heard time.Time
}

// get returns "0", which asks for a basis, if there is no recent one.
func (b *basis) get() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.heard) > basisLife {
		b.value = 0
	}
	return strconv.FormatUint(b.value, 10)
}

// refused makes way for a lower basis, as one may be after a fork, if the newest is the one that was refused.
func (b *basis) refused(stated string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if strconv.FormatUint(b.value, 10) == stated {
		b.value = 0
	}
}

// learn reports whether the answer bore a basis.
func (b *basis) learn(answer http.Header) bool {
	values := answer[BasisHeader]
	if len(values) == 0 {
		return false
	}
	value, err := strconv.ParseUint(values[0], 10, 64)
	b.mu.Lock()
	defer b.mu.Unlock()
	if value > b.value || time.Since(b.heard) > basisLife { // The log goes back when a branch is undone.
		b.value, b.heard = value, time.Now()
	}
	return err == nil
}

// bearsBasis is whether a request may be a write. A read would ignore the header.
func (r *Request) bearsBasis() bool {
	return r.Method != http.MethodGet && !strings.HasPrefix(r.Path, "/v1/query")
}
