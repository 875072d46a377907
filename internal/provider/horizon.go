package provider

// Pool time leaps if a majority's clocks do, and a record that has expired cannot be had back. So records
// expire by a horizon, which follows pool time but gains on the leader's stopwatch only slowly.

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
)

const (
	// horizonKey holds the horizon. A restore leaves it alone.
	horizonKey = access.SettingsPrefix + "t"
	// Each horizonInterval it moves on by up to twice that. Records expire up to horizonSlack beyond it.
	horizonInterval, horizonSlack = time.Minute, time.Hour
)

// expirer returns the duty that drops the records of flights that closed a retention period ago.
func (p *Provider) expirer() attempts.Step {
	moved := time.Now()
	return func(ctx context.Context) (bool, error) {
		var horizon int64
		if err := p.ReadJSON(horizonKey, &horizon); err != nil {
			return false, err
		}
		now := p.index.Now()
		if horizon == 0 || time.Since(moved) >= horizonInterval {
			if horizon == 0 {
				horizon = now
			}
			horizon = min(now, horizon+2*horizonInterval.Microseconds())
			value, _ := json.Marshal(horizon) // It is a number.
			if err := p.book.Do(ctx, book.Txn{Puts: []book.Put{{Key: horizonKey, Value: value}}}); err != nil {
				return false, err
			}
			moved = time.Now()
		}
		before := min(now, horizon+horizonSlack.Microseconds()) - p.Access.RetentionUS()
		txn, err := p.records.Expire(before, p.flights.IsLive)
		if err != nil || len(txn.Deletes) == 0 {
			return false, errors.Join(err, p.Tracks.Expire(ctx, before), p.Conformity.Expire(ctx, before))
		}
		return true, p.book.Do(ctx, txn)
	}
}
