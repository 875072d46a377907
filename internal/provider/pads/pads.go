// Package pads registers a provider's pads, and shows it what its rivals have registered and outranked.
//
// The index keeps the register, and keeps rivals out of it. Package usage keeps out the provider's own operators.
package pads

import (
	"context"
	"strings"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

// Registrar acts for one provider.
type Registrar struct {
	Index *index.Index
	// Fresh waits until Index has all that has been acknowledged.
	Fresh  func(context.Context) error
	Writer *writes.Writer
}

// Put registers or replaces a pad, and reports whether it is new.
func (r Registrar) Put(ctx context.Context, c access.Caller, pad index.Pad) (created bool, err error) {
	v := pad.Check()
	if v == nil {
		if v, err = r.write(ctx, c, pad); err != nil {
			return false, err
		}
	}
	if field, problem, named := strings.Cut(v.Reason, ": "); v.Outcome == index.Invalid && named {
		return false, fail.Invalid(field, "%s", problem)
	}
	return v.Outcome == index.Created, fail.OfVerdict(v)
}

// Remove removes a pad, if the provider has it.
func (r Registrar) Remove(ctx context.Context, c access.Caller, id index.ID) error {
	v, err := r.write(ctx, c, index.Pad{ID: id})
	if err != nil {
		return err
	}
	return fail.OfVerdict(v)
}

func (r Registrar) write(ctx context.Context, c access.Caller, pad index.Pad) (*index.Verdict, error) {
	if err := c.MustBeProvider(); err != nil {
		return nil, err
	}
	if r.Index.PoolVersion() < 6 {
		if err := r.Fresh(ctx); err != nil {
			return nil, err
		} else if r.Index.PoolVersion() < 6 {
			return nil, fail.BeforeGate("a pad", 6)
		}
	}
	call := writes.CallOf(ctx)
	if err := r.Writer.HoldIfPlain(ctx, call); err != nil {
		return nil, err
	}
	return r.Writer.Decide(ctx, call, writes.Commands{
		Class: replica.Ordinary,
		Rare:  func() int64 { return index.PadWork },
		Build: func(basis uint64, _ *index.Verdict) (index.Command, error) {
			return &index.PutPad{Basis: basis, Pad: pad}, nil
		},
	})
}

// List returns every provider's pads, the oldest first.
func (r Registrar) List(ctx context.Context) (*client.PadList, error) {
	if err := r.Fresh(ctx); err != nil {
		return nil, err
	}
	list := &client.PadList{Pads: []client.Pad{}}
	for _, pad := range r.Index.Pads() {
		list.Pads = append(list.Pads, Describe(pad))
	}
	return list, nil
}

// Describe returns a pad as the API shows it.
func Describe(pad *index.Pad) client.Pad {
	v := pad.Space.Volume(0)
	return client.Pad{ID: pad.ID.String(), Provider: pad.Owner, PadRequest: client.PadRequest{
		Circle: client.Circle{Center: client.LngLat{v.Center.Lng, v.Center.Lat}, RadiusM: v.RadiusM},
		FloorM: v.FloorM, CeilingM: v.CeilingM, Guests: pad.Guests, Group: pad.Group,
	}}
}

// Outrankings says how often each member has outranked each provider.
func (r Registrar) Outrankings(ctx context.Context) (*client.OutrankingList, error) {
	if err := r.Fresh(ctx); err != nil {
		return nil, err
	}
	list := &client.OutrankingList{Outrankings: []client.Outranking{}}
	for _, member := range r.Index.Charter().Providers {
		for _, o := range r.Index.Outrankings(member.ID) {
			list.Outrankings = append(list.Outrankings, client.Outranking{
				By: member.ID, Of: o.Of, Plans: o.Plans, Flights: o.Flights, Pads: o.Pads,
				Latest: o.Latest.String(), LatestTime: time.UnixMicro(o.LatestAt).UTC(),
			})
		}
	}
	return list, nil
}
