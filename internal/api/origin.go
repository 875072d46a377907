package api

import (
	"context"
	"net"
	"strconv"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
)

// fenced serves a write that must not land after a later verdict on the same id.
func fenced(serve Handler) Handler {
	return func(ctx context.Context, c *Call) error {
		stated := c.Request.Header[client.BasisHeader]
		if len(stated) == 0 {
			return serve(provider.WithOrigin(ctx, &provider.Origin{Arrived: Arrival(ctx)}), c)
		}
		basis, err := strconv.ParseUint(stated[0], 10, 64)
		if err != nil {
			return invalid(client.BasisHeader, "must be 0, or the value from an earlier answer")
		}
		err = serve(provider.WithOrigin(ctx, &provider.Origin{Basis: basis, Stated: true}), c)
		c.Writer.Header()[client.BasisHeader] = []string{strconv.FormatUint(c.server.config.Index.Seq(), 10)}
		return err
	}
}

// Arrival is when the last bytes so far of a request reached this machine.
func Arrival(ctx context.Context) time.Time {
	conn, _ := ctx.Value(connKey{}).(net.Conn)
	now := time.Now()
	return now.Add(-silentFor(conn))
}
