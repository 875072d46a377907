package pool

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/rules/charter"
)

// Charter asks the provider's nodes for the charter in force.
func (m *Member) Charter(ctx context.Context) (*charter.Charter, error) {
	return m.callCharter(ctx, client.Request{Method: http.MethodGet, Path: "/v1/charter"})
}

// Charters returns the pool's first charter and the one in force.
func (m *Member) Charters(ctx context.Context) (charters node.Charters, err error) {
	if charters.First, err = node.ReadCharter(filepath.Join(m.Dir, node.FirstCharterFile)); err != nil {
		return charters, err
	}
	charters.Present, err = m.Charter(ctx)
	return charters, err
}

func (m *Member) callCharter(ctx context.Context, request client.Request) (*charter.Charter, error) {
	c, err := m.Client()
	if err != nil {
		return nil, err
	}
	defer c.Close()
	var text []byte
	pool, keys := m.provingKeys()
	request.KeyProof = access.NewKeyProof(pool, m.ID, time.Now(), keys...)
	if err := c.Do(ctx, request, &text); err != nil {
		return nil, fmt.Errorf("ask the nodes of %s: %w", m.ID, err)
	}
	return charter.Parse(text)
}

// provingKeys returns what a proof of the provider's key is made from. That lets its nodes answer while its book
// has stopped. A folder that lacks the key gives no proof that holds, and its calls then need the book.
func (m *Member) provingKeys() (pool string, keys []ed25519.PrivateKey) {
	first, err := node.ReadCharter(filepath.Join(m.Dir, node.FirstCharterFile))
	if err != nil {
		return "", nil
	}
	for _, name := range []string{ProviderKeyFile, ProviderKeyFile + node.NextSuffix} {
		if key, err := node.ReadKey(filepath.Join(m.Dir, name)); err == nil {
			keys = append(keys, key)
		}
	}
	return first.Pool, keys
}

// change posts a signed change. A retry of one that took effect is refused as
// out of date, so after a refusal it asks whether the charter shows the change.
func (m *Member) change(ctx context.Context, path string, body any, shows func(*charter.Charter) bool) (*charter.Charter, error) {
	next, err := m.callCharter(ctx, client.Request{Method: http.MethodPost, Path: path, Body: body})
	if client.StatusOf(err) != 0 {
		present, askErr := m.Charter(ctx)
		if askErr != nil && client.StatusOf(err) == http.StatusConflict {
			return nil, fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
		} else if askErr == nil && shows(present) {
			return present, nil
		}
	}
	return next, err
}

// Amend applies an amendment that a majority has signed.
func (m *Member) Amend(ctx context.Context, a *charter.Amendment) (*charter.Charter, error) {
	return m.amend(ctx, a, "")
}

func (m *Member) amend(ctx context.Context, a *charter.Amendment, query string) (*charter.Charter, error) {
	return m.change(ctx, "/v1/charter/amendments"+query, a, func(c *charter.Charter) bool {
		return c.Amendments == a.Charter.Amendments && len(Changes(c, a.Charter)) == 0 && m.admitted(c, a.Charter)
	})
}

// admitted reports whether c has its newcomers from the cards in proposed, which lists the same providers.
// A newcomer that may have changed its entry since must still have one of its card's keys. That is a guess, for pool
// version 4 alone: from version 5 the pool answers a repeat itself, so a card that it refuses was not the one admitted.
func (m *Member) admitted(c, proposed *charter.Charter) bool {
	first, err := node.ReadCharter(filepath.Join(m.Dir, node.FirstCharterFile))
	if err != nil {
		first = new(charter.Charter)
	}
	for _, card := range proposed.Providers {
		// A newcomer's revision starts at the version that admits it. Only cards and unchanged founders have none.
		p, founder := c.Provider(card.ID), first.Provider(card.ID)
		if card.Revision != 0 || p.Revision <= proposed.Version || founder != nil && founder.Key.Equal(card.Key) {
			continue
		}
		if proposed.InForce() >= 5 {
			return false
		}
		matches := p.Key.Equal(card.Key)
		if p.Revision == proposed.Version+1 {
			matches = matches && slices.EqualFunc(p.Nodes, card.Nodes, func(a, b charter.Node) bool {
				return a.Name == b.Name && a.PeerAddr == b.PeerAddr && a.URL == b.URL && a.Key.Equal(b.Key)
			})
		} else {
			for _, n := range card.Nodes {
				matches = matches || slices.ContainsFunc(p.Nodes, func(listed charter.Node) bool { return listed.Key.Equal(n.Key) })
			}
		}
		if !matches {
			return false
		}
	}
	return true
}

