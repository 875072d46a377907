package chaos

import (
	"context"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/check"
	"github.com/airpact/airpact/internal/f3548/token"
)

// provider has a client for each of a provider's credentials. Each makes one
// attempt of a call, at the node that At picks.
type provider struct {
	client.PoolProvider
	operator, emergency, own *client.Client
	// unrecorded repeats a call until it has a verdict, and stays out of the history.
	unrecorded  *client.Client
	connections *http.Transport
	// signer mints tokens for the standard's API, if the run owns the pool.
	signer *token.Signer
}

func connect(described client.PoolProvider, recorder *check.Recorder, j *journal) (*provider, error) {
	p := &provider{PoolProvider: described, connections: &http.Transport{TLSClientConfig: described.TLS(), MaxIdleConnsPerHost: 64}}
	p.connections.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		began := time.Now()
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if took := time.Since(began); took > refusalLimit { // It explains a slow answer, and does not excuse it.
			j.say("  the client took %v to connect to %s", took.Round(time.Millisecond), address)
		}
		return conn, err
	}
	credentials := described.Credentials
	operators := map[string]string{credentials.Operator: "operator", credentials.Emergency: "emergency", credentials.Provider: "provider"}
	nodes := map[string]string{}
	for _, n := range described.Nodes {
		nodes[strings.TrimRight(n.URL, "/")] = n.Name
	}
	nodeOf := func(r *http.Request) string { return nodes[r.URL.Scheme+"://"+r.URL.Host] }
	recorded := recorder.Transport(transit(p.connections), func(r *http.Request) check.Caller {
		bearer := strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
		return check.Caller{Provider: p.ID, Operator: operators[bearer], Node: nodeOf(r)}
	})
	var err error
	p.operator, err = client.New(client.Config{
		URLs: described.URLs(), Token: credentials.Operator, NoRetry: true, AttemptTimeout: answerLimit + time.Second,
		OnAttempt: func(ctx context.Context, a client.Attempt) {
			a.Node = nodes[a.Node]
			j.attempt(ctx, a)
		},
		Transport: timed(recorded, j, nodeOf),
	})
	if err != nil {
		return nil, err
	}
	p.emergency, p.own = p.operator.WithToken(credentials.Emergency), p.operator.WithToken(credentials.Provider)
	p.unrecorded, err = client.New(client.Config{URLs: described.URLs(), Token: credentials.Provider, Transport: p.connections})
	return p, err
}

func (p *provider) as(operator string) *client.Client {
	return map[string]*client.Client{"operator": p.operator, "emergency": p.emergency, "provider": p.own}[operator]
}

func (p *provider) close() { p.connections.CloseIdleConnections() }

// answered reports whether err, if any, is a verdict.
func answered(err error) bool {
	status := client.StatusOf(err)
	return err == nil || status != 0 && status != http.StatusTooManyRequests && status < http.StatusInternalServerError
}
