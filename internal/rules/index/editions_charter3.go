package index

// This file says what a charter could not have before format 4.

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/charter"
)

// hasFieldsOfFormat4 reports whether an amendment has a field that made it invalid in an earlier release's log.
func hasFieldsOfFormat4(a *charter.Amendment) bool {
	if a == nil || a.Charter == nil {
		return false
	}
	if slices.ContainsFunc(a.Charter.Providers, func(p charter.Provider) bool { return p.Quotas != nil && p.Quotas.CrewedKm2 != 0 }) || a.Charter.Quotas.CrewedKm2 != 0 {
		return true
	}
	isLater := func(p charter.Provider) bool {
		return p.MorePolygons != nil || a.Charter.QuotasOf(&p).RivalQuotas != charter.RivalQuotas{}
	}
	if slices.ContainsFunc(a.Charter.Providers, isLater) || isLater(charter.Provider{}) || a.Charter.EmergencyPriority != 0 {
		return true
	}
	return a.Charter.Standard.Senders != nil || a.Charter.PoolVersion != 0 || a.Charter.Observers != nil
}
