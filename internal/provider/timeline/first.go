package timeline

import (
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// FirstPlans returns the plan with which a flight was filed, or none if this node has no record of that. After a fork there may be several.
func (k *Keeper) FirstPlans(flight index.ID) (plans []*geo.Plan, err error) {
	for _, h := range k.steps.matching(func(h *heldStep) bool { return h.entry.ID == flight && h.event() == "filed" }) {
		plans = append(plans, h.entry.Plan)
	}
	err = k.records.Steps(flight, "", func(s *records.Step) bool {
		if s.Event == "filed" && s.Plan != nil {
			plans = append(plans, s.Plan)
			return s.Unsure
		}
		return true
	})
	return plans, err
}
