package outbound

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// firewall is a net.Listener whose open connections can fall silent, while it takes new ones.
type firewall struct {
	arrivals chan net.Conn
	table    atomic.Int64
}

func (f *firewall) Accept() (net.Conn, error) {
	if conn, open := <-f.arrivals; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (f *firewall) Close() error   { close(f.arrivals); return nil }
func (f *firewall) Addr() net.Addr { return &net.TCPAddr{} }

func (f *firewall) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	f.arrivals <- far
	return filtered{near, f, f.table.Load()}, nil
}

type filtered struct {
	net.Conn
	by    *firewall
	table int64
}

func (c filtered) Write(data []byte) (int, error) {
	if c.by.table.Load() != c.table {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestEveryClientGivesUpASilentConnection(t *testing.T) {
	const wait = 15 * time.Second
	for name, client := range map[string]*http.Client{"direct": NewClient(wait), "proxied": NewProxiedClient()} {
		synctest.Test(t, func(t *testing.T) {
			var onlyHTTP2 http.Protocols
			onlyHTTP2.SetUnencryptedHTTP2(true)
			wall := &firewall{arrivals: make(chan net.Conn)}
			server := &http.Server{Protocols: &onlyHTTP2, Handler: http.NotFoundHandler(), ReadHeaderTimeout: time.Hour}
			go func() { _ = server.Serve(wall) }()
			defer server.Close()
			transport := client.Transport.(*http.Transport)
			transport.Protocols, transport.DialContext = &onlyHTTP2, wall.dial
			get := func() error {
				ctx, cancel := context.WithTimeout(t.Context(), wait)
				defer cancel()
				request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://localhost/", nil)
				require.NoError(t, err)
				_, err = Send(client, request)
				return err
			}

			require.NoError(t, get(), name)
			wall.table.Add(1)
			require.Error(t, get(), name)
			require.NoError(t, get(), name)
		})
	}
}
