package main

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/chaos"
	"github.com/airpact/airpact/internal/rig/check"
)

var errBrokenPromise = errors.New("the pool broke a promise")

func chaosCommand() *cobra.Command {
	var config chaos.Config
	var poolFile, historyFile string
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Load a pool while a seed picks faults, and judge every answer",
		Long: `Start a pool and load it while a seed picks faults. Then heal it, demand progress,
read everything back and judge every answer against the promises.
A run that fails keeps the nodes' disks and logs, its history and its report.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if historyFile != "" {
				return judgeAgain(cmd.OutOrStdout(), historyFile)
			}
			if poolFile != "" {
				outside, err := client.ReadPool(poolFile)
				if err != nil {
					return err
				}
				config.Outside = append([]client.PoolProvider{}, outside.Providers...)
			}
			if !cmd.Flags().Changed("seed") {
				config.Seed = rand.Uint64N(1_000_000)
			}
			config.Progress = cmd.ErrOrStderr()
			cmd.PrintErrf("Seed %d, for %v. Times are UTC.\n", config.Seed, config.Duration)
			result, err := chaos.Run(cmd.Context(), config)
			if result != nil {
				fmt.Fprintln(cmd.OutOrStdout(), result)
				if !result.OK() {
					return errors.Join(errBrokenPromise, err)
				}
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&config.Seed, "seed", 0, "picks the faults and the traffic (default: a new one)")
	flags.DurationVar(&config.Duration, "duration", time.Minute, "how long faults go on")
	flags.StringVar(&config.Scenario, "scenario", "peak", "the benchmark scenario to run beside the contended flights")
	flags.Float64Var(&config.Scale, "scale", 0.02, "the scenario's share of Larkmoor's peak; 0 for none")
	flags.StringSliceVar(&config.Faults, "faults", nil, "draw only from these: "+strings.Join(chaos.FaultChoices(), ", "))
	flags.StringVar(&config.Pool.Dir, "dir", "", "a new folder for the pool, kept afterwards (default: a temporary one)")
	flags.IntVar(&config.Pool.Port, "port", 0, "the first port (default: free ones)")
	flags.IntVar(&config.Pool.Nodes, "nodes", 3, "nodes for each provider")
	flags.StringVar(&config.Binary, "binary", "", "the airpact program that the nodes run (default: this one)")
	flags.StringVar(&poolFile, "pool", "", "the pool.json of a running pool to load and judge, while you make its faults")
	flags.StringVar(&historyFile, "judge", "", "judge a kept "+chaos.HistoryFile+" again, and run nothing")
	return cmd
}

func judgeAgain(out io.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	history, err := check.Load(file)
	if err != nil {
		return err
	}
	report := check.Judge(history, check.Options{Faults: history.Faults()})
	fmt.Fprintln(out, report)
	if !report.OK() {
		return errBrokenPromise
	}
	return nil
}
