package pool

// This file keeps an administrator from signing or applying a gate that would stop nodes which are counted on.

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/charter"
)

// lacking returns the pool's nodes that are not known to run a gate's version.
func (m *Member) lacking(ctx context.Context, gate *charter.Amendment) ([]client.NodeRelease, error) {
	c, err := m.Client()
	if err != nil {
		return nil, err
	}
	defer c.Close()
	status, err := c.Status(ctx)
	if err != nil {
		return nil, fmt.Errorf("ask the nodes of %s: %w", m.ID, err)
	}
	if status.Upgrade == nil {
		return nil, fmt.Errorf("%s cannot say which programs the pool runs: try again once it is ready", status.Node)
	}
	return slices.DeleteFunc(status.Upgrade.Nodes, func(n client.NodeRelease) bool { return n.RunsUpTo >= int(gate.Charter.InForce()) }), nil
}

// MaySignGate refuses unless all of the provider's own nodes run the gate's version.
func (m *Member) MaySignGate(ctx context.Context, gate *charter.Amendment) error {
	lacking, err := m.lacking(ctx, gate)
	var own []string
	for _, n := range lacking {
		if n.Provider == m.ID {
			own = append(own, n.Node)
		}
	}
	if len(own) > 0 {
		return fmt.Errorf("a signature says that all your nodes run version %d: first upgrade, start or retire %s", gate.Charter.InForce(), strings.Join(own, ", "))
	}
	return err
}

// MayApplyGate refuses if signers have gone back to an earlier program, and the rest are too few.
func (m *Member) MayApplyGate(ctx context.Context, present *charter.Charter, gate *charter.Amendment) error {
	lacking, err := m.lacking(ctx, gate)
	signers := present.Signers(gate)
	var back []string
	for _, id := range signers {
		if slices.ContainsFunc(lacking, func(n client.NodeRelease) bool { return n.Provider == id && n.RunsUpTo != 0 }) {
			back = append(back, id)
		}
	}
	if len(back) > 0 && len(signers)-len(back) < present.GateSignatures() {
		return fmt.Errorf("the gate would stop nodes of providers that signed it: wait until these run version %d again: %s", gate.Charter.InForce(), strings.Join(back, ", "))
	}
	return err
}
