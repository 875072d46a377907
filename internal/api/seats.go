package api

import (
	"context"
	"net/http"
	"slices"

	"github.com/airpact/airpact/internal/charter"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/replica"
)

// changeSeats refuses a change that would stop a log for good. The index does not
// know the seats, so it applies a departure only to the charter that it was judged
// on here. Any other fault in the change is for apply to report.
func changeSeats[Change any](
	s *Server,
	preview func(*charter.Charter, *Change) (*charter.Charter, error),
	apply func(context.Context, provider.Caller, *Change, uint64) (*charter.Charter, error),
) Handler {
	return changeCharter(func(ctx context.Context, c provider.Caller, change *Change) (*charter.Charter, error) {
		for {
			present, err := s.provider.Charter(ctx)
			if err != nil {
				return nil, err
			}
			if next, err := preview(present, change); err == nil {
				if err := s.checkSeats(present, next); err != nil {
					return nil, err
				}
			}
			next, err := apply(ctx, c, change, present.Stamp())
			if err == nil || Problem(err).Status != http.StatusConflict || s.config.Index.Charter().Version == present.Version {
				return next, err
			}
		}
	})
}

func (s *Server) checkSeats(present, next *charter.Charter) error {
	if err := present.CheckSeats(next, holders(s.config.IndexLog.Status().Peers)); err != nil {
		return Fail(http.StatusBadRequest, "invalid", "%v", err)
	}
	leaving := present.Lists(s.config.Node) && !next.Lists(s.config.Node) && next.Provider(s.provider.ID()) != nil
	if leaving && !slices.ContainsFunc(holders(s.config.BookLog.Status().Peers), next.Lists) {
		return Fail(http.StatusBadRequest, "invalid",
			"no node that stays has a seat in the book of %s yet: start the successor of %s, and wait until it has caught up",
			s.provider.ID(), s.config.Node)
	}
	return nil
}

func holders(seats []replica.Peer) (nodes []string) {
	for _, seat := range seats {
		nodes = append(nodes, seat.Node)
	}
	return nodes
}
