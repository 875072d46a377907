package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rules/charter"
)

func charterCommand() *cobra.Command {
	cmd := parentCommand("charter", "Show and change the charter of a live pool",
		charterShowCommand(), charterProposeCommand(), charterSignCommand(), charterApplyCommand(), charterExportCommand(),
		rotateKeyCommand(), addNodeCommand(), moveNodeCommand(), retireNodeCommand(), relayCommand(), foundBookCommand())
	cmd.Long = `Show and change the charter of a live pool. Each command acts for the provider
whose folder --dir names; a local pool has one for each, such as .airpact/skyledger.

A majority amends the charter: one provider proposes, a majority sign the file,
and any provider applies it. A provider changes its own keys and nodes alone.`
	return cmd
}

// memberCommand completes a command that acts for the provider whose folder --dir names. One runs at a time.
func memberCommand(cmd *cobra.Command, run func(m *pool.Member, args []string) error) *cobra.Command {
	return onMember(cmd, run, func(dir string) (*pool.Member, func(), error) {
		return pool.ChangeMember(cmd.Context(), dir, func() {
			fmt.Fprintf(cmd.ErrOrStderr(), "Waiting for another command that is changing %s.\n", dir)
		})
	})
}

// unlockedMemberCommand is memberCommand for a command that changes no key or node, and so runs beside others.
func unlockedMemberCommand(cmd *cobra.Command, run func(m *pool.Member, args []string) error) *cobra.Command {
	return onMember(cmd, run, func(dir string) (*pool.Member, func(), error) {
		m, err := pool.OpenMember(dir)
		return m, func() {}, err
	})
}

func onMember(cmd *cobra.Command, run func(*pool.Member, []string) error, open func(dir string) (_ *pool.Member, done func(), _ error)) *cobra.Command {
	var dir, caFile string
	cmd.Flags().StringVar(&dir, "dir", os.Getenv("AIRPACT_DIR"), "the provider's folder ($AIRPACT_DIR)")
	if dir == "" {
		requireFlags(cmd, "dir")
	}
	caFlag(cmd, &caFile)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		m, done, err := open(dir)
		if err != nil {
			return err
		}
		defer done()
		if err := trust(&m.PoolProvider, caFile); err != nil {
			return err
		}
		return run(m, args)
	}
	return cmd
}

func charterShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show [AMENDMENT]", Short: "Show the charter, or what an amendment would change", Args: cobra.MaximumNArgs(1)}
	asJSON := cmd.Flags().Bool("json", false, "print the whole charter, or the one proposed, as JSON")
	return unlockedMemberCommand(cmd, func(m *pool.Member, paths []string) error {
		present, err := m.Charter(cmd.Context())
		if err != nil {
			return err
		}
		shown, a := present, (*charter.Amendment)(nil)
		if len(paths) > 0 {
			a, err = readAmendment(paths[0], present)
			if err != nil {
				return err
			}
			shown = a.Charter
		}
		switch {
		case *asJSON:
			encoder := json.NewEncoder(cmd.OutOrStdout())
			encoder.SetIndent("", "  ")
			return encoder.Encode(shown)
		case a != nil:
			return printAmendment(cmd.Context(), cmd.OutOrStdout(), m, present, a)
		}
		return printCharter(cmd.OutOrStdout(), present)
	})
}

func printCharter(out io.Writer, c *charter.Charter) error {
	fmt.Fprintf(out, "Pool %q, charter version %d, digest %s\nExpected round trip %v. An amendment needs %d of %d signatures.\n\n",
		c.Pool, c.Version, digest(c), c.RoundTrip(), c.Majority(), len(c.Providers))
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROVIDER\tNAME\tPOLYGONS\tMAX PRIORITY\tKM²·H\tSTORED MiB\tHAZARDS\tWRITES/S\tNODES")
	for _, p := range c.Providers {
		var names []string
		for _, n := range p.Nodes {
			if n.Leaving {
				n.Name += "(leaving)"
			}
			names = append(names, n.Name)
		}
		q := c.QuotasOf(&p)
		fmt.Fprintf(table, "%s\t%q\t%d\t%d\t%d\t%d\t%d\t%d\t%s\n",
			p.ID, p.Name, len(p.Polygons()), p.MaxPriority, q.HeldKm2Hours, q.StoredMiB, q.Hazards, q.WritesPerSecond, strings.Join(names, " "))
	}
	if c.GuardsAgainstRivals() {
		fmt.Fprintf(table, "\nNo terms refuse priority %d or above.\n\n", c.Emergency())
		fmt.Fprintln(table, "PROVIDER\tPADS\tOUTRANKING KM²\tOUTRANKING MINUTES\tOUTRANKED FLIGHTS")
		for _, p := range c.Providers {
			q := c.RivalQuotasOf(&p)
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\n", p.ID, q.Pads, q.OutrankingKm2, q.OutrankingMinutes, q.OutrankedFlights)
		}
	}
	for _, a := range c.Authorities {
		fmt.Fprintf(table, "\nAuthority %s (%q) publishes through %s.\n", a.ID, a.Name, a.Provider)
	}
	return table.Flush()
}

