package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica/mesh"
)

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this program",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "airpact %s (%s, %s/%s, peer protocol %s, pool versions up to %d)\n",
				node.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH, mesh.Protocol, versions.Newest)
			return err
		},
	}
}
