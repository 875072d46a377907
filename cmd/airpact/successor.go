package main

// This file holds the commands with which a minority go on, after the other providers have gone for good.

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/admin/successor"
)

func successorCommand() *cobra.Command {
	cmd := parentCommand("successor", "Go on after a majority of providers have gone for good", successorExportCommand(), successorFoundCommand())
	cmd.Long = `Go on after a majority of providers have gone for good. Each survivor stops its
nodes, brings their folders into its provider's folder, and runs 'export'. It
sends the result to the others, and runs 'found' on theirs.`
	return cmd
}

func sayLeftOut(out io.Writer, reasons []error) {
	for _, why := range reasons {
		fmt.Fprintf(out, "Not used, so whatever it alone held is lost: %s\n", plain(why.Error()))
	}
}

func successorExportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "export", Short: "Verify this provider's copies of the index, and export the longest with new keys", Args: cobra.NoArgs}
	lost := cmd.Flags().StringArray("lost", nil, "a `NODE` whose folder is gone for good, with whatever it alone held")
	return memberCommand(cmd, func(m *pool.Member, _ []string) error {
		taken, leftOut, err := successor.Export(m, *lost...)
		if err != nil {
			return err
		}
		p := printer{out: cmd.OutOrStdout()}
		sayLeftOut(p.out, leftOut)
		p.auditReport(taken)
		p.sayf("Send %s to the other survivors. It holds nothing private.", filepath.Join(m.Dir, successor.ExportDir))
		return nil
	})
}

func successorFoundCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "found [EXPORT...]", Short: "Show the successor that this provider's export and the others' make, or found it"}
	confirmed := cmd.Flags().String("confirm", "", "found the successor, if it has this `DIGEST`; that cannot be undone")
	// This lets a sole survivor go on. It is off because the others could run the old pool, and clear the same sky. See journal/two-notices.md.
	alone := cmd.Flags().Bool("alone", false, "vouch that the providers that are left out will never run the old pool again")
	return memberCommand(cmd, func(m *pool.Member, exports []string) error {
		plan, err := successor.Draw(m, exports)
		if err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		describeSuccessor(out, plan)
		if *confirmed == "" {
			fmt.Fprintf(out, "Nothing has changed. Once every survivor has seen this digest, run this again with --confirm %s\n", plan.Digest)
			return nil
		} else if *confirmed != plan.Digest {
			return fmt.Errorf("these exports give the digest %s, so nothing has changed: every survivor must use the same ones", plan.Digest)
		}
		if plan.Unguarded && !*alone {
			return errors.New("nothing has changed, since one provider cannot stop the old pool: find a second survivor, or give --alone")
		}
		if err := plan.Found(); err != nil {
			return err
		}
		fmt.Fprintf(out, "The old keys in %s are destroyed. Destroy every other copy of them, put each node's folder back, and start it.\n", m.Dir)
		return nil
	})
}

func describeSuccessor(out io.Writer, plan *successor.Plan) {
	var stay, gone []string
	for _, p := range plan.Old.Providers {
		if plan.New.Provider(p.ID) != nil {
			stay = append(stay, p.ID)
		} else {
			gone = append(gone, p.ID)
		}
	}
	sayLeftOut(out, plan.LeftOut)
	fmt.Fprintf(out, `The successor is of %s. It starts from %s, with %d reservations,
at entry %d. A majority signed its state at entry %d.

`, strings.Join(stay, ", "), plan.From, plan.Reservations, plan.Last, plan.Cosigned)
	if len(gone) == 0 {
		return
	}
	fmt.Fprintf(out, `Missing: whatever %s cleared without the survivors, from about %s.
Their drones may be flying those plans. Their reservations that are here go on blocking.
Any %d of them that return could still run the old pool, and clear the same sky.
`, strings.Join(gone, ", "), utc(plan.PoolTime), plan.Old.Majority())
	switch {
	case plan.Unguarded:
		fmt.Fprint(out, "One provider's word cannot stop their nodes, so you must add --alone.\nDo that only once their administrators have destroyed their keys, or can never start them.\n\n")
	case len(stay) > 1:
		fmt.Fprint(out, "Their nodes stop only once they reach the successor's, at the present addresses.\nIf they have removed you and go on, the successor stops instead.\n\n")
	}
}
