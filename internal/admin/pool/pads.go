package pool

// This file finds the pads that an amendment would drop. The charter does not list pads, so its changes do not show that.

import (
	"context"
	"reflect"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// padsPatience is short, since an amendment must be possible while the provider's book has stopped.
const padsPatience = 5 * time.Second

// PadsAtRisk returns the providers that an amendment removes, redraws, or allows fewer pads.
func PadsAtRisk(present, next *charter.Charter) (owners []string) {
	for i := range present.Providers {
		was := &present.Providers[i]
		switch now := next.Provider(was.ID); {
		case now == nil, next.RivalQuotasOf(now).Pads < present.RivalQuotasOf(was).Pads:
			owners = append(owners, was.ID)
		case !reflect.DeepEqual(was.Region, now.Region), !reflect.DeepEqual(was.MorePolygons, now.MorePolygons):
			owners = append(owners, was.ID)
		}
	}
	return owners
}

// PadsDroppedBy asks the provider's nodes for the pool's pads, and returns those that would not outlast an amendment to next.
func (m *Member) PadsDroppedBy(ctx context.Context, next *charter.Charter) (dropped []client.Pad, _ error) {
	c, err := m.Client()
	if err != nil {
		return nil, err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, padsPatience)
	defer cancel()
	list, err := c.Pads(ctx)
	if err != nil {
		return nil, err
	}
	pads := make([]index.Pad, len(list.Pads))
	for i, p := range list.Pads {
		pads[i].Owner = p.Provider
		pads[i].Space, err = geo.NewArea(geo.Volume{
			Center: geo.LngLat{Lng: p.Circle.Center[0], Lat: p.Circle.Center[1]}, RadiusM: p.Circle.RadiusM,
			FloorM: p.FloorM, CeilingM: p.CeilingM, Start: geo.Always, End: geo.Forever,
		})
		if err != nil {
			return nil, err
		}
	}
	numbers, err := index.PadsDroppedBy(next, pads)
	for _, i := range numbers {
		dropped = append(dropped, list.Pads[i])
	}
	return dropped, err
}
