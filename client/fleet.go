package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// MaxReports is the most reports in one request. ReportPositions takes any number.
const MaxReports = 1000

// reportRounds is how often a report is sent while only it is turned away. The
// other drones' answers wait meanwhile, and its own drone will soon have a newer one.
const reportRounds = 4

// Report is a position of one of the caller's flights.
type Report struct {
	Flight string `json:"flight"`
	Position
}

// ReportResult answers one of many reports.
type ReportResult struct {
	// Status is what the report would have got alone. Conformance is set if that is 200, and otherwise Error.
	Status      int             `json:"status"`
	Conformance *PositionResult `json:"conformance,omitempty"`
	Error       *Problem        `json:"error,omitempty"`
}

// CodeShed is the code of a report that a busy node left out, since it would have changed nothing. Its drone's next one will do.
const CodeShed = "shed"

// WorthRepeating says whether the report should be sent again at once.
func (r ReportResult) WorthRepeating() bool {
	if r.Error != nil && r.Error.Code == CodeShed {
		return false
	}
	return r.Status == http.StatusTooEarly || worthRepeating(r.Status)
}

// ReportResults has a result for each report of a request, in their order.
type ReportResults struct {
	Results []ReportResult `json:"results"`
}

// ReportPositions reports many drones at once, and returns a result for each report, in their order.
// A report whose status is 425, 429 or over 499 may or may not have been taken: send that drone's next one.
func (c *Client) ReportPositions(ctx context.Context, reports []Report) ([]ReportResult, error) {
	return reportMany(ctx, c, "/v1/positions", slices.Clone(reports), func(r *Report) *Position { return &r.Position })
}

// reportMany dates the reports that have no time, and sends them all to a path.
func reportMany[R any](ctx context.Context, c *Client, path string, reports []R, position func(*R) *Position) ([]ReportResult, error) {
	now := time.Now()
	results, numbers := make([]ReportResult, len(reports)), make([]int, len(reports))
	for i := range reports {
		if numbers[i] = i; position(&reports[i]).Time.IsZero() {
			position(&reports[i]).Time = now
		}
	}
	var requests errgroup.Group
	for part := range slices.Chunk(numbers, MaxReports) {
		requests.Go(func() error {
			again, err := reportRound(ctx, c, path, reports, results, part)
			for round := 1; round < reportRounds && len(again) > 0; round++ {
				again, _ = reportRound(ctx, c, path, reports, results, again) // If it fails, each keeps its last result.
			}
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return nil, err
	}
	return results, nil
}

// reportRound sends the reports with the given numbers, sets their results, and returns those that are worth sending again.
func reportRound[R any](ctx context.Context, c *Client, path string, reports []R, results []ReportResult, numbers []int) (again []int, err error) {
	var sent struct {
		Reports []R `json:"reports"`
	}
	for _, i := range numbers {
		sent.Reports = append(sent.Reports, reports[i])
	}
	var answer ReportResults
	at, err := c.do(ctx, Request{Method: http.MethodPost, Path: path, Body: &sent}, &answer)
	if err != nil {
		return nil, err
	} else if len(answer.Results) != len(numbers) {
		return nil, errors.New("client: the answer does not have a result for each report")
	}
	for k, result := range answer.Results {
		results[numbers[k]] = result
		if result.Status == http.StatusTooEarly {
			again = append(again, numbers[k])
		} else if result.WorthRepeating() && !c.config.NoRetry {
			again = append(again, numbers[k])
			at.Failed()
		}
	}
	return again, nil
}
