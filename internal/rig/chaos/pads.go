package chaos

// This file registers and removes a pad in a far polygon of the first provider's region, and outranks it.

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

// farPad is over 2,000 km from Larkmoor, where no other request looks.
var farPad = client.LngLat{-70.5, 30.5}

// withFarPolygon gives the first region a polygon round farPad.
func withFarPolygon(options pool.Options) pool.Options {
	options.Regions = slices.Clone(options.Regions)
	if options.Regions == nil {
		options.Regions = pool.Larkmoor()
	}
	options.Regions[0].MorePolygons = [][]client.LngLat{{{-71, 30}, {-70, 30}, {-70, 31}, {-71, 31}}}
	return options
}

// guardsAgainstRivals is false for a pool that an earlier build laid out.
func (s *street) guardsAgainstRivals() bool { return s.providers[0].MorePolygons != nil }

// pads returns the obstacles of one pad, which moves at each round. So a late try of an earlier round must not land.
func (s *street) pads() func(round int) obstacle {
	id, owner, rival := uuid.NewString(), s.providers[0], s.providers[len(s.providers)-1]
	tally := &padTally{owner: owner, rival: rival}
	recorded := owner.patient.WithToken(owner.Credentials.Provider)
	return func(round int) obstacle {
		barred := s.away(0, round)
		barred.Polygon, barred.Circle = nil, &client.Circle{Center: farPad, RadiusM: 30}
		pad := client.PadRequest{Circle: client.Circle{Center: farPad, RadiusM: 50}, FloorM: barred.FloorM, CeilingM: barred.CeilingM}
		// The checker judges filings at the pad's rim, which the unrecorded ones do not reach.
		rim := barred
		rim.Circle = &client.Circle{Center: client.LngLat{farPad[0], farPad[1] + 0.0004}, RadiusM: 5}
		knock := func(ctx context.Context) {
			_, _ = rival.operator.File(ctx, uuid.NewString(), planOf(rim))
		}
		return obstacle{
			kind: "pad", barred: barred, region: owner.ID,
			raise: func(ctx context.Context) error {
				defer knock(ctx)
				_, err := recorded.PutPad(ctx, id, pad)
				return err
			},
			lift: func(ctx context.Context) error {
				defer knock(ctx)
				return recorded.DeletePad(ctx, id)
			},
			filings: []view{
				{"the list of pads", func(ctx context.Context) (bool, error) {
					list, err := rival.unrecorded.Pads(ctx)
					if err != nil {
						return false, err
					}
					pads := slices.DeleteFunc(list.Pads, isRacedPad)
					return len(pads) == 1 && pads[0].FloorM == pad.FloorM, nil
				}},
				{"its owner's dry run", func(ctx context.Context) (bool, error) {
					found, err := owner.unrecorded.Check(ctx, planOf(barred))
					return err == nil && found.ClosedRegions == nil, err
				}},
				{"a roof over it for an hour", func(ctx context.Context) (bool, error) {
					roof := barred
					roof.FloorM, roof.CeilingM, roof.End = pad.CeilingM, pad.CeilingM+1, roof.Start.Add(time.Hour)
					found, err := rival.unrecorded.Check(ctx, planOf(roof))
					return err == nil && slices.Contains(found.ClosedPads, id), err
				}},
				{"an emergency of 90 days", func(ctx context.Context) (bool, error) { return tally.refusesSquatter(ctx, barred) }},
				{"the count of outrankings", func(ctx context.Context) (bool, error) { return tally.counts(ctx, barred) }},
			},
		}
	}
}

// padTally outranks the owner's pad, and knows how often it has done so.
type padTally struct {
	owner, rival *provider
	// tried counts its filings, and granted those that are known to have been cleared.
	tried, granted int64
}

func (t *padTally) refusesSquatter(ctx context.Context, v client.Volume) (bool, error) {
	v.End = v.Start.Add(90 * 24 * time.Hour)
	_, err := t.rival.unrecorded.Check(ctx, client.FlightRequest{Volumes: []client.Volume{v}, Priority: 100})
	if client.StatusOf(err) == http.StatusForbidden {
		return true, nil
	}
	return false, err
}

// counts files in the pad, at a time of its own, and reports whether the owner then sees each such filing once.
func (t *padTally) counts(ctx context.Context, v client.Volume) (bool, error) {
	t.tried++
	v.Start = time.Now().Add(time.Hour)
	v.End = v.Start.Add(time.Millisecond)
	id, plan := uuid.NewString(), client.FlightRequest{Volumes: []client.Volume{v}, Priority: 1}
	if _, err := t.rival.unrecorded.File(ctx, id, plan); err != nil {
		return false, err
	}
	defer func() { _, _ = t.rival.unrecorded.Cancel(ctx, id) }()
	t.granted++
	list, err := t.owner.unrecorded.Outrankings(ctx)
	return err == nil && slices.ContainsFunc(list.Outrankings, func(o client.Outranking) bool {
		inRange := t.granted <= o.Pads && o.Pads <= t.tried
		return o.By == t.rival.ID && o.Of == t.owner.ID && inRange
	}), err
}

// passesEmergency is the view of a closure by a rival's emergency, which no terms may refuse.
func (s *street) passesEmergency(barred client.Volume) view {
	return view{"an emergency's right to enter", func(ctx context.Context) (bool, error) {
		found, err := s.providers[1].unrecorded.Check(ctx, client.FlightRequest{Volumes: []client.Volume{barred}, Priority: 100})
		return err == nil && !slices.Contains(found.ClosedRegions, s.providers[0].ID), err
	}}
}
