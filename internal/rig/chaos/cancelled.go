package chaos

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
)

// flyOnCancelled has a drone report roughly with its pass, and then fly on once it is cancelled. A rival must be refused at both places.
// Then the same drone is given another flight, which is cancelled before its first report.
func (s *street) flyOnCancelled(ctx context.Context, e escape, home *provider) error {
	own, rival, id, rivalID := home.unrecorded, s.providers[0].unrecorded, uuid.NewString(), uuid.NewString()
	defer func() { _, _ = own.End(ctx, id); _, _ = rival.Cancel(ctx, rivalID) }()
	refusedAt := func(eastM float64, what string) error {
		_, err := rival.File(ctx, rivalID, planOf(e.circle(eastM, 20, time.Minute)))
		if err == nil {
			return wrongAnswer{fmt.Errorf("a rival was cleared %s", what)}
		} else if client.StatusOf(err) == http.StatusConflict {
			return nil
		}
		return err
	}
	flight, err := e.hover(ctx, own, id)
	if err != nil {
		return err
	}
	results, err := rival.ReportPositionsWithPasses(ctx, []client.PassReport{{
		Reservation: flight.Reservation, Pass: flight.Pass, Position: client.Position{Point: e.spot(-540, 0), AltitudeM: 300, AccuracyM: new(200.0)},
	}})
	switch {
	case err != nil:
		return err
	case results[0].Status >= http.StatusTooEarly: // It has had no verdict.
		return errors.New(results[0].Error.Message)
	case results[0].Status != http.StatusOK:
		return wrongAnswer{fmt.Errorf("a report with a pass was refused: %+v", results[0].Error)}
	}
	if err := refusedAt(-390, "within the accuracy of a rough position"); err != nil {
		return err
	}
	flyOn := func(what string) error {
		if _, err := own.Cancel(ctx, id); err != nil {
			return err
		}
		if _, err := own.ReportPosition(ctx, id, client.Position{Point: e.spot(360, 0), AltitudeM: 300}); err != nil && client.StatusOf(err) != http.StatusGone {
			return err
		}
		return refusedAt(360, what)
	}
	if err := flyOn("onto a drone that had flown on since it was cancelled"); err != nil {
		return err
	}
	if _, err := own.End(ctx, id); client.StatusOf(err) != http.StatusGone {
		return err
	}
	id = uuid.NewString()
	if _, err := e.launch(ctx, own, id); err != nil {
		return err
	}
	return flyOn("onto a drone that was cancelled before its first report")
}
