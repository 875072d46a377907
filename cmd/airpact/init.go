package main

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/serve/planning"
)

func initCommand() *cobra.Command {
	cmd := parentCommand("init", "Set up a pool across machines",
		initProviderCommand(), initCharterCommand(), initJoinCommand(), initSecretsCommand(), initTestPoolCommand())
	cmd.Long = `Set up a pool across machines. No provider's private key leaves that provider.

  1. Each provider runs 'init provider' and publishes the card.json that it makes.
  2. Anyone combines the cards with 'init charter' and sends the result to all.
  3. Each provider runs 'init join', and checks that all see the same digest.
  4. Each moves its nodes' folders to their machines and runs 'airpact node'.`
	return cmd
}

// parentCommand refuses an unknown subcommand, where cobra would print help and succeed.
func parentCommand(use, short string, children ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(children...)
	return cmd
}

func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

func memberDirFlag(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "dir", "", "the provider's folder")
	requireFlags(cmd, "dir")
}

// placeFlags say where new nodes run.
type placeFlags struct{ tlsCert, tlsKey string }

const placeSyntax = "NAME=HOST:PORT or NAME=HOST:PORT@ZONE; the API takes PORT and peers PORT+1"

func (f *placeFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.tlsCert, "tls-cert", "", "the API's certificate, as a path on the node's machine (default: generate one for clients to pin)")
	cmd.Flags().StringVar(&f.tlsKey, "tls-key", "", "the certificate's key, as a path on the node's machine")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
}

func (f *placeFlags) parse(text string) (pool.Place, error) {
	name, addr, _ := strings.Cut(text, "=")
	addr, zone, _ := strings.Cut(addr, "@")
	host, portText, _ := net.SplitHostPort(addr)
	port, err := strconv.Atoi(portText)
	if err != nil || name == "" || host == "" {
		return pool.Place{}, fmt.Errorf("%q is not a node: write %s", text, placeSyntax)
	}
	return pool.Place{Name: name, Host: host, APIPort: port, PeerPort: port + 1, Zone: zone, TLSCert: f.tlsCert, TLSKey: f.tlsKey}, nil
}

func (f *placeFlags) parseAll(texts []string) (places []pool.Place, _ error) {
	for _, text := range texts {
		place, err := f.parse(text)
		if err != nil {
			return nil, err
		}
		places = append(places, place)
	}
	return places, nil
}

func initProviderCommand() *cobra.Command {
	var (
		dir, regionFile, formerDir, caFile string
		region                             pool.Region
		nodes                              []string
		where                              placeFlags
	)
	cmd := &cobra.Command{
		Use:     "provider",
		Short:   "Make one provider's keys, nodes' folders and public card",
		Example: "  airpact init provider --dir corvid --id corvid --name 'Corvid Ops' --region corvid.geojson \\\n    --node corvid-1=a.corvid.example:7400@use1-az1 --node corvid-2=b.corvid.example:7400@use1-az2 \\\n    --node corvid-3=c.corvid.example:7400@use1-az4",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			region.Name = cmp.Or(region.Name, region.ID)
			if regionFile != "" {
				region.Polygon, region.MorePolygons, err = pool.ReadRegion(region.ID, regionFile)
				if err != nil {
					return err
				}
			}
			places, err := where.parseAll(nodes)
			if err != nil {
				return err
			}
			var former pool.Former
			if formerDir != "" {
				former, err = pool.ReadFormer(formerDir, region.ID)
				if err != nil {
					return fmt.Errorf("--secret-from: %w", err)
				}
			}
			var trusting client.PoolProvider
			if err := trust(&trusting, caFile); err != nil {
				return err
			}
			m, err := pool.NewMember(dir, region, places, former)
			if err != nil {
				return err
			}
			m.CA = trusting.CA
			if err := m.Save(); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Send %s to the other providers. Everything else in %s is secret.\n", filepath.Join(dir, pool.CardFile), dir)
			return nil
		},
	}
	memberDirFlag(cmd, &dir)
	cmd.Flags().StringVar(&region.ID, "id", "", "the provider's id")
	cmd.Flags().StringVar(&region.Name, "name", "", "its name for people (default: the id)")
	cmd.Flags().StringVar(&regionFile, "region", "", "a GeoJSON file with its polygons, or with every provider's (default: no region)")
	cmd.Flags().StringArrayVar(&nodes, "node", nil, "a node, as "+placeSyntax+" (repeat for each)")
	cmd.Flags().StringVar(&formerDir, "secret-from", "", "after a lost key: the provider's old folder, or an old node's, so that its flights and credentials come back")
	where.register(cmd)
	caFlag(cmd, &caFile)
	requireFlags(cmd, "id", "node")
	return cmd
}

