package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/admin/pool"
)

// poolFlags describe a new local pool.
type poolFlags struct {
	options     pool.Options
	nodes       []int
	regionsFile string
}

func (f *poolFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.options.Dir, "dir", pool.DefaultDir, "the pool's folder")
	flags.IntVar(&f.options.Port, "port", 7400, "the first port; each node takes two (0 picks free ones, for a local pool)")
	f.registerNodes(cmd)
	flags.StringVar(&f.regionsFile, "regions", "", "a GeoJSON FeatureCollection with one named Polygon or MultiPolygon for each provider (default: Larkmoor's five)")
	flags.DurationVar(&f.options.RoundTrip, "round-trip", pool.DefaultRoundTrip, "the expected round trip between providers, which timeouts follow")
	flags.BoolVar(&f.options.PlainOverlap, "plain-overlap", false, "let ASTM F3548 references that declare no priority overlap each other, as the plain standard does")
}

func (f *poolFlags) registerNodes(cmd *cobra.Command) {
	cmd.Flags().IntSliceVar(&f.nodes, "nodes", []int{3}, "nodes for each provider, or a list such as 6,4,3 whose last number stands for the rest")
}

func (f *poolFlags) resolve() (_ pool.Options, err error) {
	if slices.Min(f.nodes) < 1 {
		return f.options, errors.New("--nodes must be at least 1")
	}
	f.options.SetNodes(f.nodes)
	f.options.Zones = pool.ZonesInOrder
	if f.regionsFile != "" {
		f.options.Regions, err = pool.ReadRegions(f.regionsFile)
	}
	return f.options, err
}

// start starts the pool in the folder, or a new one if there is none, and
// returns once it takes writes. The caller stops it.
func (f *poolFlags) start(cmd *cobra.Command) (*pool.Pool, error) {
	p, err := pool.Open(f.options.Dir)
	if errors.Is(err, pool.ErrNoPool) {
		options, err := f.resolve()
		if err != nil {
			return nil, err
		}
		p, err = pool.Create(options)
		if err != nil {
			return nil, err
		}
		return p, p.Start(cmd.Context())
	} else if err != nil {
		return nil, err
	}
	cmd.PrintErrf("Resuming the pool in %s.\n", p.Dir)
	for _, name := range []string{"port", "nodes", "regions", "round-trip", "plain-overlap", "flight-planning"} {
		if cmd.Flags().Changed(name) {
			cmd.PrintErrf("It keeps its own settings: --%s applies to a new pool only.\n", name)
		}
	}
	return p, p.Start(cmd.Context())
}

// run starts the pool, prints its nodes, and stops it once use returns.
func (f *poolFlags) run(cmd *cobra.Command, use func(*pool.Pool) error) error {
	p, err := f.start(cmd)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	defer p.Stop()
	printPool(cmd.OutOrStdout(), p)
	reportDeaths(cmd, p)
	return use(p)
}

func upCommand() *cobra.Command {
	var flags poolFlags
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a local pool, each node a process of its own",
		Long: `Run a pool on loopback until interrupted. A folder that holds a pool resumes it.
Once the pool takes writes, DIR/pool.json lists its nodes and credentials.
With three nodes or more, each provider's nth node is in zone-n.
A node that dies is not restarted; 'airpact node --dir' starts it again.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return flags.run(cmd, func(*pool.Pool) error {
				<-cmd.Context().Done()
				return nil
			})
		},
	}
	flags.register(cmd)
	cmd.Flags().BoolVar(&flags.options.FlightPlanning, "flight-planning", false, "make a pool for InterUSS's test suite, which serves its flight-planning interface")
	return cmd
}

func printPool(out io.Writer, p *pool.Pool) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, provider := range p.Describe().Providers {
		fmt.Fprint(table, provider.ID)
		for _, url := range provider.URLs() {
			fmt.Fprint(table, "\t", url)
		}
		fmt.Fprintln(table)
	}
	_ = table.Flush()
	fmt.Fprintf(out, "The pool is ready. Credentials are in %s. Ctrl-C stops it.\n", filepath.Join(p.Dir, pool.File))
}

func reportDeaths(cmd *cobra.Command, p *pool.Pool) {
	for _, n := range p.Nodes {
		go func() {
			<-n.Exited()
			if cmd.Context().Err() == nil {
				cmd.PrintErrf("%s has stopped. To start it again: airpact node --dir %s\n", n.Name, n.Dir)
			}
		}()
	}
}
