package main

import (
	"fmt"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/serve/vitals"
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
SIGINT or SIGTERM makes it finish its requests, hand over any lead, and stop.
It takes a renewed certificate by itself, and ignores SIGHUP.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var level slog.Level
			if err := level.UnmarshalText([]byte(levelName)); err != nil {
				return fmt.Errorf("--log-level %q: choose debug, info, warn or error", levelName)
			}
			// The node outlives the reader of its logs, and the SIGHUP that many tools send after a renewal.
			signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
			logs := vitals.NewLogWriter(cmd.ErrOrStderr())
			defer logs.Flush()
			options.Logger = slog.New(slog.NewJSONHandler(logs, &slog.HandlerOptions{Level: level}))
			return node.Run(cmd.Context(), options)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Dir, "dir", "", "the node's folder")
	flags.StringVar(&options.Settings, "settings", "", "a folder with the node's keys and settings, which it only reads; --dir then has only what it writes")
	flags.StringVar(&levelName, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&options.Zone, "zone", "", "the physical id of this machine's zone, such as use1-az1 (default: the one in node.json)")
	flags.StringVar(&options.PprofAddr, "pprof", "", "serve Go's profiles at this loopback address")
	flags.BoolVar(&options.TrustDisk, "trust-disk", false,
		"vote without proof that the disk is current; if it has lost writes, acknowledged reservations can be lost too")
	flags.BoolVar(&options.AcceptLoss, "accept-loss", false,
		"cut a damaged log short where no peer can repair it, skip an entry that panics, or resume after most seats have lost their disks; acknowledged reservations can be lost")
	flags.StringVar(&options.Blame, "blame", "",
		"end a fork whose proof is lost, by naming the provider that caused it; unless the logs bear that out, it takes --accept-loss too")
	flags.StringVar(&options.ClockOffsetFile, "clock-offset-file", "", "for fault runs: add the duration in this file, such as -24h, to the clock")
	flags.StringVar(&options.DiskFaultFile, "disk-fault-file", "",
		"for fault runs: give the disk the fault in this file: read-error, write-error, sync-error, hang, or slow and a duration")
	requireFlags(cmd, "dir")
	return cmd
}
