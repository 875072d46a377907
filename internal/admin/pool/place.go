package pool

// This file gives a node its addresses, and moves it to others. A node that moves keeps its
// name and its key, so its provider's signature is enough, and any member can hand that to the pool.

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/rules/charter"
)

// MoveSuffix names, after a node, the folder with what that node needs in order to move with its own folder.
const MoveSuffix = ".move"

// Place says where a node will run.
type Place struct {
	Name string
	// Host is the name or address by which operators and peers reach it.
	Host              string
	APIPort, PeerPort int
	// TLSCert and TLSKey are the paths, on that host, of the API's certificate.
	// Without them, a node off loopback gets a generated one.
	TLSCert, TLSKey string
	// Zone is the physical id of the host's zone, or empty.
	Zone      string
	alwaysTLS bool
	// keepsCertificate says that TLSCert and TLSKey come from the copy of the node's folder, which may be out of date.
	keepsCertificate bool
}

func (p Place) needsTLS() bool { return p.alwaysTLS || !node.IsLoopback(p.Host) }

func (p Place) check() error {
	if p.Name != filepath.Base(p.Name) || !filepath.IsLocal(p.Name) {
		return fmt.Errorf("%q cannot name a node: use letters, digits and dashes", p.Name)
	}
	if min(p.APIPort, p.PeerPort) < 1 || max(p.APIPort, p.PeerPort) > 65535 || p.APIPort == p.PeerPort {
		return fmt.Errorf("%s needs two different ports from 1 to 65535, not %d and %d", p.Name, p.APIPort, p.PeerPort)
	}
	return ledger.CheckZone(p.Zone)
}

// checkMoveFrom refuses a move out of a zone to none, since the old name could be false at the new place.
func (p Place) checkMoveFrom(zone string) error {
	if p.Zone == "" && zone != "" {
		return fmt.Errorf("%s is in zone %s: say which zone it moves to, as in %s=HOST:PORT@%s", p.Name, zone, p.Name, zone)
	}
	return nil
}

func (p Place) listing(key ed25519.PublicKey) charter.Node {
	scheme := "https://"
	if p.TLSCert == "" && !p.needsTLS() {
		scheme = "http://"
	}
	return charter.Node{Name: p.Name, PeerAddr: hostPort(p.Host, p.PeerPort), URL: scheme + hostPort(p.Host, p.APIPort), Key: key}
}

// configure saves a node's settings for this place, and returns the node as its provider's clients know it.
func (p Place) configure(dir string, config *node.Config) (known client.PoolNode, err error) {
	known = client.PoolNode{Name: p.Name, URL: p.listing(nil).URL}
	listenHost := ""
	config.TLSCert, config.TLSKey, config.Zone = p.TLSCert, p.TLSKey, p.Zone
	if node.IsLoopback(p.Host) {
		listenHost = p.Host
	}
	if p.TLSCert == "" && p.needsTLS() {
		config.TLSCert, config.TLSKey = node.CertFile, node.CertKeyFile
		if known.Certificate, err = node.NewCertificate(dir, p.Name, p.Host); err != nil {
			return known, err
		}
	}
	config.ListenAPI, config.ListenPeers = hostPort(listenHost, p.APIPort), hostPort(listenHost, p.PeerPort)
	return known, config.Write(dir)
}

// MoveNodes gives nodes new addresses, in the charter and then in their folders here.
func (m *Member) MoveNodes(ctx context.Context, places []Place) error {
	zones := zonesHeard(ctx, m.Describe()) // A zone may have been set on the node's machine.
	for _, place := range places {
		if err := place.checkMoveFrom(zones[place.Name]); err != nil {
			return err
		}
	}
	charters, err := m.update(ctx, func(_ *charter.Charter, u *charter.Update) error { return m.relist(u, places) })
	if err != nil {
		return err
	}
	return errors.Join(m.reconfigure(places, charters.Present), m.renewCopies(charters))
}

// renewCopies gives the charters to the copies of nodes' folders here. Such a copy may stand in for a lost
// folder, and an older charter would lack the new addresses. A node that runs here keeps its own.
func (m *Member) renewCopies(charters node.Charters) (failed error) {
	for _, dir := range m.nodeDirs() {
		held, unread := node.ReadCharters(dir)
		if unread == nil && node.RunningPID(dir) == 0 && held.Present.Version < charters.Present.Version {
			failed = errors.Join(failed, charters.Write(dir))
		}
	}
	return failed
}

