package client

import (
	"context"
	"net/http"
	"slices"
)

// PassReport is a position of any provider's flight, with that flight's pass.
type PassReport struct {
	Reservation string `json:"reservation"`
	Pass        string `json:"pass"`
	Position
}

// ReportPositionsWithPasses is ReportPositions at any provider, whose nodes c must name. The client's own credential
// is not sent. The first good pass is the request's bearer, and each that is tried costs a round trip. So leave out
// flights that have ended. If no pass is good, the error is a 401.
func (c *Client) ReportPositionsWithPasses(ctx context.Context, reports []PassReport) (_ []ReportResult, err error) {
	const path = "/v1/positions/passes"
	none := Request{Method: http.MethodPost, Path: path, Body: map[string][]PassReport{"reports": {}}}
	for _, report := range reports {
		bearer := c.WithToken(report.Pass)
		if err = bearer.Do(ctx, none, nil); err == nil {
			return reportMany(ctx, bearer, path, slices.Clone(reports), func(r *PassReport) *Position { return &r.Position })
		} else if StatusOf(err) != http.StatusUnauthorized {
			break
		}
	}
	return nil, err
}
