package node

// This file stops an old node that meets its pool's successor.
//
// A provider that founds a successor signs a notice with its old key, just before it destroys that.
// Its nodes show the notice to whoever dials them. A node stops for good on the notice of its own
// provider, or of two others, so that no one rival can stop it. The successor's nodes never
// do, because their charter has none of the old keys.

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/rules/charter"
)

const (
	noticeFile    = "succession-notice.json" // in the successor's nodes
	succeededFile = "succeeded.json"         // in an old node: the providers that gave it notice
)

func noticeText(pool string) []byte { return []byte("airpact succession 1\n" + pool) }

// WriteSuccession gives a node's folder the notice, and last of all the successor's charter.
func WriteSuccession(dir string, successor *charter.Charter, oldProviderKey ed25519.PrivateKey) error {
	if err := errors.Join(
		WriteJSON(within(dir, noticeFile), ed25519.Sign(oldProviderKey, noticeText(successor.Pool))),
		WriteJSON(within(dir, standingFile), charter.Standing{Certified: successor.Version}),
		os.RemoveAll(within(dir, succeededFile)), os.RemoveAll(within(dir, changesDir)),
	); err != nil {
		return err
	}
	return WriteJSON(within(dir, CharterFile), successor)
}

func errSucceeded(by []string) error {
	return fmt.Errorf("this node's pool has been left for a successor by %s, so it must not run again: "+
		"see 'A lost majority' in docs/recovery.md", strings.Join(by, " and "))
}

// readSuccession returns the notice that this node shows, if any, or an error if it has been given notice.
func (n *node) readSuccession() (notice []byte, err error) {
	var by []string
	if err := ReadJSON(n.path(succeededFile), &by); !errors.Is(err, os.ErrNotExist) {
		return nil, errors.Join(errSucceeded(by), err)
	}
	if err := ReadJSON(n.path(noticeFile), &notice); !errors.Is(err, os.ErrNotExist) {
		return notice, err
	}
	return nil, nil
}

// heedNotices returns the task that judges notices. saved is the charter with which the node
// started, which counts while the index is behind it.
func (n *node) heedNotices(saved *charter.Charter) func(context.Context) {
	return func(ctx context.Context) {
		var by []string
		for len(by) < 2 && !slices.Contains(by, n.config.Provider) {
			select {
			case <-ctx.Done():
				return
			case notice := <-n.mesh.Notices():
				c := n.index.Charter()
				if c.Version < saved.Version {
					c = saved
				}
				if p := c.Provider(notice.Provider); p != nil && !slices.Contains(by, p.ID) && ed25519.Verify(p.Key, noticeText(c.Pool), notice.Text) {
					n.log.Error("a provider has left this pool for a successor", "provider", p.ID)
					by = append(by, p.ID)
				}
			}
		}
		n.stop(errors.Join(errSucceeded(by), WriteJSON(n.path(succeededFile), by)))
	}
}
