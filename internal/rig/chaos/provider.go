package chaos

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/check"
	"github.com/airpact/airpact/internal/rig/sim"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

// The operators to which a run issues credentials.
const (
	steadyOperator = "airpact-chaos"
	streetOperator = "airpact-chaos-street"
	tenantOperator = "airpact-chaos-tenant"
)

// provider has a client for each of a provider's credentials. Each makes one
// attempt of a call, at the node that At picks.
type provider struct {
	// PoolProvider has an issued credential in place of the configured operator's.
	client.PoolProvider
	// operator's and street's credentials are issued, and the other two configured.
	operator, street, emergency, own *client.Client
	// patient is operator, but repeats a call until it has a verdict.
	patient *client.Client
	// unrecorded repeats a call until it has a verdict, and stays out of the history.
	unrecorded *client.Client
	// witness is unrecorded with witnessToken, which is the tenant's and is revoked only after the run.
	witness      *client.Client
	witnessToken string
	// once makes one attempt, and stays out of the history.
	once *client.Client
	// issued lists the credentials to revoke after the run.
	issued      []string
	connections *http.Transport
	// signer mints tokens for the standard's API, if the run owns the pool.
	signer *token.Signer
}

func connect(ctx context.Context, described client.PoolProvider, recorder *check.Recorder, j *journal) (*provider, error) {
	p := &provider{PoolProvider: described, connections: &http.Transport{TLSClientConfig: described.TLS(), MaxIdleConnsPerHost: 64}}
	p.connections.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		began := time.Now()
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if took := time.Since(began); took > refusalLimit { // It explains a slow answer, and does not excuse it.
			j.say("  the client took %v to connect to %s", took.Round(time.Millisecond), address)
		}
		return conn, err
	}
	var err error
	p.unrecorded, err = client.New(client.Config{URLs: described.URLs(), Token: p.Credentials.Provider, Transport: p.connections})
	if err != nil {
		return nil, err
	}
	var streetToken string
	for token, want := range map[*string]client.CredentialRequest{
		&p.Credentials.Operator: {Operator: steadyOperator},
		&streetToken:            {Operator: streetOperator, MaxPriority: 100},
		&p.witnessToken:         {Operator: tenantOperator},
	} {
		issued, err := p.unrecorded.IssueCredential(ctx, want)
		if err == nil { // Each stands for many operators.
			err = sim.LiftLimits(ctx, p.unrecorded, want.Operator)
		}
		if err != nil {
			p.close(ctx)
			return nil, fmt.Errorf("issue a credential at %s: %w", p.ID, err)
		}
		*token, p.issued = issued.Token, append(p.issued, issued.ID)
	}
	credentials := p.Credentials
	operators := map[string]string{credentials.Operator: "operator", streetToken: "street", credentials.Emergency: "emergency", credentials.Provider: "provider"}
	nodes := map[string]string{}
	for _, n := range described.Nodes {
		nodes[strings.TrimRight(n.URL, "/")] = n.Name
	}
	nodeOf := func(r *http.Request) string { return nodes[r.URL.Scheme+"://"+r.URL.Host] }
	recorded := recorder.Transport(transit(p.connections), func(r *http.Request) check.Caller {
		bearer := strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
		return check.Caller{Provider: p.ID, Operator: operators[bearer], Node: nodeOf(r)}
	})
	config := client.Config{
		URLs: described.URLs(), Token: credentials.Operator, NoRetry: true, AttemptTimeout: answerLimit + time.Second,
		OnAttempt: func(ctx context.Context, a client.Attempt) {
			a.Node = nodes[a.Node]
			j.attempt(ctx, a)
		},
		Transport: timed(recorded, j, nodeOf),
	}
	if p.operator, err = client.New(config); err != nil {
		return nil, err
	}
	config.NoRetry = false
	if p.patient, err = client.New(config); err != nil {
		return nil, err
	}
	p.emergency, p.own = p.operator.WithToken(credentials.Emergency), p.operator.WithToken(credentials.Provider)
	p.street, p.witness = p.operator.WithToken(streetToken), p.unrecorded.WithToken(p.witnessToken)
	p.once, err = client.New(client.Config{
		URLs: described.URLs(), NoRetry: true, AttemptTimeout: answerLimit + time.Second, Transport: holding{timed(transit(p.connections), j, nodeOf)},
	})
	return p, err
}

func (p *provider) as(operator string) *client.Client {
	return map[string]*client.Client{"operator": p.operator, "street": p.street, "emergency": p.emergency, "provider": p.own}[operator]
}

// close revokes the run's credentials, even if it was interrupted, so that none is left in an outside pool.
func (p *provider) close(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), answerLimit)
	defer cancel()
	for _, id := range p.issued {
		_ = p.unrecorded.RevokeCredential(ctx, id) // Nobody else has seen its token.
	}
	p.connections.CloseIdleConnections()
}

// answered reports whether err, if any, is a verdict.
func answered(err error) bool {
	status := client.StatusOf(err)
	return err == nil || status != 0 && status != http.StatusTooManyRequests && status < http.StatusInternalServerError
}
