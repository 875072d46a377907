package charter

// This file holds the settings that keep one provider from grounding another. Each is left out of
// the charter while it has its default, so the charters of earlier releases have the defaults too.

import (
	"cmp"
	"fmt"
	"slices"
)

// DefaultEmergencyPriority is also the highest priority that a new provider's card asks for.
const DefaultEmergencyPriority = 100

// MaxPads is the highest quota of pads.
const MaxPads = 4096

// RivalQuotas limit what one provider may take from the others. Zero stands for the default.
type RivalQuotas struct {
	// Pads limits how many pads it has registered.
	Pads int64 `json:"pads,omitempty"`
	// OutrankingKm2 limits the area of a plan that outranks others, summed over its volumes.
	OutrankingKm2 int64 `json:"outranking_km2,omitempty"`
	// OutrankingMinutes limits the time from such a plan's start to its end.
	OutrankingMinutes int64 `json:"outranking_minutes,omitempty"`
	// OutrankedFlights limits how many reservations one plan outranks, unless it has the emergency priority.
	OutrankedFlights int64 `json:"outranked_flights,omitempty"`
}

// defaultRivalQuotas fit ten large hubs, and a medical flight of 250 km or a search of 7 km by 7.
var defaultRivalQuotas = RivalQuotas{Pads: 256, OutrankingKm2: 50, OutrankingMinutes: 240, OutrankedFlights: 100}

func (q RivalQuotas) or(other RivalQuotas) RivalQuotas {
	return RivalQuotas{
		cmp.Or(q.Pads, other.Pads), cmp.Or(q.OutrankingKm2, other.OutrankingKm2),
		cmp.Or(q.OutrankingMinutes, other.OutrankingMinutes), cmp.Or(q.OutrankedFlights, other.OutrankedFlights),
	}
}

// RivalQuotasOf returns those that bind a member: its own, or else the pool's, or else the defaults.
func (c *Charter) RivalQuotasOf(p *Provider) RivalQuotas {
	return c.QuotasOf(p).or(c.Quotas.RivalQuotas).or(defaultRivalQuotas)
}

func (q RivalQuotas) checkRanges() error {
	switch {
	case q.Pads < 0 || q.Pads > MaxPads:
		return fmt.Errorf("quotas: pads must be 1 to %d", MaxPads)
	case min(q.OutrankingKm2, q.OutrankingMinutes, q.OutrankedFlights) < 0, max(q.OutrankingKm2, q.OutrankingMinutes, q.OutrankedFlights) > maxQuota:
		return fmt.Errorf("quotas: each must be 1 to %d", maxQuota)
	}
	return nil
}

// Emergency returns the lowest priority that no terms refuse. A pool may have given nobody the
// usual one. So the default is no higher than some member may use, but above the ordinary.
func (c *Charter) Emergency() int {
	highest := 1
	for i := range c.Providers {
		highest = max(highest, c.Providers[i].MaxPriority)
	}
	return cmp.Or(c.EmergencyPriority, min(highest, DefaultEmergencyPriority))
}

// GuardsAgainstRivals reports whether the pool has pads, limits on outranking, an emergency priority, and
// regions that give way to a flight's own provider. Delete it once the oldest live version is 6.
func (c *Charter) GuardsAgainstRivals() bool { return c.InForce() >= 6 }

// HasRivalFields reports whether the text, which may be nil, has a setting of those rules. Earlier releases cannot read one.
func (c *Charter) HasRivalFields() bool {
	if c == nil {
		return false
	}
	hasOwn := func(p Provider) bool { return p.MorePolygons != nil || c.QuotasOf(&p).RivalQuotas != RivalQuotas{} }
	return c.EmergencyPriority != 0 || c.Quotas.RivalQuotas != RivalQuotas{} || slices.ContainsFunc(c.Providers, hasOwn)
}
