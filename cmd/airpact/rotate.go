package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/admin/pool"
)

func rotateCredentialCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rotate-credential [provider|operator|emergency]...",
		Short: "Replace the provider's own credential at every node",
		Long: `Replace the provider's own credential, or the built-in ones named, at every node:
also at one that is down now, or is started later from an old copy of its folder.
The new one is saved in provider.json and pool.json. This needs provider.key and
no credential, so it also replaces one that was lost. It is safe to run again.`,
		ValidArgs: []string{"provider", "operator", "emergency"},
		Args:      cobra.OnlyValidArgs,
	}
	return memberCommand(cmd, func(m *pool.Member, roles []string) error {
		if len(roles) == 0 {
			roles = []string{"provider"}
		}
		for _, role := range roles {
			if err := m.RotateCredential(cmd.Context(), role); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The old %s credential of %s no longer works. The new one is in %s.\n", role, m.ID, m.Dir)
		}
		return nil
	})
}