// SignMove is MoveNodes for a provider with no node running. It writes the signed change to a file for a rival
// to relay. That rival may also have supplied the charter, so it signs for no node whose key is not here.
func (m *Member) SignMove(present *charter.Charter, places []Place, path string) error {
	u, err := m.signUpdate(present, func(c *charter.Charter, u *charter.Update) error {
		if c.Pool != m.Joined && m.Joined != "" || len(u.Nodes) != len(m.Nodes) {
			return fmt.Errorf("that charter is of another pool, or lists other nodes for %s than its %s does", m.ID, memberFile)
		}
		for _, listed := range u.Nodes {
			if _, err := node.ListedKey(filepath.Join(m.NodeDir(listed.Name), node.KeyFile), listed.Key); err != nil {
				return err
			}
		}
		return m.relist(u, places)
	})
	if err != nil {
		return err
	}
	moved, err := present.Updated(u)
	if err != nil {
		return err
	}
	if err := errors.Join(node.WriteJSON(path, u), m.RenewCard(moved)); err != nil {
		return err
	}
	return m.reconfigure(places, nil)
}

// Relay hands the pool a provider's signed change to its own entry.
func (m *Member) Relay(ctx context.Context, u *charter.Update) (*charter.Charter, error) {
	next, err := m.change(ctx, "/v1/charter/updates", u, func(c *charter.Charter) bool {
		p := c.Provider(u.Provider)
		return p != nil && p.Key.Equal(u.Key) && reflect.DeepEqual(p.Nodes, u.Nodes)
	})
	if err == nil && u.Provider == m.ID {
		if err := errors.Join(m.RenewCard(next), node.KeepUpdates(m.Dir, u)); err != nil { // As a plain failure, this would have the new keys removed.
			return next, fmt.Errorf("%w: the charter has the change, but %s does not: %w", client.ErrOutcomeUnknown, m.Dir, err)
		}
	}
	return next, err
}

// relist puts the places in an update. It completes each with its node's own certificate, if it names no other.
func (m *Member) relist(u *charter.Update, places []Place) error {
	for i := range places {
		place := &places[i]
		at, err := m.findNode(u, place.Name)
		if err := errors.Join(err, place.check()); err != nil {
			return err
		}
		config, err := node.ReadConfig(m.NodeDir(place.Name))
		if err != nil {
			return fmt.Errorf("put a copy of the node's folder here, without its data: %w", err)
		}
		// The folder may have to stand in for the node's own. One with no key serves only a node that keeps its folder.
		if _, err := node.ListedKey(filepath.Join(m.NodeDir(place.Name), node.KeyFile), u.Nodes[at].Key); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("renew this copy of the node's folder: %w", err)
		}
		if err := place.checkMoveFrom(config.Zone); err != nil {
			return err
		}
		generated := slices.ContainsFunc(m.Nodes, func(n client.PoolNode) bool { return n.Name == place.Name && n.Certificate != "" })
		if place.TLSCert == "" && !generated {
			place.TLSCert, place.TLSKey = config.TLSCert, config.TLSKey
			place.keepsCertificate = config.TLSCert != "" || !place.needsTLS()
		}
		was := u.Nodes[at]
		u.Nodes[at] = place.listing(was.Key)
		u.Nodes[at].Seal, u.Nodes[at].Leaving = was.Seal, was.Leaving
	}
	return nil
}

// reconfigure puts the places in the nodes' folders here. moved is the charter that lists them, or nil.
func (m *Member) reconfigure(places []Place, moved *charter.Charter) error {
	for _, place := range places {
		config, err := node.ReadConfig(m.NodeDir(place.Name))
		if err != nil {
			return err
		}
		known, err := place.configure(m.NodeDir(place.Name), config)
		if err != nil {
			return err
		}
		if err := place.writeMove(m.NodeDir(place.Name), config, moved, known.Certificate != ""); err != nil {
			return err
		}
		for i := range m.Nodes {
			if m.Nodes[i].Name == place.Name {
				m.Nodes[i] = known
			}
		}
	}
	return errors.Join(m.Save(), m.WriteFile())
}

// writeMove makes the folder with MoveSuffix beside dir, whose settings are config.
func (p Place) writeMove(dir string, config *node.Config, moved *charter.Charter, hasNewCertificate bool) error {
	out := dir + MoveSuffix
	if err := errors.Join(os.RemoveAll(out), durable.MkdirAll(out, 0o700)); err != nil {
		return err
	}
	if hasNewCertificate {
		for _, name := range []string{node.CertFile, node.CertKeyFile} {
			if err := copyFile(filepath.Join(dir, name), filepath.Join(out, name)); err != nil {
				return err
			}
		}
	}
	return node.WriteJSON(filepath.Join(out, node.PlaceFile), node.Place{
		Name: p.Name, ListenAPI: config.ListenAPI, ListenPeers: config.ListenPeers, Zone: config.Zone,
		KeepsCertificate: p.keepsCertificate, TLSCert: config.TLSCert, TLSKey: config.TLSKey, Charter: moved,
	})
}
