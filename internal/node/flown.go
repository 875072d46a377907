package node

import (
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/flown"
	"github.com/airpact/airpact/internal/replica/mesh"
)

// FlownDir has the reports of the provider's flights.
const FlownDir = DataDir + "/flown"

// keepFlown stores each report that reaches this node from now on.
func (n *node) keepFlown() *flown.Keeper {
	keeper := flown.New(flown.Config{
		Provider: n.config.Provider, Node: n.config.Name, Dir: n.path(FlownDir), Index: n.index, Network: n.mesh.Network(mesh.Flown),
		Retention: n.provider.Access.Retention, Logger: n.log,
	})
	provider.DronesOf(n.provider).Watch(keeper.Note)
	n.background(keeper.Run)
	return keeper
}
