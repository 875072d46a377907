package pool

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/rules/charter"
)

// The names in a provider's folder, beside a folder for each of its nodes.
const (
	ProviderKeyFile = "provider.key"
	CardFile        = "card.json" // public: the provider's entry for the charter
	memberFile      = "provider.json"
)

// Member is a provider's own folder, from which it makes its nodes' folders and
// governs the pool. It holds secrets, and never leaves the provider.
type Member struct {
	Dir    string `json:"-"`
	Format int    `json:"format"`
	client.PoolProvider
	Founders []string `json:"founders"`
	// Joined names the pool for which its nodes were given their genesis records.
	Joined string `json:"joined,omitempty"`
	Secret []byte `json:"secret"`
}

// NewMember makes a provider's keys, credentials, card and nodes' folders in dir.
// former is zero, unless the provider has been in the pool before and wants its flights back.
func NewMember(dir string, region Region, places []Place, former Former) (_ *Member, err error) {
	m := &Member{Format: node.ConfigFormat, Secret: former.secret}
	if m.Dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	if err := newFolder(m.Dir); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = os.RemoveAll(m.Dir) // it held nothing before
		}
	}()
	if former.secret == nil {
		m.Secret = make([]byte, 32)
		_, _ = rand.Read(m.Secret)
	}
	m.ID, m.Name, m.Region, m.MorePolygons = region.ID, region.Name, region.Polygon, region.MorePolygons
	m.Credentials = client.PoolCredentials{Operator: rand.Text(), Emergency: rand.Text(), Provider: rand.Text()}
	card := charter.Provider{ID: m.ID, Name: m.Name, Region: m.Region, MorePolygons: m.MorePolygons, MaxPriority: charter.DefaultEmergencyPriority}
	if card.Key, err = node.NewKey(filepath.Join(m.Dir, ProviderKeyFile)); err != nil {
		return nil, err
	}
	for _, place := range places {
		m.Founders = append(m.Founders, place.Name)
	}
	for _, place := range places {
		listed, err := m.addNodeWith(place, former.settings)
		if err == nil && former.secret != nil {
			err = errors.Join(node.NoteEarlierBook(m.NodeDir(place.Name)), former.ended.Write(m.NodeDir(place.Name)))
		}
		if err != nil {
			return nil, err
		}
		card.Nodes = append(card.Nodes, listed)
	}
	if _, err := charter.New("card", 0, []charter.Provider{card}); err != nil {
		return nil, err
	}
	if err := node.WriteJSON(filepath.Join(m.Dir, CardFile), card); err != nil {
		return nil, err
	}
	return m, m.Save()
}

// RenewCard makes the card the provider's entry in c, so that admitting it again brings back no key or node that it has replaced.
func (m *Member) RenewCard(c *charter.Charter) error {
	listed := c.Provider(m.ID)
	if listed == nil {
		return nil
	}
	card := *listed
	card.Revision, card.Book = 0, nil
	return node.WriteJSON(filepath.Join(m.Dir, CardFile), card)
}

// newFolder makes a private folder, or accepts an empty one. Keys are never overwritten.
func newFolder(dir string) error {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty: choose another folder, or remove it", dir)
	}
	return durable.MkdirAll(dir, 0o700)
}

// OpenMember reads a provider's folder.
func OpenMember(dir string) (_ *Member, err error) {
	m := new(Member)
	if m.Dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	switch err := node.ReadJSON(filepath.Join(dir, memberFile), m); {
	case errors.Is(err, os.ErrNotExist):
		return nil, fmt.Errorf("%s is not a provider's folder: it has no %s (a local pool has one for each provider, such as %s)",
			dir, memberFile, filepath.Join(DefaultDir, "skyledger"))
	case err != nil:
		return nil, err
	case m.Format != node.ConfigFormat:
		return nil, fmt.Errorf("%s in %s has format %d; this release reads format %d", memberFile, dir, m.Format, node.ConfigFormat)
	}
	return m, nil
}

// Save records changes to the list of nodes.
func (m *Member) Save() error { return node.WriteJSON(filepath.Join(m.Dir, memberFile), m) }

// NodeDir is where the folder of one of the provider's nodes is made.
func (m *Member) NodeDir(name string) string { return filepath.Join(m.Dir, name) }

