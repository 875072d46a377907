package restrictions

// This file keeps the times of imported geozones exact. A restriction holds some weeks of a
// daily schedule and is closed without a break after them, so each day the book's leader
// writes them out afresh. If it cannot, too much is closed and never too little.

import (
	"context"
	"log/slog"
	"time"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/geozone"
	"github.com/airpact/airpact/internal/rules/index"
)

const renewalInterval = 10 * time.Minute

// RenewZones keeps the zones' times exact until ctx ends.
func (d *Desk) RenewZones(ctx context.Context, logger *slog.Logger) {
	d.pool.Every(ctx, renewalInterval, d.zoneRenewer(logger))
}

// zoneRenewer returns a duty that passes once a day over the zones with a schedule, and again at each turn until all are done.
func (d *Desk) zoneRenewer(logger *slog.Logger) func(context.Context) (more bool, err error) {
	var done, day time.Time
	var left []index.ID
	return func(ctx context.Context) (bool, error) {
		now := time.UnixMicro(d.index.Now())
		if len(left) == 0 {
			day = now.Truncate(24 * time.Hour)
			if day.Equal(done) {
				return false, nil
			} else if err := d.logs.Fresh(ctx); err != nil {
				return false, err
			}
			done, left = day, d.scheduledZones()
			return len(left) > 0, nil
		}
		if err := d.renewZone(ctx, left[0], now); err != nil { // One zone must not hold up the rest.
			logger.Warn("a geozone's times could not be renewed", "restriction", left[0].String(), "error", err)
			done = time.Time{}
		}
		left = left[1:]
		return len(left) > 0, nil
	}
}

func (d *Desk) scheduledZones() (ids []index.ID) {
	entries, _ := d.index.All()
	for e := range entries {
		if e.Notice == nil || e.Notice.Schedule == "" {
			continue
		}
		if a := d.index.Charter().Authority(e.Authority); a != nil && a.Provider == d.proposer.Provider {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// renewZone replaces only the version that it read, so it undoes no import, admission or lift.
func (d *Desk) renewZone(ctx context.Context, id index.ID, now time.Time) error {
	e := d.index.Get(id)
	notice := noticeOf(e)
	if notice.Schedule == "" {
		return nil
	}
	zone, err := geozone.Renew(e.Plan, notice.Schedule, now)
	if err != nil || zone.Plan == nil {
		return err
	}
	notice.Schedule = zone.Schedule
	if !isZone(e, zone.Plan, notice) {
		_, _, err = d.pool.Commit(ctx, replica.Ordinary, d.restriction(e.Authority, id, e.Token, zone.Plan, notice))
	}
	return err
}
