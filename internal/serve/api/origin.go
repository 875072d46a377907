package api

// This file finds out how old a write is, so that package attempts can keep a late try from landing.

import (
	"context"
	"net"
	"strconv"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
)

// withOrigin serves a write that must not land after a later verdict on the same id. A client
// that stated a basis is given a newer one in the answer.
func withOrigin(serve Handler) Handler {
	return func(ctx context.Context, c *Call) error {
		origin, err := c.Origin(true)
		if err != nil {
			return err
		}
		err = serve(attempts.WithOrigin(ctx, origin), c)
		if origin.Stated {
			c.OfferBasis()
		}
		return err
	}
}

// Origin says how old a write is: by the basis in its header, if it may state one, or else by its socket.
func (c *Call) Origin(mayState bool) (attempts.Origin, error) {
	conn, _ := c.Request.Context().Value(connKey{}).(net.Conn)
	origin := attempts.Origin{HungUp: func() bool { return hungUp(conn) }}
	stated := c.Request.Header[client.BasisHeader]
	if !mayState || len(stated) == 0 {
		origin.Arrived = time.Now().Add(-silentFor(conn))
		return origin, nil
	}
	basis, err := strconv.ParseUint(stated[0], 10, 64)
	if err != nil {
		return origin, invalid(client.BasisHeader, "must be 0, or the value from an earlier answer")
	}
	origin.Basis, origin.Stated = basis, true
	return origin, nil
}

// OfferBasis gives the client a basis for its next write.
func (c *Call) OfferBasis() {
	c.Writer.Header()[client.BasisHeader] = []string{strconv.FormatUint(c.server.config.Index.Seq(), 10)}
}