func initCharterCommand() *cobra.Command {
	var (
		name, out string
		roundTrip time.Duration
	)
	cmd := &cobra.Command{
		Use:   "charter CARD...",
		Short: "Combine the providers' cards into the first charter",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			id := pool.NewPoolID(name)
			if planning.IsTestPool(id) {
				return fmt.Errorf("--name: only a test pool's name may start with %q", planning.PoolName)
			}
			cards := make([]charter.Provider, len(paths))
			for i, path := range paths {
				if err := node.ReadJSON(path, &cards[i]); err != nil {
					return err
				}
			}
			first, err := charter.New(id, roundTrip, cards)
			if err != nil {
				return err
			}
			if err := node.WriteJSON(out, first); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s, with digest %s. Each provider now runs 'airpact init join' on it.\n", out, digest(first))
			return nil
		},
	}
	cmd.Flags().StringVar(&name, "name", "pool", "the pool's name")
	cmd.Flags().StringVar(&out, "out", node.FirstCharterFile, "the file to write")
	cmd.Flags().DurationVar(&roundTrip, "round-trip", pool.DefaultRoundTrip, "the expected round trip between providers, which timeouts follow")
	return cmd
}

// digest lets people check that they hold the same charter.
func digest(c *charter.Charter) string {
	sum := sha256.Sum256(c.JSON())
	return fmt.Sprintf("%x", sum[:16])
}

func initJoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join FIRST_CHARTER [PRESENT_CHARTER]",
		Short: "Check a charter and give it to the provider's nodes",
		Long: `Check that the charter lists the provider as its card does, and give it to the
provider's nodes. A provider admitted to a live pool needs the two files that
'airpact charter export' writes.`,
		Args: cobra.RangeArgs(1, 2),
	}
	return memberCommand(cmd, func(m *pool.Member, paths []string) (err error) {
		var charters node.Charters
		charters.First, err = node.ReadCharter(paths[0])
		if err != nil {
			return err
		}
		charters.Present, err = node.ReadCharter(paths[len(paths)-1])
		if err != nil {
			return err
		}
		if charters.First.Version != 1 || charters.First.Pool != charters.Present.Pool {
			return errors.New("give the pool's first charter (version 1), and then its present one if that differs")
		}
		if len(paths) == 1 { // A founding charter may have been edited by hand.
			if err := new(charter.Charter).CheckNewKeys(charters.First); err != nil {
				return err
			}
		}
		if err := m.Join(charters); err != nil {
			return err
		}
		if err := m.WriteFile(); err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		fmt.Fprintf(out, "Charter digest: %s. Check that the other providers see the same.\nMove each node's folder to its machine, and there run:\n", digest(charters.Present))
		for _, n := range m.Nodes {
			fmt.Fprintf(out, "  airpact node --dir %s\n", m.NodeDir(n.Name))
		}
		return nil
	})
}

func initTestPoolCommand() *cobra.Command {
	var (
		flags      poolFlags
		totalNodes int
		providers  int
		nation     bool
	)
	cmd := &cobra.Command{
		Use:   "test-pool HOST...",
		Short: "Lay out a whole pool for a list of hosts, from one place",
		Long: `Lay out a whole pool for benchmarks and trials. Every provider's keys are made
here, so it is not for real rivals. Nodes go to the hosts in order and in equal
shares. Each line of output is a host and the folder of a node to run there.
Where a provider has three nodes or more, every provider's nth node is in zone-n.
DIR/pool.json tells clients and 'airpact bench' about the pool.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, hosts []string) error {
			options, err := flags.resolve()
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("providers") {
				if providers < 1 || providers > charter.MaxProviders {
					return fmt.Errorf("--providers must be from 1 to %d", charter.MaxProviders)
				}
				options.Regions = pool.Grid(providers)
			}
			if nation {
				options.Regions = nationRegions(providers)
			} else if totalNodes != 0 {
				return errors.New("only the nation's providers differ in size, so --total-nodes needs --nation")
			}
			if err := shareNodes(&options, totalNodes); err != nil {
				return err
			}
			options.Hosts = hosts
			p, err := pool.Create(options)
			if err != nil {
				return err
			}
			for _, n := range p.Nodes {
				host, _, _ := net.SplitHostPort(n.PeerAddr)
				fmt.Fprintln(cmd.OutOrStdout(), host, filepath.Join(options.Dir, n.Provider, n.Name))
			}
			return p.WriteFile()
		},
	}
	flags.register(cmd)
	cmd.Flags().IntVar(&providers, "providers", 0, "this many providers in a grid, in place of Larkmoor's five")
	cmd.Flags().BoolVar(&nation, "nation", false, "tile the country of 'airpact bench nation', with 15 providers or --providers")
	registerTotalNodes(cmd, &totalNodes)
	cmd.MarkFlagsMutuallyExclusive("providers", "regions")
	cmd.MarkFlagsMutuallyExclusive("nation", "regions")
	return cmd
}
