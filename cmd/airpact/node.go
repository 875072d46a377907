package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/node"
)

func nodeCommand() *cobra.Command {
	var (
		options   node.Options
		levelName string
	)
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node, in the foreground",
		Long: `Run the node whose folder is given. It logs JSON lines to standard error.
SIGINT or SIGTERM makes it finish its requests, hand over any lead, and stop.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var level slog.Level
			if err := level.UnmarshalText([]byte(levelName)); err != nil {
				return fmt.Errorf("--log-level %q: choose debug, info, warn or error", levelName)
			}
			options.Logger = slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: level}))
			return node.Run(cmd.Context(), options)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Dir, "dir", "", "the node's folder")
	flags.StringVar(&levelName, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&options.PprofAddr, "pprof", "", "serve Go's profiles at this loopback address")
	flags.BoolVar(&options.TrustDisk, "trust-disk", false,
		"vote without proof that the disk is current; if it has lost writes, acknowledged reservations can be lost too")
	flags.StringVar(&options.ClockOffsetFile, "clock-offset-file", "", "for fault runs: add the duration in this file, such as -24h, to the clock")
	requireFlags(cmd, "dir")
	return cmd
}