// readAmendment reads what is proposed for the charter present.
func readAmendment(path string, present *charter.Charter) (*charter.Amendment, error) {
	var a charter.Amendment
	if err := node.ReadJSON(path, &a); err != nil {
		return nil, err
	}
	if a.Charter == nil {
		return nil, fmt.Errorf("%s is not an amendment: make one with 'airpact charter propose'", path)
	}
	if err := cmp.Or(present.CheckNewKeys(a.Charter), a.Charter.Validate(), a.Charter.InForce().Check()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &a, nil
}

// checkFollows refuses an amendment that could not be the next one of present.
func checkFollows(present *charter.Charter, a *charter.Amendment) error {
	switch {
	case a.Charter.Pool != present.Pool:
		return fmt.Errorf("the amendment is for pool %q, and this is %q", a.Charter.Pool, present.Pool)
	case a.Charter.Amendments != present.Amendments+1:
		return charter.ErrApplied
	}
	return present.CheckGate(a)
}

// printAmendment is given no member if the pool cannot be reached.
func printAmendment(ctx context.Context, out io.Writer, m *pool.Member, present *charter.Charter, a *charter.Amendment) error {
	if err := checkFollows(present, a); err != nil {
		return err
	}
	for _, line := range pool.Changes(present, a.Charter) {
		fmt.Fprintln(out, plain(line))
	}
	printDroppedPads(ctx, out, m, present, a.Charter)
	if present.IsGate(a) {
		fmt.Fprintf(out, "This is the gate to pool version %d. Nodes that cannot run it will stop, and there is no way back.\n", a.Charter.InForce())
	}
	signers := present.Signers(a)
	fmt.Fprintf(out, "It has %d of the %d signatures that it needs: %v\n", len(signers), present.Needs(a), signers)
	return nil
}

func charterSignCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "sign AMENDMENT", Short: "Add this provider's signature to an amendment's file", Args: cobra.ExactArgs(1)}
	against := cmd.Flags().String("against", "", "a file with the charter in force, to sign on a machine that cannot reach the pool")
	return memberCommand(cmd, func(m *pool.Member, paths []string) error {
		var present *charter.Charter
		var err error
		if *against != "" {
			present, err = node.ReadCharter(*against)
		} else {
			present, err = m.Charter(cmd.Context())
		}
		if err != nil {
			return err
		}
		a, err := readAmendment(paths[0], present)
		if err != nil {
			return err
		}
		if *against == "" && present.IsGate(a) {
			if err := cmp.Or(checkFollows(present, a), m.MaySignGate(cmd.Context(), a)); err != nil {
				return err
			}
		}
		key, err := m.Key(present)
		if err != nil {
			return err
		}
		a.Sign(m.ID, key)
		online := m
		if *against != "" {
			online = nil
		}
		if err := printAmendment(cmd.Context(), cmd.OutOrStdout(), online, present, a); err != nil {
			return err
		}
		return node.WriteJSON(paths[0], a)
	})
}

func charterApplyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply AMENDMENT...",
		Short: "Apply an amendment, from one file or from copies signed apart",
		Args:  cobra.MinimumNArgs(1),
	}
	forfeit := cmd.Flags().Bool("forfeit", false, "remove providers even if no later answer can then be certified")
	return memberCommand(cmd, func(m *pool.Member, paths []string) error {
		present, err := m.Charter(cmd.Context())
		if err != nil {
			return err
		}
		merged := &charter.Amendment{Signatures: map[string][]byte{}}
		for _, path := range paths {
			a, err := readAmendment(path, present)
			if err != nil {
				return err
			}
			if merged.Charter != nil && (!bytes.Equal(merged.Charter.JSON(), a.Charter.JSON()) || merged.Remembers != a.Remembers) {
				return fmt.Errorf("%s and %s are different amendments", paths[0], path)
			}
			merged.Charter, merged.Remembers = a.Charter, a.Remembers
			for _, signer := range present.Signers(a) {
				merged.Signatures[signer] = a.Signatures[signer]
			}
		}
		if present.IsGate(merged) {
			if err := m.MayApplyGate(cmd.Context(), present, merged); err != nil {
				return err
			}
		}
		if checkFollows(present, merged) == nil { // A pad may be newer than the signatures.
			printDroppedPads(cmd.Context(), cmd.OutOrStdout(), m, present, merged.Charter)
		}
		var next *charter.Charter
		if slices.ContainsFunc(present.Providers, func(p charter.Provider) bool { return merged.Charter.Provider(p.ID) == nil }) {
			next, err = m.Remove(cmd.Context(), merged, *forfeit)
		} else {
			next, err = m.Amend(cmd.Context(), merged)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "The amendment is in force, in charter version %d.\n", next.Version)
		sayIfUncertified(cmd, m)
		return nil
	})
}

