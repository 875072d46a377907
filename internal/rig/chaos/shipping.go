package chaos

// This file has every node ship its book through all of a run's faults. The provider that loses its book at the end is restored from that too.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"filippo.io/age"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/bucket"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/provider/shipping"
)

// store is one folder for all providers' backups.
type store struct {
	address bucket.Address
	key     *age.HybridIdentity
}

func newStore(dir string) (*store, error) {
	key, err := age.GenerateHybridIdentity()
	return &store{bucket.Address{Store: dir}, key}, errors.Join(err, os.MkdirAll(dir, 0o700))
}

// receiveFrom has a node ship to the store once it starts. s may be nil.
func (s *store) receiveFrom(n *pool.Node) error {
	config, err := node.ReadConfig(n.Dir)
	if s == nil || err != nil {
		return err
	}
	config.Backup = &shipping.Settings{Address: s.address, Recipients: []string{s.key.Recipient().String()}}
	return config.Write(n.Dir)
}

// fetchShipped waits until the store has all that has been acknowledged so far.
func (l *lostBook) fetchShipped(ctx context.Context) (err error) {
	began := time.Now()
	request := shipping.Request{Keys: []age.Identity{l.store.key}, Flawed: func(flaw error) { l.journal.say("  cannot use %v", flaw) }}
	store, err := l.member.Store(l.store.address)
	if err != nil {
		return err
	}
	for pause(ctx, time.Second) {
		var fetched *shipping.Fetched
		if fetched, err = store.Fetch(ctx, request); err != nil {
			continue
		}
		if fetched.Reach().After(began) {
			defer fetched.Close()
			return fetched.Save(&l.shipped)
		}
		fetched.Close()
		err = fmt.Errorf("it reaches only to %v", fetched.Reach())
	}
	return fmt.Errorf("the shipped backup: %w", err)
}

// restoreShipped replaces what the first restore brought, since nobody has used the book yet.
func (l *lostBook) restoreShipped(ctx context.Context) error {
	l.journal.say("restore %s again, from what its nodes had shipped", l.member.ID)
	l.backup = l.shipped
	return l.restoreWhole(ctx)
}
