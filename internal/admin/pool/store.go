package pool

import (
	"path/filepath"

	"github.com/airpact/airpact/internal/base/bucket"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/provider/shipping"
)

// BookOwner is what the provider's backups call its book.
func (m *Member) BookOwner() (string, error) {
	first, err := node.ReadCharter(filepath.Join(m.Dir, node.FirstCharterFile))
	if err != nil {
		return "", err
	}
	return backup.Owner(first.Pool, m.ID), nil
}

// Store returns the provider's part of a store to which its nodes ship backups.
func (m *Member) Store(address bucket.Address) (*shipping.Store, error) {
	first, err := node.ReadCharter(filepath.Join(m.Dir, node.FirstCharterFile))
	if err != nil {
		return nil, err
	}
	b, err := bucket.Open(address)
	if err != nil {
		return nil, err
	}
	return shipping.NewStore(b, first.Pool, m.ID, m.Secret), nil
}