// RunsOnMajority reports whether a node of the provider says that the pool has entries which are not certified.
func (m *Member) RunsOnMajority(ctx context.Context) bool {
	c, err := client.New(client.Config{URLs: m.URLs(), TLS: m.TLS(), NoRetry: true})
	if err != nil {
		return false
	}
	defer c.Close()
	for i := range m.Nodes {
		if status, err := c.At(i).Status(ctx); err == nil && status.Assurance != "" {
			return status.Assurance == client.Majority
		}
	}
	return false
}

// Key returns the provider's private key, which must be the one that c lists.
func (m *Member) Key(c *charter.Charter) (ed25519.PrivateKey, error) {
	listed := c.Provider(m.ID)
	if listed == nil {
		return nil, fmt.Errorf("%s is not a member of pool %s", m.ID, c.Pool)
	}
	path := filepath.Join(m.Dir, ProviderKeyFile)
	if err := m.keepReplacedKey(path, listed.Key); err != nil {
		return nil, err
	}
	key, err := node.ListedKey(path, listed.Key)
	if err != nil { // The pool may have undone its replacement.
		if former, missing := node.ReadKey(m.formerKeyFile(listed.Key)); missing == nil && listed.Key.Equal(former.Public()) {
			return former, nil
		}
	}
	return key, err
}

