package sender

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/rawtcp"
	"github.com/airpact/airpact/internal/rig/check"
)

const (
	dialTimeout = 2 * time.Second
	// redialAfter is how long a node that refused a connection is left alone.
	redialAfter = 50 * time.Millisecond
)

// Config describes some Connections.
type Config struct {
	// PerNode is the most connections to one node. Further requests wait for one.
	PerNode int
	// RetryFor is how long a request goes on starting new attempts.
	RetryFor time.Duration
	Plain    bool
	// Recorder, unless it is nil, gets every attempt.
	Recorder *check.Recorder
}

// Connections leads to one provider's nodes. Its senders share it.
type Connections struct {
	config    Config
	provider  string
	hosts     []*host
	plainTurn atomic.Uint64
}

type host struct {
	fasthttp.HostClient
	Dialling
	name, scheme string
}

// Connect opens no connection until the first request.
func Connect(provider client.PoolProvider, config Config) (*Connections, error) {
	c := &Connections{config: config, provider: provider.ID}
	for _, n := range provider.Nodes {
		address, err := url.Parse(n.URL)
		if err != nil {
			return nil, fmt.Errorf("node %s: %w", n.Name, err)
		}
		h := &host{name: n.Name, scheme: address.Scheme}
		h.HostClient = fasthttp.HostClient{
			Addr: address.Host, IsTLS: address.Scheme == "https", TLSConfig: provider.TLS(), Dial: h.dial,
			MaxConns: config.PerNode, MaxConnWaitTimeout: attemptTimeout, ConnPoolStrategy: fasthttp.LIFO, MaxIdleConnDuration: 90 * time.Second,
			MaxIdemponentCallAttempts: 1, // Each attempt must be recorded, and a write's repeat must say that it is one.
			ReadBufferSize:            8 << 10, WriteBufferSize: 8 << 10,
			NoDefaultUserAgentHeader: true, DisablePathNormalizing: true,
		}
		c.hosts = append(c.hosts, h)
	}
	return c, nil
}

// Close closes idle connections. Senders can still be used.
func (c *Connections) Close() {
	for _, h := range c.hosts {
		h.CloseIdleConnections()
	}
}

func (h *host) dial(address string) (net.Conn, error) {
	conn, err := net.DialTimeout("tcp", fasthttp.AddMissingPort(address, h.IsTLS), dialTimeout)
	if err != nil {
		return nil, err
	}
	return rawtcp.New(conn), nil
}

// exchange returns the answer's status, 0 if no whole answer came, or check.NeverSent.
func (h *host) exchange(request *fasthttp.Request, answer *fasthttp.Response) (int, error) {
	err := h.RefusedLately()
	if err != nil {
		answer.Reset()
		return check.NeverSent, err
	}
	if err = h.Do(request, answer); err == nil {
		return answer.StatusCode(), nil
	}
	answer.Reset()
	if err = fmt.Errorf("%s: %w", h.name, err); h.NoteRefusal(err) || errors.Is(err, fasthttp.ErrNoFreeConns) {
		return check.NeverSent, err
	}
	h.CloseIdleConnections() // Nobody reads an idle one, so after a restart each would fail a request.
	return 0, err
}

// Dialling spares a generator from dialling a dead node thousands of times a second, which would slow
// the requests to the living.
type Dialling struct{ last atomic.Pointer[refusal] }

type refusal struct {
	at  time.Time
	err error
}

// NoteRefusal reports whether an error is that of a failed dial.
func (d *Dialling) NoteRefusal(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	if !ok || failure.Op != "dial" {
		return false
	}
	d.last.Store(&refusal{time.Now(), err})
	return true
}

// RefusedLately returns the error of a dial that has just failed, or nil.
func (d *Dialling) RefusedLately() error {
	if last := d.last.Load(); last != nil && time.Since(last.at) < redialAfter {
		return last.err
	}
	return nil
}
