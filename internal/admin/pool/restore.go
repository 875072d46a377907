package pool

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/book"
)

// restoreBases is how often one node is sent a backup while it asks for a newer basis.
// A try that was cut short at another node has outdated the one that it bore.
const restoreBases = 3

// Restore fills the provider's book from a backup, and then makes the built-in credentials that the restore has retired.
// It needs only the provider's key, so after a failure it can be run again.
func (m *Member) Restore(ctx context.Context, backup io.ReaderAt) (*client.Restored, error) {
	c, err := m.Client()
	if err != nil {
		return nil, err
	}
	defer c.Close()
	done, err := m.sendBackup(ctx, c, backup)
	if err != nil {
		return nil, err
	}
	// The folder is locked only from here on, so that a second restore can overtake one that hangs.
	latest, unlock, err := ChangeMember(ctx, m.Dir, func() {})
	if err != nil {
		return nil, fmt.Errorf("the book is restored, but has no built-in credentials yet, so run the same command again: %w", err)
	}
	defer unlock()
	latest.CA = m.CA // The command may have been given another.
	*m = *latest
	for _, role := range done.Retired {
		if err := m.replaceRetired(ctx, c, role); err != nil {
			return nil, fmt.Errorf("the book is restored, but may have no %s credential yet, so run the same command again: %w", role, err)
		}
	}
	return done, nil
}

// replaceRetired makes a credential for a role that has none. A repeat makes only those that the book still lacks,
// so the token is saved before it is sent: otherwise a command that died in between would leave one that nobody has.
func (m *Member) replaceRetired(ctx context.Context, c *client.Client, role string) error {
	token, rotation, err := m.newRotation(role)
	if err == nil {
		err = m.saveCredential(role, token)
	}
	if err != nil {
		return err
	}
	// The restore has replaced every pass, and no credential has been able to read one since.
	if err := c.Rotate(ctx, rotation); err != nil && !errors.Is(err, client.ErrPassesPending) {
		return err
	}
	return m.updateNodeFiles(role, rotation.Hash)
}

// EmptyBackup returns a backup with no records, for a provider that has no other.
func (m *Member) EmptyBackup() (io.ReaderAt, error) {
	owner, err := m.BookOwner()
	if err != nil {
		return nil, err
	}
	var empty bytes.Buffer
	err = book.WriteEmptyBackup(&empty, owner)
	return bytes.NewReader(empty.Bytes()), err
}

// sendBackup sends a backup to each of the provider's nodes in turn, until one has restored it or refuses it.
func (m *Member) sendBackup(ctx context.Context, c *client.Client, backup io.ReaderAt) (done *client.Restored, err error) {
	hash := sha256.New()
	if _, err := io.Copy(hash, io.NewSectionReader(backup, 0, math.MaxInt64)); err != nil {
		return nil, fmt.Errorf("read the backup: %w", err)
	}
	pool, keys := m.provingKeys()
	cutShort := false
	for i := range m.Nodes {
		done, err = sendWithProof(ctx, c.At(i), backup, access.NewRestoreProof(pool, m.ID, hash.Sum(nil), time.Now(), keys...))
		if err == nil {
			return done, nil
		}
		status := client.StatusOf(err)
		cutShort = cutShort || errors.Is(err, client.ErrOutcomeUnknown) || status >= http.StatusInternalServerError && status != http.StatusServiceUnavailable
		if status != 0 && status != http.StatusTooEarly && status < http.StatusInternalServerError { // The next node would say the same.
			break
		}
	}
	if cutShort {
		err = fmt.Errorf("%w: the restore was cut short, and the book may serve nobody until it has been run again.\nOf the last try alone: %w", client.ErrOutcomeUnknown, err)
	}
	return nil, err
}

func sendWithProof(ctx context.Context, c *client.Client, backup io.ReaderAt, proof string) (done *client.Restored, err error) {
	for range restoreBases {
		done, err = c.Restore(ctx, io.NewSectionReader(backup, 0, math.MaxInt64), proof)
		if client.StatusOf(err) != http.StatusTooEarly {
			break
		}
	}
	return done, err
}
