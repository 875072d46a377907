package f3548

import (
	"context"
	"strconv"
	"time"

	"github.com/airpact/airpact/internal/api"
	"github.com/airpact/airpact/internal/provider"
)

const (
	// basisHeader passes only between nodes. One that relays a write states its basis,
	// as a client of the native API does, and an answer of 425 offers a newer one.
	basisHeader  = "Airpact-Basis"
	noteInterval = 250 * time.Millisecond
)

// date says how old a write is.
func (c *call) date(ctx context.Context) {
	if ctx.Value(relayedKey{}) != nil {
		if basis, err := strconv.ParseUint(c.Request.Header.Get(basisHeader), 10, 64); err == nil {
			c.origin = provider.Origin{Basis: basis, Stated: true}
			return
		}
	}
	c.origin.Arrived = api.Arrival(ctx)
}

func (s *Server) keepPast(ctx context.Context) {
	for tick := time.Tick(noteInterval); ctx.Err() == nil; {
		s.past.Note(s.Registry.Index().Seq())
		select {
		case <-ctx.Done():
		case <-tick:
		}
	}
}
