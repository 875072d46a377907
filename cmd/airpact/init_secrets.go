package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
)

func initSecretsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "secrets",
		Short: "Print each node's keys and settings as a Kubernetes Secret",
		Long: `Print a Secret for each node, from its folder within the provider's, for the chart in deploy/chart.
Run it again whenever those folders change. The provider's own key is never in it.`,
		Example: "  airpact init secrets --dir corvid | kubectl apply --server-side -f -",
		Args:    cobra.NoArgs,
	}
	return memberCommand(cmd, func(m *pool.Member, _ []string) error {
		type object = map[string]any
		var secrets []object
		for _, n := range m.Nodes {
			files, err := node.ReadSettings(m.NodeDir(n.Name))
			if err != nil {
				return err
			}
			if files[node.FoundFile] != nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "%s will write its first records, and wait. Then remove %s, and run this again.\n",
					n.Name, filepath.Join(m.NodeDir(n.Name), node.DataDir))
			}
			secrets = append(secrets, object{"apiVersion": "v1", "kind": "Secret", "metadata": object{"name": n.Name}, "data": files})
		}
		return json.NewEncoder(cmd.OutOrStdout()).Encode(object{"apiVersion": "v1", "kind": "List", "items": secrets})
	})
}
