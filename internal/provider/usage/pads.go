package usage

// This file keeps a provider's own operators out of the pads that it has set aside for others.
// The index cannot, since it knows no operators.

import (
	"context"
	"net/http"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// PadGroupsOf returns a test of whether a caller may use a group's pads.
func (m *Meter) PadGroupsOf(c access.Caller) func(group int) bool {
	return func(group int) bool {
		if c.Provider {
			return true
		}
		operator, err := m.operators.LocalOperator(c.Operator)
		return err == nil && slices.Contains(operator.PadGroups, group)
	}
}

// PadAgainst returns a pad of the provider's that keeps out a caller's plan at any delay in a window, by the local copies of the logs, or nil.
func (m *Meter) PadAgainst(c access.Caller, id index.ID, priority int, window int64, plan *geo.Plan) *index.Pad {
	switch {
	case priority > 0, !m.index.HasPads():
		return nil
	case window > 0:
		return m.index.OwnPadAgainstDelay(m.id, m.PadGroupsOf(c), id, plan)
	}
	return m.index.OwnPadAgainst(m.id, m.PadGroupsOf(c), id, plan)
}

// refuseOthersPads refuses an ordinary filing if any of its plans enters a pad whose group its operator is not in.
func (m *Meter) refuseOthersPads(ctx context.Context, c access.Caller, id index.ID, priority int, window int64, plans []*geo.Plan) error {
	for _, plan := range plans {
		if m.PadAgainst(c, id, priority, window, plan) == nil {
			continue
		}
		// This node may not yet have heard that the pad is gone, that the operator is in its group, or that the flight holds this sky.
		if err := m.logs.FreshLogs(ctx); err != nil {
			return err
		}
		if pad := m.PadAgainst(c, id, priority, window, plan); pad != nil {
			return fail.New(http.StatusForbidden, client.CodePadClosed, "the plan enters pad %s, which the provider keeps for the operators in group %d", pad.ID, pad.Group)
		}
	}
	return nil
}
