package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/admin/drill"
	"github.com/airpact/airpact/internal/admin/pool"
)

const reachLayout = "2006-01-02T15:04:05.000Z"

func verifyBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify-backup {FILE | --store STORE --key KEY}",
		Short: "Prove a backup, and show what it holds",
		Long: `Read all of a backup, check that it is whole and fits this provider, and count what it holds.
It needs no running node, and changes nothing. FILE may be a pipe, or - for standard input.
With --store it proves the latest that the nodes have shipped, as 'airpact fetch-backup' would fetch it.`,
		Example: "  airpact verify-backup --dir corvid --store https://s3.example.com/backups --key backup.key",
		Args:    cobra.MaximumNArgs(1),
	}
	from := storeFlags(cmd)
	return unlockedMemberCommand(cmd, func(m *pool.Member, paths []string) error {
		file := io.NopCloser(cmd.InOrStdin())
		switch {
		case (from.address.Store != "") == (len(paths) > 0):
			return errors.New("name the backup, or else give --store")
		case len(paths) == 0:
			fetched, err := from.fetch(cmd.Context(), m)
			if err != nil {
				return err
			}
			defer fetched.Close()
			saved, saving := io.Pipe()
			go func() { _ = saving.CloseWithError(fetched.Save(saving)) }() // It never fails.
			file = saved
		case paths[0] != "-":
			opened, err := os.Open(paths[0])
			if err != nil {
				return err
			}
			file = opened
		}
		defer file.Close()
		owner, err := m.BookOwner()
		if err != nil {
			return err
		}
		contents, err := drill.Prove(file, owner, m.Secret)
		if err != nil {
			return err
		}
		describeBackup(cmd.OutOrStdout(), owner, contents)
		return nil
	})
}

func describeBackup(out io.Writer, owner string, c *drill.Contents) {
	fmt.Fprintf(out, "The backup is whole, and fits %s. It has %d records in %.1f MB.\n", owner, c.Records, float64(c.SizeBytes)/1e6)
	describeReach(out, c.Reach())
	open, unnamed := c.Open()
	line := func(count int, what string) { fmt.Fprintf(out, "%10d  %s\n", count, what) }
	line(open, "open flights")
	if unnamed > 0 {
		line(unnamed, "of those with no id or details")
	}
	line(c.Closed, "closed flights")
	if c.Unreadable > 0 {
		line(c.Unreadable, "of those with a plan that cannot be read")
	}
	line(c.Raws(), "restrictions and raw reservations")
	line(c.Credentials, "credentials")
	line(c.Operators, "operators with settings")
	line(c.Subscriptions, "subscriptions")
	line(c.Webhooks, "webhooks")
}

// describeReach says nothing for a backup that does not know.
func describeReach(out io.Writer, reach time.Time) {
	if !reach.IsZero() {
		fmt.Fprintf(out, "The backup has all that was acknowledged before %s, which is %v ago.\n", reach.UTC().Format(reachLayout), time.Since(reach).Round(time.Second))
	}
}
