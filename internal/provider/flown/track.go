package flown

// This file makes a track of a flight's reports: the points, the gaps between them, and how well they conformed.

import (
	"context"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/timeline"
)

const (
	// MaxReports is the most in one answer.
	MaxReports = 20_000
	// longestSilenceUS is the longest time with no report that is not a gap.
	longestSilenceUS = int64(5 * time.Second / time.Microsecond)
	// marginUS is how far outside a flight's time in the air its reports are looked for, since drones' clocks date them.
	marginUS = int64(10 * time.Minute / time.Microsecond)
)

// Track returns the part of a flight's track that is within a period.
func (k *Keeper) Track(ctx context.Context, flight timeline.Aloft, from, until int64) (*client.FlownTrack, error) {
	all, unheard, full := k.gather(ctx, question{flight.ID, max(from, flight.From-marginUS), min(until, flight.Until+marginUS)})
	if full || len(all) > MaxReports {
		return nil, fail.Invalid("until", "the track has over %d reports; ask for a part of it with from and until", MaxReports)
	}
	t := trackOf(all, max(from, flight.From), min(until, flight.Until))
	t.Reservation, t.Unheard = flight.ID.String(), unheard
	return t, nil
}

// trackOf takes reports in order, and the period in which there should have been some.
func trackOf(all []sample, from, until int64) *client.FlownTrack {
	t := &client.FlownTrack{Points: make([]client.FlownPoint, len(all)), Gaps: []client.Gap{}}
	noteSilence := func(from, until int64) {
		if until-from > longestSilenceUS {
			t.Gaps = append(t.Gaps, client.Gap{From: timeOf(from), Until: timeOf(until)})
		}
	}
	c, heard := &t.Conformance, from
	for i, s := range all {
		t.Points[i] = s.public()
		noteSilence(heard, s[dated])
		heard = s[dated]
		if t.Points[i].Conforming {
			continue
		}
		c.Outside++
		if i == 0 || t.Points[i-1].Conforming {
			c.Excursions++
		}
		if i+1 < len(all) {
			c.OutsideS += float64(min(all[i+1][dated]-s[dated], longestSilenceUS)) / 1e6
		}
	}
	noteSilence(heard, until)
	c.Reports = len(all)
	return t
}
