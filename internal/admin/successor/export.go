// Package successor lets a minority of providers go on after the others have gone for good. It also
// gives the tier certified back to a pool that has forfeited it, by removing too many providers that were down.
//
// Each survivor exports its longest copy of the index, with new keys. Each then verifies all the
// exports, and gives its own nodes the longest as a snapshot, under a charter of the survivors alone.
// The result depends only on the exports, so survivors that print one digest found one successor.
//
// The successor keeps the pool's name, its first charter and every cursor. So the providers' books,
// backups and subscriptions need no change. Only the new keys keep it apart from the old pool.
package successor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/airpact/airpact/internal/admin/audit"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/rules/charter"
)

// An export is laid out as a node's folder, so that it can be audited. It holds nothing private.
const (
	// ExportDir is its place in a provider's folder.
	ExportDir = "export"
	// keysFile is the signed update that gives the provider and its nodes their new keys.
	keysFile = "new-keys.json"
)

// source is a folder whose log has passed the audit.
type source struct {
	dir string
	*audit.Copy
}

// sources are the folders that were read, and the reasons for which others were left out.
type sources struct {
	sound   []source
	LeftOut []error
}

// add audits a rival's folder against a charter, or one of the provider's own if that is nil.
func (s *sources) add(dir string, trusted *charter.Charter) {
	var c *audit.Copy
	var err error
	if trusted == nil {
		c, err = audit.OpenOwn(dir)
	} else {
		c, err = audit.Open(dir, trusted)
	}
	if err == nil && c.Fault != nil {
		err = c.Fault
	}
	if err != nil {
		s.LeftOut = append(s.LeftOut, fmt.Errorf("%s: %w", dir, err))
		return
	}
	s.sound = append(s.sound, source{dir, c})
}

// addRivals audits a rival's export against the provider's own charter. Keys may have been replaced while
// the provider was away, so it goes on to the charters that the export's signed changes lead to from there.
func (s *sources) addRivals(dir string, own *charter.Charter) {
	var tried sources
	tried.add(dir, own)
	for _, later := range slices.Backward(node.LaterCharters(dir, own)) {
		if len(tried.sound) == 0 {
			tried.add(dir, later)
		}
	}
	if len(tried.sound) > 0 {
		s.sound = append(s.sound, tried.sound...)
	} else {
		s.LeftOut = append(s.LeftOut, tried.LeftOut[0])
	}
}

// longest returns the copy that would win an election, of those that lack nothing which another knew to be committed.
func (s *sources) longest() (source, error) {
	var best source
	var end ledger.Point
	for _, c := range s.sound {
		lacks := slices.ContainsFunc(s.sound, func(other source) bool { return !c.Covers(other.Copy) })
		if !lacks && end.Before(c.End()) {
			best, end = c, c.End()
		}
	}
	switch {
	case best.Copy != nil:
		return best, nil
	case len(s.sound) < 2:
		return best, errors.Join(append(s.LeftOut, errors.New("no copy of the index is sound"))...)
	}
	err := errors.New("the copies hold different histories: agree which stands, and move data/index out of the others")
	for _, c := range s.sound {
		err = fmt.Errorf("%w\n  %s ends at entry %d of term %d", err, c.dir, c.Last, c.End().Term)
	}
	return best, err
}

func requireStopped(m *pool.Member) error {
	for _, n := range m.Nodes {
		if pid := node.RunningPID(m.NodeDir(n.Name)); pid != 0 {
			return fmt.Errorf("%s runs as process %d: stop all of this provider's nodes first", n.Name, pid)
		}
	}
	return nil
}

// Export writes a provider's export, from its stopped nodes' folders, and changes nothing that they run on.
// It returns the audit of the copy that it took, and why it could not use any others.
// lost names the nodes whose folders are gone for good. Each gets a new one, with no data.
func Export(m *pool.Member, lost ...string) (taken *audit.Report, leftOut []error, err error) {
	if err := requireStopped(m); err != nil {
		return nil, nil, err
	}
	var own sources
	for _, n := range m.Nodes {
		own.add(m.NodeDir(n.Name), nil)
	}
	best, err := own.longest()
	if err != nil {
		return nil, nil, err
	}
	charters, err := node.ReadCharters(best.dir)
	if err != nil {
		return nil, nil, err
	}
	charters.Present = best.Machine.Index().Charter()
	for _, name := range lost {
		if err := m.RemakeNode(name, charters); err != nil {
			return nil, nil, fmt.Errorf("--lost %s: %w", name, err)
		}
	}
	keys, err := newKeys(m, charters.Present)
	if err != nil {
		return nil, nil, err
	}
	out := filepath.Join(m.Dir, ExportDir)
	if err := os.RemoveAll(out); err != nil {
		return nil, nil, err
	}
	if err := durable.CopyFS(filepath.Join(out, node.IndexDir), os.DirFS(filepath.Join(best.dir, node.IndexDir))); err != nil {
		return nil, nil, err
	}
	return &best.Report, own.LeftOut, errors.Join(charters.Write(out), node.CopyChanges(out, best.dir), node.WriteJSON(filepath.Join(out, keysFile), keys))
}

// newKeys saves a next key beside each of the provider's keys, and signs the update that lists them.
func newKeys(m *pool.Member, present *charter.Charter) (*charter.Update, error) {
	key, err := m.Key(present)
	if err != nil {
		return nil, err
	}
	u := present.ProposeUpdate(present.Provider(m.ID))
	for i, n := range u.Nodes {
		path := filepath.Join(m.NodeDir(n.Name), node.KeyFile)
		if _, err := node.ReadConfig(m.NodeDir(n.Name)); err != nil {
			return nil, fmt.Errorf("put the folder of %s here, or for a lost machine its copy. If there is none, give --lost %[1]s: %w", n.Name, err)
		}
		// The old key signs nothing here. But a folder with another key is an old copy, and the true one may have a later book.
		if _, err := node.ListedKey(path, n.Key); err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, fmt.Errorf("put the present folder of %s here. If that is lost, move this one away and give --lost %[1]s: %w", n.Name, err)
		}
		if u.Nodes[i].Key, err = node.NextKey(path); err != nil {
			return nil, err
		}
		u.Nodes[i] = u.Nodes[i].Sealed(m.Secret)
	}
	if u.Key, err = node.NextKey(filepath.Join(m.Dir, pool.ProviderKeyFile)); err != nil {
		return nil, err
	}
	u.Sign(key)
	return u, nil
}
