package restrictions

// This file tells an authority who is still inside its restriction.

import (
	"context"
	"net/http"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/index"
)

// Inside lists the drones of every provider that may be in one of the caller's restrictions now.
// It shows only what the index holds, so the provider's own credential may ask of any restriction.
func (d *Desk) Inside(ctx context.Context, c provider.Caller, id index.ID) ([]client.Inside, error) {
	if c.Authority == "" && !c.Provider {
		return nil, failure(http.StatusForbidden, "forbidden", "only a restriction's authority may see who is inside it")
	}
	if err := d.logs.Fresh(ctx); err != nil {
		return nil, err
	}
	restriction := d.index.Get(id)
	if restriction == nil || restriction.Kind != index.Restriction {
		return nil, failure(http.StatusNotFound, "not_found", "there is no such restriction")
	} else if !c.Provider && restriction.Authority != c.Authority {
		return nil, failure(http.StatusForbidden, "forbidden", "this restriction is another authority's")
	}
	if err := admission.Of(ctx).WorkLong(); err != nil {
		return nil, provider.Explain(err)
	}
	insiders, err := d.index.Reader(admission.Computing(ctx)).Inside(restriction)
	if err != nil {
		return nil, provider.ErrTooLong
	}
	list := make([]client.Inside, len(insiders))
	for i, in := range insiders {
		list[i] = shownInside(in, restriction)
	}
	return list, nil
}

func shownInside(in index.Insider, restriction *index.Entry) client.Inside {
	e := in.Entry
	shown := client.Inside{Reservation: e.ID.String(), Provider: e.Owner, Priority: e.Priority, State: e.State.String(), Status: client.InsideCaught}
	if restriction.Admits(e.ID) {
		shown.Status = client.InsideAdmitted
	} else if in.Leaving {
		shown.Status = client.InsideLeaving
	}
	if in.Until != 0 {
		shown.Until = time.UnixMicro(in.Until).UTC()
	}
	if last := e.Places.Believed(); last != nil {
		shown.Seen = &client.Position{Point: client.LngLat{last.Point().Lng, last.Point().Lat}, AltitudeM: float64(last.AltitudeM), Time: time.UnixMicro(last.Dated).UTC()}
	}
	return shown
}
