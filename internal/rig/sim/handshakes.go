package sim

// This file is the scenario in which thousands of new callers reach one node over TLS at once.

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/airpact/airpact/internal/rig/sim/meter"
)

// Each of the rushes is rushCallers at scale 1, who all arrive within rushTakes.
const rushes, rushCallers, rushTakes = 3, 4000, 200 * time.Millisecond

// addHandshakes sends the rushes to the leader, where they could hold up every provider.
func addHandshakes(l *Load, t Target) {
	l.tasks = append(l.tasks, func(ctx context.Context, start time.Time) {
		leader := l.leaderAt(ctx, t.Local, time.Now())
		if leader == nil {
			return
		}
		provider := t.Providers[l.providerOf(leader)]
		config := provider.TLS()
		address := strings.TrimPrefix(leader.URL, "https://")
		config.ServerName, _, _ = net.SplitHostPort(address)

		size := max(1, int(rushCallers*l.config.Scale))
		callers, due := make([]*newcomer, rushes*size), make([]time.Duration, rushes*size)
		for i := range callers {
			callers[i] = prepareNewcomer(ctx, config)
			due[i] = l.config.Duration*time.Duration(1+i/size)/(rushes+1) + rushTakes*time.Duration(i%size)/time.Duration(size)
		}
		meter.Fire(ctx, start, due, func(i int) {
			l.notes.time("new connection to first answer", start.Add(due[i]), provider.ID, callers[i].call(ctx, address, provider.Credentials.Operator))
		})
	})
}

// newcomer is a caller whose handshake is held at its first message. Making that message
// is as costly as answering it, so it is done beforehand, and cannot hold up the timed load.
type newcomer struct {
	net.Conn // nil until dialled is closed
	secure   *tls.Conn
	prepared chan struct{}
	dialled  chan struct{}
	ended    <-chan struct{}
}

func prepareNewcomer(ctx context.Context, config *tls.Config) *newcomer {
	n := &newcomer{prepared: make(chan struct{}, 1), dialled: make(chan struct{}), ended: ctx.Done()}
	n.secure = tls.Client(n, config)
	go func() { _ = n.secure.Handshake() }() //nolint:noctx // Write watches the context, and call meets any error.
	<-n.prepared
	return n
}

func (n *newcomer) Write(p []byte) (int, error) {
	select {
	case n.prepared <- struct{}{}:
	default:
	}
	select {
	case <-n.dialled:
		return n.Conn.Write(p)
	case <-n.ended:
		return 0, net.ErrClosed
	}
}

// call connects, asks for the node's status, and leaves.
func (n *newcomer) call(ctx context.Context, address, token string) (err error) {
	if n.Conn, err = (&net.Dialer{Timeout: giveUpAfter}).DialContext(ctx, "tcp", address); err != nil {
		return err
	}
	defer n.Close()
	_ = n.SetDeadline(time.Now().Add(giveUpAfter))
	close(n.dialled)
	if _, err := fmt.Fprintf(n.secure, "GET /v1/status HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n", address, token); err != nil {
		return err
	}
	answer, err := http.ReadResponse(bufio.NewReader(n.secure), nil)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("the node answered %s", answer.Status)
	}
	return nil
}
