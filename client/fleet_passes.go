package client

import (
	"context"
	"errors"
	"net/http"
	"strings"
)

// isBearerText reports whether a header can carry a text. Any report's pass may become its request's bearer.
func isBearerText(text string) bool {
	return len(text) <= 1000 && !strings.ContainsFunc(text, func(r rune) bool { return r < '!' || r > '~' })
}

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
	all := encodeEach(len(signed), func(i int) ([]byte, error) {
		r := &signed[i]
		r.Pass = standIn(r.Pass, &r.Position)
		if !isBearerText(r.Reservation + r.Pass) {
			return nil, errors.New("pass: the reservation or its pass is not plain text")
		}
		return encodeJSON(r)
	})
	return whole.report(ctx, all, func(numbers []int) ([]int, error) {
		for ; len(numbers) > 0; numbers = numbers[1:] {
			first := &reports[numbers[0]]
			again, err := all.round(ctx, c.WithToken(first.Reservation+"."+standIn(first.Pass, nil)), "/v1/positions/passes", numbers)
			refusal, _ := errors.AsType[*Error](err)
			if refusal == nil || refusal.Status != http.StatusUnauthorized && refusal.Status != http.StatusGone {
				return again, err
			}
			all.results[numbers[0]] = ReportResult{Status: refusal.Status, Error: &refusal.Problem}
		}
		return nil, nil
	})
}
