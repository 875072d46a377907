package pool

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

type keyMaker = func() (private []byte, public string, err error)

// oneKey gives every issuer the same new key, since InterUSS's mock USS can trust only one.
func oneKey() keyMaker {
	private, public, err := token.NewKey()
	return func() ([]byte, string, error) { return private, public, err }
}

// addIssuers gives each member a key for the standard's tokens, as an issuer
// named after it, and lets its subscribers be notified on loopback, or name any other host and hear nothing.
func addIssuers(first *charter.Charter, members []*Member, newKey keyMaker) error {
	first.Standard.Issuers, first.Standard.NotificationHosts = make([]charter.Issuer, len(members)), map[string][]string{}
	var group errgroup.Group
	for i, m := range members {
		first.Standard.NotificationHosts[m.ID] = []string{loopback, "localhost", charter.OthersUntold}
		group.Go(func() error {
			private, public, err := newKey()
			if err != nil {
				return err
			}
			first.Standard.Issuers[i] = charter.Issuer{Name: m.ID, Provider: m.ID, PublicKeyPEM: public}
			err = durable.WriteFile(filepath.Join(m.Dir, token.KeyFile), private)
			for _, n := range m.Nodes {
				err = errors.Join(err, m.shareIssuerKey(n.Name))
			}
			return err
		})
	}
	return group.Wait()
}

// shareIssuerKey copies the provider's issuer key, if it has one, to a node's folder.
func (m *Member) shareIssuerKey(name string) error {
	key, err := os.ReadFile(filepath.Join(m.Dir, token.KeyFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(m.NodeDir(name), token.KeyFile), key)
}

// Signer returns what mints the standard's tokens for the subjects of a provider of the pool in dir.
func Signer(dir, provider string) (*token.Signer, error) {
	signer, err := token.ReadSigner(provider, filepath.Join(dir, provider, token.KeyFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s has no issuer key for %q: only a provider of a pool that 'airpact up' made has one", dir, provider)
	}
	return signer, err
}
