package node

// This file stops an old node that meets its pool's successor.
//
// A provider that founds a successor signs a notice with its old key, just before it destroys that.
// Its nodes show the notice, with those of the other founders, to whoever dials them and to each node that they visit.
// So either side may move its nodes. A node stops for good on the notice of its own provider, or of two others.
// The successor's nodes never do, because their charter has none of the old keys.
//
// One rival's notice stops nothing, since a liar can sign one at any time. So 'successor found' refuses
// a lone founder whose old pool could return, until its administrator vouches that it will not.
// Wherever notices fail, it is the successor that stops (parting.go).

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/mesh"
	"github.com/airpact/airpact/internal/rules/charter"
)

const succeededFile = "succeeded.json" // in an old node: the providers that gave it notice

func noticeText(pool string) []byte { return []byte("airpact succession 1\n" + pool) }

// WriteSuccession gives a node's folder and its provider's the notice and the update that lists the new keys.
// Last of all it gives the node the successor's charter.
func WriteSuccession(dir, providerDir string, successor *charter.Charter, oldProviderKey ed25519.PrivateKey, newKeys *charter.Update) error {
	given, err := readNotices(providerDir, dir)
	if err != nil {
		return err
	}
	updates := readKeyHistory(providerDir, dir).with(append(changeFolder(within(dir, changesDir)).updatesBy(newKeys.Provider), newKeys)...)
	if err := errors.Join(KeepUpdates(providerDir, updates...), KeepUpdates(dir, updates...)); err != nil {
		return err
	}
	given = given.with(ed25519.Sign(oldProviderKey, noticeText(successor.Pool)))
	if err := errors.Join(
		given.write(providerDir), given.write(dir),
		WriteJSON(within(dir, standingFile), charter.Standing{Certified: successor.Version}),
		os.RemoveAll(within(dir, succeededFile)), os.RemoveAll(within(dir, changesDir)),
		os.RemoveAll(within(dir, removalFile)), os.RemoveAll(within(dir, leaversFile)),
		os.RemoveAll(within(dir, partedFile)), os.RemoveAll(within(dir, dismissedPartingFile)),
	); err != nil {
		return err
	}
	return WriteJSON(within(dir, CharterFile), successor)
}

// HasLeftAnEarlierPool reports whether a provider's folder has a notice that some other key signed.
func HasLeftAnEarlierPool(providerDir, pool string, key ed25519.PrivateKey) (bool, error) {
	given, err := readNotices(providerDir)
	return len(given.with(ed25519.Sign(key, noticeText(pool)))) > 1, err
}

func errSucceeded(by []string) error {
	return fmt.Errorf("this node's pool has been left for a successor by %s, so it must not run again: "+
		"see 'A lost majority' in docs/runbooks/recovery.md", strings.Join(by, " and "))
}

// succession decides whether this node's pool has been left.
type succession struct {
	own string
	// by lists the providers that have given notice.
	by []string
	// over is set once the pool has been left. Any goroutine may read it.
	over  atomic.Bool
	shown shownNotices
}

// readSuccession returns an error if the node has been given notice.
func (n *node) readSuccession() (err error) {
	var by []string
	if err := ReadJSON(n.path(succeededFile), &by); !errors.Is(err, os.ErrNotExist) {
		return errors.Join(errSucceeded(by), err)
	}
	n.succession = &succession{own: n.config.Provider}
	n.succession.shown, err = readShownNotices(n.options.Dir)
	return err
}

// heedNotices returns the task that judges notices. saved is the charter with which the node
// started, which counts while the index is behind it.
func (n *node) heedNotices(saved *charter.Charter) func(context.Context) {
	return func(ctx context.Context) {
		s := n.succession
		for !s.over.Load() {
			var notice mesh.Notice
			select {
			case <-ctx.Done():
				return
			case notice = <-n.mesh.Notices():
			}
			if notice.FromPeer {
				n.relayNotice(notice)
				continue
			}
			c := n.index.Charter()
			if c.Version < saved.Version {
				c = saved
			}
			for _, provider := range s.hear(c, notice.Texts) {
				n.log.Error("a provider has left this pool for a successor", "provider", provider)
			}
		}
		n.stop(errors.Join(errSucceeded(s.by), WriteJSON(n.path(succeededFile), s.by)))
	}
}

// relayNotice has this node show a fellow founder's notice too, so that any one founder can stop the old pool.
func (n *node) relayNotice(notice mesh.Notice) {
	shown := &n.succession.shown
	if notice.Provider == n.config.Provider || !shown.addFellows(notice.Provider, notice.Texts[len(notice.Texts)-1]) {
		return
	}
	if err := errors.Join(n.mesh.ShowNotices(shown.all()), WriteJSON(n.path(fellowNoticeFile), shown.fellows)); err != nil {
		n.log.Error("cannot keep another founder's notice", "provider", notice.Provider, "error", err)
	}
}

// hear takes what a stranger has shown, and returns the providers whose notices are news.
func (s *succession) hear(c *charter.Charter, texts [][]byte) (news []string) {
	for _, p := range c.Providers {
		signed := func(text []byte) bool { return ed25519.Verify(p.Key, noticeText(c.Pool), text) }
		if !slices.Contains(s.by, p.ID) && slices.ContainsFunc(texts, signed) {
			news = append(news, p.ID)
		}
	}
	s.by = append(s.by, news...)
	s.over.Store(len(s.by) >= 2 || slices.Contains(s.by, s.own))
	return news
}

// untilSucceeded is the index's log, as the provider proposes to it. A stopping node finishes its requests, and must not clear them.
type untilSucceeded struct {
	*replica.Replica
	over *atomic.Bool
}

func (l untilSucceeded) Submit(command []byte, class replica.Class) (replica.Pending, error) {
	return l.SubmitSince(l.Undos(), command, class)
}

func (l untilSucceeded) SubmitSince(undos int, command []byte, class replica.Class) (replica.Pending, error) {
	if l.over.Load() {
		return nil, replica.ErrNoMajority
	}
	return l.Replica.SubmitSince(undos, command, class)
}
