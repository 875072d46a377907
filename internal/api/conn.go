package api

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"strings"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rawtcp"
)

// oneWriteBytes is the longest body that fits in net/http's buffer beside its headers.
const oneWriteBytes = 3500

type connKey struct{}

// withConn lets requests find the socket beneath their connection.
func withConn(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return provider.WithHangUp(context.WithValue(ctx, connKey{}, conn), func() bool { return hungUp(conn) })
}

// write sends part of the body in one system call, where net/http would make two
// and TLS one for each record.
func (c *Call) write(body []byte) error {
	if len(body) > oneWriteBytes && c.Request.Method != http.MethodHead {
		if conn, ok := c.Request.Context().Value(connKey{}).(*rawtcp.Conn); ok {
			last := len(body) - 1
			conn.Hold(true)
			_, _ = c.Writer.Write(body[:last]) // After an error, the next write fails too.
			conn.Hold(false)
			body = body[last:] // The rest leaves when net/http flushes this.
		}
	}
	_, err := c.Writer.Write(body)
	return err
}

// serverLog takes net/http's complaints. Anyone can fail a handshake, at any rate, so that is no warning.
type serverLog struct{ logger *slog.Logger }

func (l serverLog) Write(line []byte) (int, error) {
	text, level := strings.TrimSpace(string(line)), slog.LevelWarn
	if strings.HasPrefix(text, "http: TLS handshake error") {
		level = slog.LevelDebug
	}
	l.logger.Log(context.Background(), level, text)
	return len(line), nil
}
