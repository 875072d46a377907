package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/bucket"
	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/provider/shipping"
)

func backupKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "backup-key FILE",
		Short: "Make the key that reads shipped backups",
		Long: `Write a new private key to FILE, as age-keygen does, and print its public key. List that under
backup.recipients in each node.json. Keep FILE away from the nodes: without it no shipped backup can be read.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			if _, err := os.Lstat(paths[0]); err == nil {
				return fmt.Errorf("%s exists already, and may be the only key to your backups", paths[0])
			}
			key, err := age.GenerateHybridIdentity()
			if err != nil {
				return err
			}
			if err := durable.WriteFile(paths[0], fmt.Appendf(nil, "# public key: %s\n%s\n", key.Recipient(), key)); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), key.Recipient())
			return nil
		},
	}
}

func fetchBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fetch-backup FILE",
		Short: "Make a backup of what a provider's nodes have shipped",
		Long: `Check and decrypt what the nodes have shipped to a store, and save the latest moment as a backup for
'airpact restore'. It needs no running node, and changes nothing in the store. FILE is not encrypted,
and may be a pipe, or - for standard output. The temporary folder needs room for a copy of the book.
For S3, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to a credential that may list and read.`,
		Example: "  airpact fetch-backup --dir corvid --store https://s3.example.com/backups --key backup.key book.backup",
		Args:    cobra.ExactArgs(1),
	}
	from := storeFlags(cmd)
	requireFlags(cmd, "store", "key")
	return unlockedMemberCommand(cmd, func(m *pool.Member, paths []string) error {
		fetched, err := from.fetch(cmd.Context(), m)
		if err != nil {
			return err
		}
		defer fetched.Close()
		streamed, err := writeTo(paths[0], cmd.OutOrStdout(), fetched.Save)
		if err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		if streamed {
			out = cmd.ErrOrStderr()
		}
		fmt.Fprintf(out, "Saved the book of %s in %s, as %s shipped it.\n", m.ID, paths[0], fetched.Node())
		describeReach(out, fetched.Reach())
		return nil
	})
}

// shipped is what the flags say of a store.
type shipped struct {
	address    bucket.Address
	request    shipping.Request
	keyFile    string
	acceptLoss bool
}

func storeFlags(cmd *cobra.Command) *shipped {
	s := &shipped{request: shipping.Request{Flawed: func(flaw error) { fmt.Fprintf(cmd.ErrOrStderr(), "Cannot use %v.\n", flaw) }}}
	cmd.Flags().StringVar(&s.address.Store, "store", "", "the store, as in node.json: a folder's absolute path, or https://HOST/BUCKET/PREFIX")
	cmd.Flags().StringVar(&s.address.Region, "region", "", "the bucket's region; by default the server is asked")
	cmd.Flags().StringVar(&s.request.Book, "book", "", "which book to fetch, if the store has several")
	cmd.Flags().StringVar(&s.keyFile, "key", "", "the file from 'airpact backup-key'")
	// This saves what is left of a damaged store. It is off because the later records are then lost. Set it if the object cannot be found: journal/shipped-backups.md.
	cmd.Flags().BoolVar(&s.acceptLoss, "accept-loss", false, "take a backup that ends early, because an object is missing or damaged")
	return s
}

func (s *shipped) fetch(ctx context.Context, m *pool.Member) (*shipping.Fetched, error) {
	store, err := m.Store(s.address)
	if err != nil {
		return nil, err
	}
	if s.request.Keys, err = readBackupKeys(s.keyFile); err != nil {
		return nil, err
	}
	fetched, err := store.Fetch(ctx, s.request)
	if err != nil || !fetched.EndsEarly || s.acceptLoss {
		return fetched, err
	}
	fetched.Close()
	return nil, fmt.Errorf("the store has objects up to %s, but those that can be used reach only to %s. Try again, or put back the objects above. "+
		"To do without them, give --accept-loss", fetched.Latest.Format(reachLayout), fetched.Reach().Format(reachLayout))
}

func readBackupKeys(path string) ([]age.Identity, error) {
	if path == "" {
		return nil, errors.New("name the private key's file with --key")
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	keys, err := age.ParseIdentities(file)
	if err != nil {
		return nil, fmt.Errorf("%s holds no private key: %w", path, err)
	}
	return keys, nil
}