// sayIfUncertified gives the tier of a change that has just been made, if that is the weaker.
func sayIfUncertified(cmd *cobra.Command, m *pool.Member) {
	if m.RunsOnMajority(cmd.Context()) {
		fmt.Fprintln(cmd.OutOrStdout(), "Only a bare majority holds this change, so a fork could undo it. Check 'airpact charter show' once the pool certifies again.")
	}
}

func charterExportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "export FOLDER", Short: "Write the two charter files that an admitted provider needs to join", Args: cobra.ExactArgs(1)}
	return unlockedMemberCommand(cmd, func(m *pool.Member, args []string) error {
		charters, err := m.Charters(cmd.Context())
		if err != nil {
			return err
		}
		if err := durable.MkdirAll(args[0], 0o755); err != nil {
			return err
		}
		first, present := filepath.Join(args[0], node.FirstCharterFile), filepath.Join(args[0], node.CharterFile)
		if err := errors.Join(node.WriteJSON(first, charters.First), node.WriteJSON(present, charters.Present)); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Charter digest: %s. The admitted provider runs:\n  airpact init join --dir ITS_FOLDER %s %s\n",
			digest(charters.Present), first, present)
		return nil
	})
}

func rotateKeyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rotate-key [NODE]", Short: "Replace this provider's key, or one of its nodes'", Args: cobra.MaximumNArgs(1)}
	return memberCommand(cmd, func(m *pool.Member, names []string) error {
		if len(names) == 0 {
			if err := m.RotateKey(cmd.Context()); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s has a new key. Sign again any amendment that is not yet applied.\n", m.ID)
			sayIfUncertified(cmd, m)
			return nil
		}
		if err := m.RotateNodeKey(cmd.Context(), names[0]); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s has a new key. If it runs from another folder, move %s and %s there from %s.\n",
			names[0], node.KeyFile+node.NextSuffix, node.CharterFile, m.NodeDir(names[0]))
		sayIfUncertified(cmd, m)
		return nil
	})
}

func addNodeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "add-node NAME=HOST:PORT[@ZONE]", Short: "Add a node of this provider; its API takes PORT and its peers PORT+1", Args: cobra.ExactArgs(1)}
	var where placeFlags
	where.register(cmd)
	return memberCommand(cmd, func(m *pool.Member, args []string) error {
		place, err := where.parse(args[0])
		if err != nil {
			return err
		}
		if err := m.EnrolNode(cmd.Context(), place); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Move the node's folder to its machine, and there run:\n  airpact node --dir %s\n", m.NodeDir(place.Name))
		return nil
	})
}

func retireNodeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "retire-node NAME", Short: "Take one of this provider's nodes out of the pool", Args: cobra.ExactArgs(1)}
	return memberCommand(cmd, func(m *pool.Member, names []string) error {
		if err := m.RetireNode(cmd.Context(), names[0]); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s is retired. Once 'airpact status' shows another of your nodes in the seat, stop it.\n"+
			"Then destroy its folder, which holds this provider's secrets.\n", names[0])
		return nil
	})
}

func foundBookCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "found-book",
		Short: "Start an empty book, after every copy of this provider's was lost",
		Long: `Start an empty book, after every copy of this provider's was lost. Nodes with
empty data folders never do so by themselves. Start all of the provider's nodes
first. The command refuses while any of them holds a copy of the old book.
The new book serves nobody until 'airpact restore' has opened it.`,
		Args: cobra.NoArgs,
	}
	return memberCommand(cmd, func(m *pool.Member, _ []string) error {
		if err := m.FoundBook(cmd.Context()); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s has a new, empty book, which serves nobody yet.\nNow run 'airpact restore' with its latest backup, or with --no-backup if it has none.\n", m.ID)
		return nil
	})
}
