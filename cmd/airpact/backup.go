package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/admin/successor"
	"github.com/airpact/airpact/internal/base/durable"
	backups "github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/provider/book"
)

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a provider's book",
		Long: `Save every record of a provider's book, as of one moment. The backup holds flight
details and is not encrypted. It replaces FILE only once it has been verified.
FILE may be a pipe, or - for standard output. What went there is whole only if the command succeeds.`,
		Example: "  airpact backup --dir corvid - | age -r RECIPIENT > book.backup.age",
		Args:    cobra.ExactArgs(1),
	}
	stopped := cmd.Flags().Bool("stopped", false, "read the book from the folders of the provider's nodes, which must all have stopped")
	acceptLoss := cmd.Flags().Bool("accept-loss", false, "with no pool, go on without some nodes, although they may hold the last clearances and writes")
	return unlockedMemberCommand(cmd, func(m *pool.Member, paths []string) error {
		save := func(w io.Writer) error { return m.Backup(cmd.Context(), *acceptLoss, w) }
		if successor.HasLeft(m) {
			fmt.Fprintln(cmd.ErrOrStderr(), "The pool has been left for a successor, so the book is read from the stopped nodes' folders.")
			*stopped = true
		}
		if *stopped {
			save = func(w io.Writer) error { return successor.SaveBook(m, *acceptLoss, w) }
		}
		var records int
		streamed, err := writeTo(paths[0], cmd.OutOrStdout(), func(w io.Writer) (err error) {
			records, err = copyVerified(w, save)
			return err
		})
		if err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		if streamed { // The stream may be standard output under another name.
			out = cmd.ErrOrStderr()
		}
		fmt.Fprintf(out, "Saved %d records of %s in %s.\n", records, m.ID, paths[0])
		return nil
	})
}

// writeTo has fill write into a pipe or a device. It replaces a file only once fill has succeeded.
func writeTo(path string, stdout io.Writer, fill func(io.Writer) error) (streamed bool, err error) {
	if path == "-" {
		return true, fill(stdout)
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		stream, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return true, err
		}
		return true, errors.Join(fill(stream), stream.Close())
	}
	if target, err := filepath.EvalSymlinks(path); err == nil { // A link must not be replaced either.
		path = target
	}
	return false, durable.Replace(path, func(file *os.File) error { return fill(file) })
}

// copyVerified has save write a backup to w, and verifies it on the way.
func copyVerified(w io.Writer, save func(io.Writer) error) (records int, err error) {
	arrived, sent := io.Pipe()
	fetched := make(chan error, 1)
	go func() {
		err := save(io.MultiWriter(w, sent))
		_ = sent.CloseWithError(err) // It never fails.
		fetched <- err
	}()
	_, records, err = book.VerifyBackup(arrived)
	_ = arrived.CloseWithError(err) // It never fails.
	if failure := <-fetched; failure != nil {
		return 0, failure
	}
	return records, err
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore {FILE | --no-backup}",
		Short: "Fill a provider's new book from a backup, and open it",
		Long: `Fill the book that 'airpact charter found-book' has started, and open it. It needs provider.key.
It replaces the built-in credentials, and every live flight's pass and end secret. The backup's
credentials are refused until 'airpact credentials confirm'. It is safe to run again, and
refuses a book that is in use. FILE may be a pipe, or - for standard input, which is read into memory.`,
		Args: cobra.MaximumNArgs(1),
	}
	none := cmd.Flags().Bool("no-backup", false, "open the book empty, since there is no backup")
	return unlockedMemberCommand(cmd, func(m *pool.Member, paths []string) (err error) {
		var backup io.ReaderAt
		switch {
		case *none == (len(paths) > 0):
			return errors.New("name the backup, or else give --no-backup")
		case *none:
			backup, err = m.EmptyBackup()
		default:
			backup, err = openBackup(paths[0], cmd.InOrStdin())
		}
		if err != nil {
			return err
		}
		if file, isFile := backup.(io.Closer); isFile {
			defer file.Close()
		}
		survey := backups.NewSurvey()
		if _, err := book.ReadBackup(io.NewSectionReader(backup, 0, math.MaxInt64), survey.Read); err != nil {
			return err
		}
		done, err := m.Restore(cmd.Context(), backup)
		if err != nil {
			return err
		}
		describeRestore(cmd.OutOrStdout(), m, done)
		describeReach(cmd.OutOrStdout(), survey.Reach())
		return adviseAfterRestore(cmd.Context(), cmd.OutOrStdout(), m)
	})
}

// openBackup returns a backup that can be sent to one node after another. One from a pipe may have been decrypted, so it is kept off the disk.
func openBackup(path string, stream io.Reader) (io.ReaderAt, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file, nil
		}
		defer file.Close()
		stream = file
	}
	whole, err := io.ReadAll(stream)
	return bytes.NewReader(whole), err
}

func describeRestore(out io.Writer, m *pool.Member, done *client.Restored) {
	if done.Repeated {
		fmt.Fprintln(out, "This backup has filled the book already, so nothing was restored again.")
	} else {
		fmt.Fprintf(out, "The book is open. Of the backup's %d records, it took %d, and has no use for the other %d.\n", done.Added+done.LeftOut, done.Added, done.LeftOut)
		fmt.Fprintln(out, "Every live flight has a new pass and end secret, which its operator gets by reading it.")
	}
	if done.Expired > 0 {
		fmt.Fprintf(out, "Left out %d closed flights that are older than the nodes' retention_days.\n", done.Expired)
	}
	if len(done.Changed) > 0 {
		fmt.Fprintf(out, "Kept the changes that were made to these operators while the book waited; check that they were yours: %s.\n", strings.Join(done.Changed, ", "))
	}
	if len(done.Retired) > 0 {
		fmt.Fprintf(out, "These built-in credentials are new, and are in %s: %s.\n", m.Dir, strings.Join(done.Retired, ", "))
	}
}

func adviseAfterRestore(ctx context.Context, out io.Writer, m *pool.Member) error {
	c, err := m.Client()
	if err != nil {
		return err
	}
	defer c.Close()
	adviseOfGroundStops(ctx, out, c)
	if ids, logins, err := unconfirmed(ctx, c); err != nil {
		fmt.Fprintf(out, "Restored credentials are refused until they are confirmed, and could not be listed: %v.\n", err)
	} else if len(ids) > 0 || logins.Unconfirmed {
		fmt.Fprintf(out, "The backup cannot know what was revoked after it, so %s are refused for now.\n"+
			"Make those revocations and suspensions again, and then run, with your usual --dir:\n  airpact credentials confirm --provider %s --all\n", describeAccess(ids, logins), m.ID)
	}
	return nil
}

// adviseOfGroundStops comes while no operator has a credential that works, and so before any take-off.
func adviseOfGroundStops(ctx context.Context, out io.Writer, c *client.Client) {
	standing := "could not be listed"
	if list, err := c.GroundStops(ctx); err == nil {
		var ids []string
		for _, stop := range list.GroundStops {
			ids = append(ids, stop.ID)
		}
		standing = "are: " + cmp.Or(strings.Join(ids, ", "), "none")
	}
	fmt.Fprintf(out, "A ground stop that was made or changed after the backup is lost, so put it again before you let operators in. Those in force %s.\n", standing)
}