// keepReplacedKey copies the key at path if its successor is about to take its place. The old key has no
// power while the charter lists the new one, and the provider has none without it if that change is undone.
func (m *Member) keepReplacedKey(path string, listed ed25519.PublicKey) error {
	old, oldErr := node.ReadKey(path)
	next, nextErr := node.ReadKey(path + node.NextSuffix)
	if oldErr != nil || nextErr != nil || !listed.Equal(next.Public()) {
		return nil //nolint:nilerr // There is nothing to replace, and ListedKey says what is wrong.
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return durable.WriteFile(m.formerKeyFile(old.Public().(ed25519.PublicKey)), data)
}

func (m *Member) formerKeyFile(key ed25519.PublicKey) string {
	return filepath.Join(m.Dir, fmt.Sprintf("%s.former-%x", ProviderKeyFile, key[:8]))
}

// DestroyFormerKeys removes the keys that were kept in case their replacement was undone.
func (m *Member) DestroyFormerKeys() error {
	names, err := fs.Glob(os.DirFS(m.Dir), ProviderKeyFile+".former-*")
	for _, name := range names {
		err = errors.Join(err, durable.Remove(filepath.Join(m.Dir, name)))
	}
	return err
}

// update changes the provider's own entry in the charter, on its signature alone.
func (m *Member) update(ctx context.Context, edit func(*charter.Charter, *charter.Update) error) (node.Charters, error) {
	charters, err := m.Charters(ctx)
	if err != nil {
		return charters, err
	}
	u, err := m.signUpdate(charters.Present, edit)
	if err == nil {
		charters.Present, err = m.Relay(ctx, u)
	}
	return charters, err
}

func (m *Member) signUpdate(present *charter.Charter, edit func(*charter.Charter, *charter.Update) error) (*charter.Update, error) {
	key, err := m.Key(present)
	if err != nil {
		return nil, err
	}
	u := present.ProposeUpdate(present.Provider(m.ID))
	if err := edit(present, u); err != nil {
		return nil, err
	}
	for i, n := range u.Nodes {
		if was, _ := present.Node(n.Name); was == nil || !was.Key.Equal(n.Key) {
			u.Nodes[i] = n.Sealed(m.Secret)
		}
	}
	u.Sign(key)
	if _, err := present.Updated(u); err != nil {
		return nil, fmt.Errorf("%w: %w", errNotSent, err)
	}
	return u, nil
}

var errNotSent = errors.New("nothing was changed")

// tidy returns a function to call with a change's outcome. If the change has certainly failed, that function
// removes those of the paths that were made for it. Otherwise they stay, since they hold keys that the charter may list.
func tidy(paths ...string) func(outcome error) error {
	paths = slices.DeleteFunc(paths, func(path string) bool {
		_, err := os.Lstat(path)
		return !errors.Is(err, os.ErrNotExist)
	})
	return func(outcome error) error {
		if outcome != nil && !errors.Is(outcome, client.ErrOutcomeUnknown) {
			for _, path := range paths {
				outcome = errors.Join(outcome, os.RemoveAll(path))
			}
		}
		return outcome
	}
}

// toNewKey rotates the key at path until the charter lists one that no earlier copy of the folder has.
//
// An export, or a try that was cut short, may have left a next key long ago. That try may yet take effect, so the
// key cannot be thrown away. But it may have leaked with the folder. So it is listed first, and then replaced in turn.
func toNewKey(path string, rotate func() (listed ed25519.PublicKey, _ error)) error {
	leftOver, missing := node.ReadKey(path + node.NextSuffix)
	listed, err := rotate()
	if err == nil && missing == nil && listed.Equal(leftOver.Public()) {
		_, err = rotate()
	}
	return err
}

// RotateKey replaces the provider's key.
func (m *Member) RotateKey(ctx context.Context) error {
	return toNewKey(filepath.Join(m.Dir, ProviderKeyFile), func() (ed25519.PublicKey, error) { return m.listNextKey(ctx) })
}

func (m *Member) listNextKey(ctx context.Context) (next ed25519.PublicKey, _ error) {
	settle := tidy(filepath.Join(m.Dir, ProviderKeyFile+node.NextSuffix))
	charters, err := m.update(ctx, func(_ *charter.Charter, u *charter.Update) (err error) {
		next, err = node.NextKey(filepath.Join(m.Dir, ProviderKeyFile))
		u.Key = next
		return err
	})
	if err != nil {
		return nil, settle(err)
	}
	_, err = m.Key(charters.Present)
	return next, err
}

// RotateNodeKey replaces a node's key. It leaves the new key and the new charter
// in the node's folder here, where a node running from that folder finds them.
func (m *Member) RotateNodeKey(ctx context.Context, name string) error {
	return toNewKey(filepath.Join(m.NodeDir(name), node.KeyFile), func() (ed25519.PublicKey, error) { return m.listNextNodeKey(ctx, name) })
}

func (m *Member) listNextNodeKey(ctx context.Context, name string) (next ed25519.PublicKey, _ error) {
	dir := m.NodeDir(name)
	settle := tidy(dir, filepath.Join(dir, node.KeyFile+node.NextSuffix))
	charters, err := m.update(ctx, func(_ *charter.Charter, u *charter.Update) error {
		i, err := m.findNode(u, name)
		if err == nil {
			err = durable.MkdirAll(dir, 0o700)
		}
		if err != nil {
			return err
		}
		path := filepath.Join(dir, node.KeyFile)
		_, _ = node.ListedKey(path, u.Nodes[i].Key) // a successor left by the last rotation is not new
		next, err = node.NextKey(path)
		u.Nodes[i].Key = next
		return err
	})
	if err != nil {
		return nil, settle(err)
	}
	return next, charters.Write(dir)
}

// EnrolNode makes a new node's folder and adds the node to the charter. If the
// outcome is unknown, calling it again finishes the job.
func (m *Member) EnrolNode(ctx context.Context, place Place) error {
	dir := m.NodeDir(place.Name)
	settle := tidy(dir, dir+unfinishedSuffix)
	entryFile := filepath.Join(dir, "entry.json") // there until the charter lists the node
	var entry charter.Node
	charters, err := m.update(ctx, func(c *charter.Charter, u *charter.Update) (err error) {
		resumed := node.ReadJSON(entryFile, &entry) == nil
		if listed, _ := c.Node(place.Name); listed != nil {
			if resumed && listed.Key.Equal(entry.Key) {
				return nil
			}
			if !m.isLostWithBook(ctx, place.Name) {
				return fmt.Errorf("the pool already has a node named %s", place.Name)
			}
			u.Nodes = slices.DeleteFunc(u.Nodes, func(n charter.Node) bool { return n.Name == place.Name })
		}
		if !resumed {
			if entry, err = m.makeNodeFolder(place, entryFile); err != nil {
				return err
			}
			m.DropNode(place.Name) // It does not run yet, so it is not to be asked.
		}
		u.Nodes = append(u.Nodes, entry)
		if err := durable.Remove(dir + unfinishedSuffix); !errors.Is(err, os.ErrNotExist) {
			return err
		}
		return nil
	})
	if err != nil {
		var listed bool
		if charters, entry, listed = m.savedListing(place.Name, entryFile); !listed {
			return settle(err)
		}
	}
	generated, _ := os.ReadFile(filepath.Join(dir, node.CertFile)) // Most nodes with a certificate of their own have none.
	m.DropNode(entry.Name)
	m.Nodes = append(m.Nodes, client.PoolNode{Name: entry.Name, URL: entry.URL, Certificate: string(generated)})
	// The history of keys now has the update that lists this node.
	if err := errors.Join(charters.Write(dir), node.CopyNotices(dir, m.Dir), m.Save(), m.WriteFile()); err != nil {
		return err
	}
	return os.Remove(entryFile)
}

// savedListing looks for a charter that lists a new node, in that node's folder and its siblings'.
//
// If the power fails just after the node is listed, the pool may wait for that very node, and so cannot
// be asked. But a node saves only a charter that it has applied, so that shows the outcome too.
func (m *Member) savedListing(name, entryFile string) (charters node.Charters, entry charter.Node, found bool) {
	first, err := node.ReadCharter(filepath.Join(m.Dir, node.FirstCharterFile))
	if err != nil || node.ReadJSON(entryFile, &entry) != nil {
		return charters, entry, false
	}
	charters = node.Charters{First: first, Present: first}
	for _, n := range append([]client.PoolNode{{Name: name}}, m.Nodes...) {
		saved, err := node.ReadCharter(filepath.Join(m.NodeDir(n.Name), node.CharterFile))
		if err == nil && saved.Version > charters.Present.Version {
			charters.Present = saved
		}
	}
	listed, _ := charters.Present.Node(name)
	return charters, entry, listed != nil && listed.Key.Equal(entry.Key)
}

// unfinishedSuffix names a file beside a node's folder, which says that the folder has never been offered to the pool.
const unfinishedSuffix = " is unfinished"

// makeNodeFolder starts afresh if an earlier try was killed while it made the folder. It overwrites no other.
func (m *Member) makeNodeFolder(place Place, entryFile string) (entry charter.Node, err error) {
	if err := place.check(); err != nil {
		return entry, err
	}
	dir := m.NodeDir(place.Name)
	if _, err = os.Stat(dir + unfinishedSuffix); err == nil {
		err = os.RemoveAll(dir)
	} else if err = newFolder(dir); err == nil {
		err = durable.WriteFile(dir+unfinishedSuffix, nil)
	}
	if err == nil {
		entry, err = m.addNode(place)
	}
	if err == nil {
		err = node.CopyNotices(dir, m.folders()...)
	}
	if err != nil {
		return entry, err
	}
	return entry, node.WriteJSON(entryFile, entry)
}

// folders lists the nodes' folders, which may be elsewhere by now, and then the provider's own.
func (m *Member) folders() (dirs []string) {
	for _, n := range m.Nodes {
		dirs = append(dirs, m.NodeDir(n.Name))
	}
	return append(dirs, m.Dir)
}

// RetireNode takes a node out of the charter, and leaves its folder. It first marks the node as
// leaving, so that the book lets it go while it can still answer. After a failure, run it again.
func (m *Member) RetireNode(ctx context.Context, name string) error {
	if err := m.retireFromCharter(ctx, name); err != nil && !errors.Is(err, errRetired) {
		return err
	}
	m.DropNode(name)
	return errors.Join(m.WriteFile(), m.Save()) // In this order, a repeat finds whatever is left to do.
}

func (m *Member) retireFromCharter(ctx context.Context, name string) error {
	_, err := m.update(ctx, func(c *charter.Charter, u *charter.Update) error {
		i, err := m.findNode(u, name)
		if err != nil && slices.ContainsFunc(m.Nodes, func(n client.PoolNode) bool { return n.Name == name }) {
			return errRetired
		} else if err != nil {
			return err
		}
		if slices.Equal(c.Provider(m.ID).Staying(), []string{name}) {
			return fmt.Errorf("%s is the last node of %s: add another first, or propose to remove the provider", name, m.ID)
		}
		if u.Nodes[i].Leaving {
			return errLeaving
		}
		u.Nodes[i].Leaving = true
		return nil
	})
	if err != nil && !errors.Is(err, errLeaving) {
		return err
	}
	rest := *m // It asks only the nodes that still have the book.
	rest.Nodes = slices.Clone(m.Nodes)
	rest.DropNode(name)
	_, err = rest.update(ctx, func(_ *charter.Charter, u *charter.Update) error {
		u.Nodes = slices.DeleteFunc(u.Nodes, func(n charter.Node) bool { return n.Name == name })
		return nil
	})
	if err != nil {
		return fmt.Errorf("%s is leaving, and not yet retired; keep it running, and run this again: %w", name, err)
	}
	return nil
}

var (
	errLeaving = errors.New("the node is already leaving")
	errRetired = errors.New("the charter has already let the node go")
)

func (m *Member) findNode(u *charter.Update, name string) (int, error) {
	i := slices.IndexFunc(u.Nodes, func(n charter.Node) bool { return n.Name == name })
	if i < 0 {
		return 0, fmt.Errorf("%s has no node named %q; 'airpact charter show' lists them", m.ID, name)
	}
	return i, nil
}
