package client

import (
	"context"
	"errors"
	"net/http"
)

// PassReport is a position of any provider's flight, with that flight's pass.
type PassReport struct {
	Reservation string `json:"reservation"`
	Pass        string `json:"pass"`
	Position
}

// ReportPositionsWithPasses is ReportPositions at any provider, whose nodes c must name. It signs each report with
// its pass, as ReportPositionWithPass does, and sends no credential. A request needs one flight that is still known
// as its bearer, and each that is tried in vain costs a round trip. So leave out flights that have ended.
func (c *Client) ReportPositionsWithPasses(ctx context.Context, reports []PassReport) ([]ReportResult, error) {
	signed, whole := dateAll(ctx, reports, func(r *PassReport) *Position { return &r.Position })
	for i := range signed {
		signed[i].Pass = standIn(signed[i].Pass, &signed[i].Position)
	}
	return whole.report(ctx, len(signed), func(results []ReportResult, numbers []int) ([]int, error) {
		for ; len(numbers) > 0; numbers = numbers[1:] {
			first := &reports[numbers[0]]
			again, err := reportRound(ctx, c.WithToken(first.Reservation+"."+standIn(first.Pass, nil)), "/v1/positions/passes", signed, results, numbers)
			refusal, _ := errors.AsType[*Error](err)
			if refusal == nil || refusal.Status != http.StatusUnauthorized && refusal.Status != http.StatusGone {
				return again, err
			}
			results[numbers[0]] = ReportResult{Status: refusal.Status, Error: &refusal.Problem}
		}
		return nil, nil
	})
}