// Client returns a client of the provider's nodes, with its own credential.
func (m *Member) Client() (*client.Client, error) {
	return client.New(client.Config{URLs: m.URLs(), Token: m.Credentials.Provider, TLS: m.TLS()})
}

// addNode makes a node's folder, which still lacks the charters, and returns the
// node as the charter should list it. The caller saves m.
func (m *Member) addNode(place Place) (charter.Node, error) {
	return m.addNodeWith(place, readSettings(m.nodeDirs()...))
}

func (m *Member) nodeDirs() (dirs []string) {
	for _, n := range m.Nodes {
		dirs = append(dirs, m.NodeDir(n.Name))
	}
	return dirs
}

func (m *Member) addNodeWith(place Place, shared settings) (listed charter.Node, err error) {
	if err := place.check(); err != nil {
		return listed, err
	}
	dir := m.NodeDir(place.Name)
	if err := newFolder(dir); err != nil {
		return listed, err
	}
	if err := m.shareIssuerKey(place.Name); err != nil {
		return listed, err
	}
	config, err := shared.giveTo(dir)
	if err != nil {
		return listed, err
	}
	config.Format, config.Name, config.Provider, config.Founders = node.ConfigFormat, place.Name, m.ID, m.Founders
	config.Secret, config.Credentials = m.Secret, access.Hashed(m.Credentials)
	key, err := node.NewKey(filepath.Join(dir, node.KeyFile))
	if err != nil {
		return listed, err
	}
	known, err := place.configure(dir, config)
	if err == nil {
		m.Nodes = append(m.Nodes, known)
	}
	return place.listing(key), err
}

// DropNode forgets a node, and leaves its folder. The caller saves m.
func (m *Member) DropNode(name string) {
	m.Nodes = slices.DeleteFunc(m.Nodes, func(n client.PoolNode) bool { return n.Name == name })
}

// Join checks that the present charter lists the provider as its card does, and
// gives the charters and their genesis records to its nodes' folders. It does so
// once, since a second set of records could found a second history.
func (m *Member) Join(charters node.Charters) error {
	var card charter.Provider
	if err := node.ReadJSON(filepath.Join(m.Dir, CardFile), &card); err != nil {
		return err
	}
	listed := charters.Present.Provider(m.ID)
	if listed == nil {
		return fmt.Errorf("the charter does not list %s", m.ID)
	}
	sameNode := func(a, b charter.Node) bool {
		return a.Name == b.Name && a.PeerAddr == b.PeerAddr && a.URL == b.URL && a.Key.Equal(b.Key)
	}
	if !listed.Key.Equal(card.Key) || !slices.EqualFunc(listed.Nodes, card.Nodes, sameNode) {
		return fmt.Errorf("the charter lists other keys or nodes for %s than its %s does: do not use this charter", m.ID, CardFile)
	}
	if first, err := node.ReadCharter(filepath.Join(m.Dir, node.FirstCharterFile)); err == nil {
		m.Joined = first.Pool // It joined under a release that kept no note of that.
	}
	if m.Joined != "" {
		return fmt.Errorf("%s has already joined pool %s. 'airpact charter' changes a live pool, and 'airpact init provider' starts afresh", m.ID, m.Joined)
	}
	for _, n := range m.Nodes {
		if err := errors.Join(charters.Write(m.NodeDir(n.Name)), node.WriteGenesis(m.NodeDir(n.Name), charters)); err != nil {
			return err
		}
	}
	m.Region, m.MorePolygons, m.Joined = listed.Region, listed.MorePolygons, charters.First.Pool
	return errors.Join(charters.Write(m.Dir), m.Save())
}

// Describe returns the provider as pool.json lists it.
func (m *Member) Describe() client.PoolProvider {
	described := m.PoolProvider
	described.Nodes = slices.Clone(m.Nodes)
	for i := range described.Nodes {
		described.Nodes[i].Dir = m.NodeDir(described.Nodes[i].Name)
	}
	return described
}

// WriteFile writes a pool.json that lists this provider alone, for its own clients.
func (m *Member) WriteFile() error {
	return node.WriteJSON(filepath.Join(m.Dir, File), client.Pool{Providers: []client.PoolProvider{m.Describe()}})
}

func hostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
