package api

import (
	"context"
	"net/http"
	"slices"

	"github.com/airpact/airpact/internal/charter"
	"github.com/airpact/airpact/internal/provider"
)

// updateCharter refuses to retire a seat's holder if the other seats could not
// make the majority that moves it, which would stop the pool for good. The index
// cannot check this, since it does not know the seats.
func (s *Server) updateCharter(ctx context.Context, c provider.Caller, u *charter.Update) (*charter.Charter, error) {
	present, err := s.provider.Charter(ctx)
	if err != nil {
		return nil, err
	}
	seats := s.config.IndexLog.Status().Peers
	for _, seat := range seats {
		stays := slices.ContainsFunc(u.Nodes, func(n charter.Node) bool { return n.Name == seat.Node })
		if seat.Party == u.Provider && !stays && len(seats)-1 < present.Majority() {
			return nil, Fail(http.StatusBadRequest, "invalid",
				"%s holds the seat of %s, and a pool needs three seats to move one: it cannot be retired", seat.Node, seat.Party)
		}
	}
	return s.provider.Update(ctx, c, u)
}
