package main

// This file holds the commands that give nodes new addresses, also after the loss of a whole site.

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rules/charter"
)

func moveNodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move-node NAME=HOST:PORT[@ZONE]...",
		Short: "Give some of this provider's nodes new addresses",
		Long: `Give some of this provider's nodes new addresses, in the charter and in their
folders here. If none of its nodes runs, get 'airpact charter show --json' from
any rival, and name that file with --against.`,
		Args: cobra.MinimumNArgs(1),
	}
	var where placeFlags
	where.register(cmd)
	against := cmd.Flags().String("against", "", "a file with the charter in force; the change is then written for a rival to relay")
	out := cmd.Flags().String("out", "move.json", "with --against, the file to write")
	return memberCommand(cmd, func(m *pool.Member, args []string) (err error) {
		places, err := where.parseAll(args)
		if err != nil {
			return err
		}
		if *against == "" {
			err = m.MoveNodes(cmd.Context(), places)
		} else {
			err = signMove(cmd, m, places, *against, *out)
		}
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Stop each node that has moved, and take its folder to the new machine. Copy the files of %s into it, and start it.\n"+
				"Use the copy of its folder in %s only if its own is lost, since that may have older settings.\n", m.NodeDir("NAME")+pool.MoveSuffix, m.Dir)
		}
		return err
	})
}

func signMove(cmd *cobra.Command, m *pool.Member, places []pool.Place, against, out string) error {
	present, err := node.ReadCharter(against)
	if err != nil {
		return err
	}
	if err := m.SignMove(present, places, out); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Signed against digest %s. Once a second rival confirms that, have any rival run:\n  airpact charter relay --dir ITS_FOLDER %s\n",
		digest(present), out)
	return nil
}

func relayCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "relay FILE", Short: "Hand the pool a rival's signed move of its own nodes", Args: cobra.ExactArgs(1)}
	return unlockedMemberCommand(cmd, func(m *pool.Member, paths []string) error {
		var u charter.Update
		if err := node.ReadJSON(paths[0], &u); err != nil {
			return err
		}
		next, err := m.Relay(cmd.Context(), &u)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "The change is in force, in charter version %d.\n", next.Version)
		}
		return err
	})
}
