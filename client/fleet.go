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

// ReportResults has a result for each report of a request, in their order.
type ReportResults struct {
	Results []ReportResult `json:"results"`
}

// ReportPositions reports many drones at once, and returns a result for each report, in their order.
// A report whose status is 425, 429 or over 499 may or may not have been taken: send that drone's next one.
func (c *Client) ReportPositions(ctx context.Context, reports []Report) ([]ReportResult, error) {
	reports, now := slices.Clone(reports), time.Now()
	results, numbers := make([]ReportResult, len(reports)), make([]int, len(reports))
	for i := range reports {
		if numbers[i] = i; reports[i].Time.IsZero() {
			reports[i].Time = now
		}
	}
	var requests errgroup.Group
	for part := range slices.Chunk(numbers, MaxReports) {
		requests.Go(func() error {
			again, err := c.reportRound(ctx, reports, results, part)
			for round := 1; round < reportRounds && len(again) > 0; round++ {
				again, _ = c.reportRound(ctx, reports, results, again) // If it fails, each keeps its last result.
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
func (c *Client) reportRound(ctx context.Context, reports []Report, results []ReportResult, numbers []int) (again []int, err error) {
	var sent struct {
		Reports []Report `json:"reports"`
	}
	for _, i := range numbers {
		sent.Reports = append(sent.Reports, reports[i])
	}
	var answer ReportResults
	at, err := c.do(ctx, Request{Method: http.MethodPost, Path: "/v1/positions", Body: &sent}, &answer)
	if err != nil {
		return nil, err
	} else if len(answer.Results) != len(numbers) {
		return nil, errors.New("client: the answer does not have a result for each report")
	}
	for k, result := range answer.Results {
		results[numbers[k]] = result
		if result.Status == http.StatusTooEarly {
			again = append(again, numbers[k])
		} else if worthRepeating(result.Status) && !c.config.NoRetry {
			again = append(again, numbers[k])
			at.Failed()
		}
	}
	return again, nil
}
