package api

import (
	"context"
	"net/http"
	"slices"

	"github.com/airpact/airpact/internal/charter"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/replica"
)

// changeSeats refuses a change that would leave too few seats to move or drop the
// others, and so stop the pool for good. The index cannot check this, since it
// does not know the seats. Any other fault in the change is for apply to report.
func changeSeats[Change any](
	s *Server,
	preview func(*charter.Charter, *Change) (*charter.Charter, error),
	apply func(context.Context, provider.Caller, *Change) (*charter.Charter, error),
) Handler {
	return changeCharter(func(ctx context.Context, c provider.Caller, change *Change) (*charter.Charter, error) {
		present, err := s.provider.Charter(ctx)
		if err != nil {
			return nil, err
		}
		if next, err := preview(present, change); err == nil {
			if err := checkSeats(s.config.IndexLog.Status().Peers, present, next); err != nil {
				return nil, err
			}
		}
		return apply(ctx, c, change)
	})
}

func checkSeats(seats []replica.Peer, present, next *charter.Charter) error {
	void := func(c *charter.Charter, seat replica.Peer) bool {
		listed, _ := c.Node(seat.Node)
		return listed == nil
	}
	staying := slices.DeleteFunc(slices.Clone(seats), func(seat replica.Peer) bool { return void(next, seat) })
	for _, seat := range seats {
		if void(next, seat) && !void(present, seat) && 2*len(staying) <= len(seats) {
			return Fail(http.StatusBadRequest, "invalid", "%s holds the seat of %s, and only %d of %d seats would be left. "+
				"A pool needs three seats to move one, and a majority must stay: wait for any other that is leaving",
				seat.Node, seat.Party, len(staying), len(seats))
		}
	}
	return nil
}
