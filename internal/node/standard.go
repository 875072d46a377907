package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/airpact/airpact/internal/replica/mesh"
	"github.com/airpact/airpact/internal/serve/api"
	"github.com/airpact/airpact/internal/serve/f3548"
	"github.com/airpact/airpact/internal/serve/f3548/token"
	"github.com/airpact/airpact/internal/serve/planning"
)

// serveStandard adds the ASTM F3548 API to routes.
func (n *node) serveStandard(routes *api.Server, metrics prometheus.Registerer) error {
	tokens, err := token.ReadSource(n.config.Provider, n.options.given(token.ServerFile), n.options.given(token.KeyFile))
	if err != nil {
		return err
	}
	dss := f3548.New(f3548.Config{
		Node: n.config.Name, Provider: n.config.Provider, Version: Version(), Registry: n.registry, Log: n.indexLog,
		Proposer: n.provider.Proposer(), Subjects: n.provider.Usage, Undos: n.indexLog.Undos, SavedKeys: n.path("standard-keys"),
		Network: n.mesh.Network(mesh.Standard), Notifies: f3548.Leads(n.bookLog), Book: n.book, Tokens: tokens, Now: n.now, Metrics: metrics, Logger: n.log,
	}, routes)
	if err := planning.Serve(dss, routes, n.options.given(token.KeyFile)); err != nil {
		return err
	}
	n.background(dss.Run)
	return nil
}
