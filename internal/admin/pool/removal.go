package pool

// This file chooses the nodes that are asked to remove a provider.
//
// A node whose program ends at pool version 4 does not check whether a removal ends the tier certified, and does
// not know the option that allows that. A call that its siblings refuse must not be tried again there.

import (
	"context"
	"fmt"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/charter"
)

// Remove is Amend for an amendment that removes providers. With forfeit, it may end the tier certified.
func (m *Member) Remove(ctx context.Context, a *charter.Amendment, forfeit bool) (*charter.Charter, error) {
	releases, err := m.releases(ctx)
	if err != nil {
		return nil, fmt.Errorf("ask the nodes of %s: %w", m.ID, err)
	}
	asked := *m
	if len(releases) > 0 {
		asked.Nodes = slices.DeleteFunc(slices.Clone(m.Nodes), func(n client.PoolNode) bool {
			return !slices.ContainsFunc(releases, func(r client.NodeRelease) bool { return r.Node == n.Name && r.RunsUpTo >= 5 })
		})
	}
	switch {
	case len(asked.Nodes) == 0: // None checks.
		return m.Amend(ctx, a)
	case forfeit:
		return asked.amend(ctx, a, "?forfeit=true")
	}
	return asked.Amend(ctx, a)
}

// releases returns the programs of the pool's nodes, or nothing if the node that answers does not know them.
func (m *Member) releases(ctx context.Context) ([]client.NodeRelease, error) {
	c, err := client.New(client.Config{URLs: m.URLs(), TLS: m.TLS()})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	status, err := c.Status(ctx)
	if err != nil || status.Upgrade == nil {
		return nil, err
	}
	return status.Upgrade.Nodes, nil
}
