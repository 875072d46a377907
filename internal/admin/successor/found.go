package successor

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/admin/audit"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/provider/history"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/charter"
)

// Plan is a successor as one provider would found it.
type Plan struct {
	// Copy is the index that it starts from, which came from the folder From.
	*audit.Copy
	From string
	// LeftOut says why any exports' logs could not be used. Their providers are members all the same.
	LeftOut []error
	// Old is the last charter of the old pool, and New the successor's first.
	Old, New *charter.Charter
	// Digest covers the history, the state and the new charter.
	Digest string
	// Unguarded says that the provider is alone, and that a pool which it has left could run again. One notice cannot stop that.
	Unguarded bool

	member  *pool.Member
	oldKey  ed25519.PrivateKey
	newKeys *charter.Update
	head    *wire.Snapshot
	pending []string               // the folders of the nodes that are still in the old pool
	logs    map[string]*audit.Copy // their logs, if sound
}

// Draw verifies the provider's own export and those of the other survivors, and changes nothing.
func Draw(m *pool.Member, others []string) (*Plan, error) {
	if err := requireStopped(m); err != nil {
		return nil, err
	}
	own := filepath.Join(m.Dir, ExportDir)
	charters, err := node.ReadCharters(own)
	if err != nil {
		return nil, fmt.Errorf("run 'airpact successor export' first: %w", err)
	}
	p := &Plan{member: m, logs: map[string]*audit.Copy{}}
	if p.oldKey, err = m.Key(charters.Present); err != nil {
		return nil, fmt.Errorf("the successor has been founded, or the key replaced, since this export: %w", err)
	}
	var exports sources
	var updates []*charter.Update
	for i, dir := range append([]string{own}, others...) {
		u := new(charter.Update)
		if err := node.ReadJSON(filepath.Join(dir, keysFile), u); err != nil {
			return nil, fmt.Errorf("%s is not an export: %w", dir, err)
		}
		if slices.ContainsFunc(updates, func(seen *charter.Update) bool { return seen.Provider == u.Provider }) {
			return nil, fmt.Errorf("%s is a second export of %q: name one of each other survivor", dir, u.Provider)
		}
		updates = append(updates, u)
		if i == 0 {
			exports.add(dir, nil)
		} else {
			exports.addRivals(dir, charters.Present)
		}
	}
	p.newKeys = updates[0]
	best, err := exports.longest()
	if err != nil {
		return nil, err
	}
	p.Copy, p.From, p.LeftOut, p.Old = best.Copy, best.dir, exports.LeftOut, best.Machine.Index().Charter()
	hasForfeited := slices.ContainsFunc(exports.sound, func(s source) bool { return s.Forfeited })
	if p.New, err = p.Old.Succeeded(updates, hasForfeited); err != nil {
		return nil, err
	}
	// A majority can govern the old pool, and needs a successor only if that will never certify again.
	if len(p.New.Providers) >= p.Old.Majority() && !hasForfeited {
		return nil, errors.New("these providers are a majority: start their nodes, and remove the others by an amendment")
	}
	leftBefore, err := node.HasLeftAnEarlierPool(m.Dir, p.Old.Pool, p.oldKey)
	if err != nil {
		return nil, err
	}
	othersCanRun := len(p.Old.Providers)-1 >= p.Old.Majority()
	p.Unguarded = len(p.New.Providers) == 1 && (othersCanRun || leftBefore)
	if err := p.findPending(); err != nil {
		return nil, err
	}
	if err := p.Machine.Index().Succeed(p.New); err != nil {
		return nil, err
	}
	p.head = p.Ledger.Succeed()
	p.Digest = fmt.Sprintf("%x", p.head.Certificate.Point.Chain[:16])
	return p, nil
}

// findPending passes over nodes that an interrupted Found has finished with, and refuses an export that is out of date.
func (p *Plan) findPending() error {
	var nodes sources
	for _, n := range p.New.Provider(p.member.ID).Nodes {
		dir := p.member.NodeDir(n.Name)
		charters, err := node.ReadCharters(dir)
		if err != nil {
			return err
		}
		if listed, _ := charters.Present.Node(n.Name); listed == nil || !listed.Key.Equal(n.Key) {
			p.pending = append(p.pending, dir)
			nodes.add(dir, nil)
		}
	}
	for _, n := range nodes.sound {
		if !p.Covers(n.Copy) {
			return fmt.Errorf("%s has committed entries that the exports lack: export again, and send that to the others", n.dir)
		}
		p.logs[n.dir] = n.Copy
	}
	return nil
}

// Found moves the provider's nodes to the successor, and destroys their old keys and then
// its own. If it is interrupted, the same exports give the same plan, which finishes the job.
func (p *Plan) Found() error {
	for _, dir := range p.pending {
		if err := p.seed(dir); err != nil {
			return fmt.Errorf("%s: %w", dir, err)
		}
	}
	for _, n := range p.New.Provider(p.member.ID).Nodes {
		if _, err := node.ListedKey(filepath.Join(p.member.NodeDir(n.Name), node.KeyFile), n.Key); err != nil {
			return err
		}
	}
	if _, err := p.member.Key(p.New); err != nil {
		return err
	}
	return errors.Join(p.member.RenewCard(p.New), p.member.DestroyFormerKeys()) // Each would still have power in the old pool.
}

// seed sets a node's log aside, and gives it the successor's.
func (p *Plan) seed(dir string) error {
	if err := p.keepHistory(dir); err != nil {
		return fmt.Errorf("keep its history: %w", err)
	}
	log := filepath.Join(dir, node.IndexDir)
	if err := node.SetAside(log); err != nil {
		return err
	}
	if err := errors.Join(durable.MkdirAll(log, 0o700), disk.RemoveMark(log)); err != nil {
		return err
	}
	write, release := p.Machine.Snapshot()
	defer release()
	if err := host.Seed(vfs.Default, log, p.head, write); err != nil {
		return err
	}
	return node.WriteSuccession(dir, p.member.Dir, p.New, p.oldKey, p.newKeys)
}

// keepHistory lists a node's unsigned pages for the successor's snapshot, and adds those that the node had yet to cut.
// A node with no sound log keeps any list that an interrupted Found has made, and fetches the rest from its peers.
func (p *Plan) keepHistory(dir string) error {
	own := p.logs[dir]
	if own == nil || own.Last == 0 {
		return nil
	}
	charters, err := node.ReadCharters(dir)
	if err != nil {
		return err
	}
	machine, err := node.NewIndexMachine(charters.First, "")
	if err != nil {
		return err
	}
	failed := history.Inherit(filepath.Join(dir, node.HistoryDir), machine.Index())
	if err := p.Retrace(own, machine); err != nil {
		return err
	}
	if err := machine.Index().Succeed(p.New); err != nil {
		return err
	}
	write, release := machine.Snapshot()
	defer release()
	return errors.Join(write(io.Discard), failed())
}
