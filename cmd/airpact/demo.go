package main

import (
	"fmt"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/rig/sim"
)

func demoCommand() *cobra.Command {
	var flags poolFlags
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run the Larkmoor pool with simulated operators, and print the console's address",
		Long: `Run a local pool as 'up' does, with a few hundred simulated drones: they file,
take off, report positions, cross boundaries and land. A few are emergencies,
and a few stray. The load suits a two-core laptop.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return flags.run(cmd, func(p *pool.Pool) error {
				first := p.Nodes[0]
				fmt.Fprintf(cmd.OutOrStdout(), "\nSimulated drones are flying. The console, signed in as an operator of %s, is at\n%s/#token=%s\n",
					first.Provider, first.URL, url.QueryEscape(first.Credentials().Operator))
				return sim.Demo(cmd.Context(), p.Describe().Providers, cmd.ErrOrStderr())
			})
		},
	}
	flags.register(cmd)
	return cmd
}
