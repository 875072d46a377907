package main

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"os"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/provider/book"
)

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a provider's book from its running nodes",
		Long: `Save every record of a provider's book, as of one moment. The file holds flight
details and is not encrypted. It replaces FILE only once it has been verified.`,
		Args: cobra.ExactArgs(1),
	}
	return memberCommand(cmd, func(m *pool.Member, paths []string) error {
		c, err := m.Client()
		if err != nil {
			return err
		}
		defer c.Close()
		var records int
		err = durable.Replace(paths[0], func(file *os.File) (err error) {
			if err = c.Backup(cmd.Context(), file); err == nil {
				records, err = verifyBackup(file)
			}
			return err
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Saved %d records of %s in %s.\n", records, m.ID, paths[0])
		return nil
	})
}

const retiredAdvice = "A restore retires the provider's credential in this folder if the backup has a later one.\n" +
	"Use a folder that has the later one, or run 'airpact rotate-credential', which needs only provider.key."

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Add a backup's records to a provider's book",
		Long: `Add, through the provider's running nodes, each record of a backup that its book
lacks. Records that the book has stay as they are. It is safe to run again.
The credentials that it adds are refused until 'airpact credentials confirm'.`,
		Args: cobra.ExactArgs(1),
	}
	return memberCommand(cmd, func(m *pool.Member, paths []string) error {
		c, err := m.Client()
		if err != nil {
			return err
		}
		defer c.Close()
		file, err := os.Open(paths[0])
		if err != nil {
			return err
		}
		defer file.Close()
		if _, err := verifyBackup(file); err != nil {
			return err
		}
		done, err := m.Restore(cmd.Context(), c, file)
		if client.StatusOf(err) == http.StatusUnauthorized {
			return fmt.Errorf("%w.\n%s", err, retiredAdvice)
		} else if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Added %d records; the book already had the other %d.\n", done.Added, done.Kept)
		if done.Expired > 0 {
			fmt.Fprintf(cmd.OutOrStdout(), "Left out %d closed flights that are older than the nodes' retention_days. To keep them, raise that and restore again.\n", done.Expired)
		}
		if ids, logins, err := unconfirmed(cmd.Context(), c); err != nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Restored credentials are refused until they are confirmed, and could not be listed: %v.\n", err)
			if client.StatusOf(err) == http.StatusUnauthorized {
				fmt.Fprintln(cmd.OutOrStdout(), retiredAdvice)
			}
		} else if len(ids) > 0 || logins.Unconfirmed {
			fmt.Fprintf(cmd.OutOrStdout(), "The backup cannot know what was revoked after it, so %s are refused for now.\n"+
				"Make those revocations and suspensions again, and then run, with your usual --dir:\n  airpact credentials confirm --provider %s --all\n", describeAccess(ids, logins), m.ID)
		}
		return nil
	})
}

func verifyBackup(file *os.File) (records int, err error) {
	_, records, err = book.VerifyBackup(io.NewSectionReader(file, 0, math.MaxInt64))
	return records, err
}
