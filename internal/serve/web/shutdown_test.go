package web

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A node closes its listener first.
func TestShutdownWaitsForARequestAfterTheListenerIsClosed(t *testing.T) {
	began, answered := make(chan struct{}), make(chan struct{})
	server := New(Config{
		Logger: slog.New(slog.DiscardHandler), WriteTimeout: time.Minute,
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context { return ctx },
		Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			defer close(answered)
			close(began)
			time.Sleep(50 * time.Millisecond)
			_, _ = io.WriteString(w, "done")
		}),
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	conn := dial(t, listener.Addr().String(), "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	<-began
	require.NoError(t, listener.Close())
	require.NoError(t, server.Shutdown(t.Context()))
	select {
	case <-answered:
	default:
		t.Fatal("it did not wait")
	}
	answer, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Contains(t, string(answer), "done")
}
