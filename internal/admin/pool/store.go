package pool

import (
	"errors"
	"os"
	"path/filepath"

	"filippo.io/age"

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

// TrialStore is a folder in a local pool's, for all its providers' backups. Its key is never saved.
type TrialStore struct {
	Address bucket.Address
	Key     *age.HybridIdentity
}

// NewTrialStore makes that folder.
func (p *Pool) NewTrialStore() (*TrialStore, error) {
	dir, err := filepath.Abs(filepath.Join(p.Dir, "shipped"))
	if err != nil {
		return nil, err
	}
	key, err := age.GenerateHybridIdentity()
	return &TrialStore{bucket.Address{Store: dir}, key}, errors.Join(err, os.MkdirAll(dir, 0o700))
}

// ReceiveFrom has a node ship to the store once it starts. s may be nil.
func (s *TrialStore) ReceiveFrom(n *Node) error {
	config, err := node.ReadConfig(n.Dir)
	if s == nil || err != nil {
		return err
	}
	config.Backup = &shipping.Settings{Address: s.Address, Recipients: []string{s.Key.Recipient().String()}}
	return config.Write(n.Dir)
}
