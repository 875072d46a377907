package pool

// This file makes a lost node's folder again, for a provider whose pool has stopped for good and so can retire no node.

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strconv"

	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rules/charter"
)

// RemakeNode makes the folder of a listed node, at its listed address, unless that is here. The folder has
// no key until a successor gives it one, and no genesis record, so the node counts as one that has lost its disk.
func (m *Member) RemakeNode(name string, charters node.Charters) error {
	listed, p := charters.Present.Node(name)
	if listed == nil || p.ID != m.ID {
		return fmt.Errorf("the charter lists no such node of %s", m.ID)
	}
	dir := m.NodeDir(name)
	_, unfinished := os.Stat(dir + unfinishedSuffix)
	if _, err := node.ReadConfig(dir); err == nil && errors.Is(unfinished, os.ErrNotExist) {
		return nil
	}
	place, err := listedPlace(listed)
	if err != nil {
		return err
	}
	m.DropNode(name)
	entryFile := filepath.Join(dir, "entry.json")
	if _, err := m.makeNodeFolder(place, entryFile); err != nil {
		return err
	}
	if err := errors.Join(os.Remove(entryFile), os.Remove(filepath.Join(dir, node.KeyFile)), charters.Write(dir), m.Save(), m.WriteFile()); err != nil {
		return err
	}
	return durable.Remove(dir + unfinishedSuffix)
}

// listedPlace is the reverse of Place.listing. A node that had a certificate of its own gets a generated one.
func listedPlace(n *charter.Node) (Place, error) {
	api, err := url.Parse(n.URL)
	if err != nil {
		return Place{}, err
	}
	_, peers, splitErr := net.SplitHostPort(n.PeerAddr)
	apiPort, apiErr := strconv.Atoi(api.Port())
	peerPort, peerErr := strconv.Atoi(peers)
	place := Place{Name: n.Name, Host: api.Hostname(), APIPort: apiPort, PeerPort: peerPort, alwaysTLS: api.Scheme == "https"}
	return place, errors.Join(splitErr, apiErr, peerErr)
}
