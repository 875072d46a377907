package index

// This file says what a charter could not have before format 4.

import "github.com/airpact/airpact/internal/rules/charter"

// namesSenders reports whether an amendment has a field that made it invalid in an earlier release's log.
func namesSenders(a *charter.Amendment) bool {
	return a != nil && a.Charter != nil && a.Charter.Standard.Senders != nil
}
