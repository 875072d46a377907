package index

// This file says what a charter could not have before format 4.

import "github.com/airpact/airpact/internal/rules/charter"

// hasFieldsOfFormat4 reports whether an amendment has a field that made it invalid in an earlier release's log.
func hasFieldsOfFormat4(a *charter.Amendment) bool {
	if a == nil || a.Charter == nil {
		return false
	}
	return a.Charter.Standard.Senders != nil || a.Charter.PoolVersion != 0
}
