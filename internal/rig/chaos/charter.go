package chaos

// This file changes the charter while the pool runs, as governance.md says to.

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/airpact/airpact/internal/admin/pool"
)

// amendPatience is how long a change is tried beside other faults, which may leave no majority for it.
const amendPatience = 2 * time.Second

func (c *cluster) member(provider string) (*pool.Member, error) {
	return pool.OpenMember(filepath.Join(c.pool.Dir, provider))
}

func (c *cluster) changeCharter(ctx context.Context) {
	c.changeCharterAt(ctx, oneOf(c.random, c.providers...))
}

// changeCharterAt has a provider amend a quota or replace its key. The change may or may not be made.
func (c *cluster) changeCharterAt(ctx context.Context, provider string) {
	ctx, cancel := context.WithTimeout(ctx, amendPatience)
	defer cancel()
	signers, amend := shuffled(c.random, c.providers)[:len(c.providers)/2+1], c.random.IntN(2) == 0
	m, err := c.member(provider)
	if err != nil {
		c.must(err)
		return
	}
	if amend {
		c.noteChange(charterChange{signers: signers})
		c.journal.fault("amend the charter, signed by %v", signers)
		err = c.amend(ctx, m, signers)
	} else {
		c.noteChange(charterChange{provider: provider})
		c.journal.fault("replace the key of %s", m.ID)
		err = m.RotateKey(ctx)
	}
	if err != nil {
		c.journal.say("  it may not have been made: %v", err)
	}
}

func (c *cluster) amend(ctx context.Context, proposer *pool.Member, signers []string) error {
	present, err := proposer.Charter(ctx)
	if err != nil {
		return err
	}
	amendment := present.Propose()
	amendment.Charter.Quotas.StoredMiB++
	for _, id := range signers {
		m, err := c.member(id)
		if err != nil {
			return err
		}
		key, err := m.Key(present)
		if err != nil {
			return err
		}
		amendment.Sign(id, key)
	}
	_, err = proposer.Amend(ctx, amendment)
	return err
}

// replaceNode gives a node of a whole pool a new key, or retires it and enrols another
// under its name and addresses. The round's other faults meet it as it joins.
func (c *cluster) replaceNode(ctx context.Context) {
	n := c.victims(ctx, 1)[0]
	m, err := c.member(n.Provider)
	if c.must(err); err != nil || len(c.pool.NodesOf(n.Provider)) < 3 || c.minority() == 0 {
		return
	}
	c.damaged = append(c.damaged, n)
	c.noteChange(charterChange{provider: n.Provider})
	if c.random.IntN(3) == 0 {
		c.journal.fault("kill %s and replace its key", n.Name)
		c.kill(n)
		err = m.RotateNodeKey(ctx, n.Name)
	} else {
		c.journal.fault("retire %s, and enrol a new node in its place", n.Name)
		err = c.enrolAgain(ctx, m, n)
	}
	if err != nil {
		c.journal.fail("charter", "%s could not be replaced in a whole pool: %v", n.Name, err)
	}
	c.start(n)
}

const retiredSuffix = "-retired-"

func (c *cluster) enrolAgain(ctx context.Context, m *pool.Member, n *pool.Node) error {
	place, err := placeOf(n)
	if err != nil {
		return err
	}
	c.retired = n
	defer func() { c.retired = nil }()
	if err := m.RetireNode(ctx, n.Name); err != nil {
		return err
	}
	if !await(ctx, recoveryLimit, func() bool { return c.votesAmong(ctx, without(c.pool.NodesOf(n.Provider), n)) }) {
		return errors.New("no sibling took its seat")
	}
	c.reboot(n)
	if err := os.Rename(n.Dir, n.Dir+retiredSuffix+time.Now().UTC().Format("150405.000")); err != nil { // for its log
		return err
	}
	c.noteChange(charterChange{provider: n.Provider})
	return errors.Join(m.EnrolNode(ctx, place), c.connect(n))
}

func placeOf(n *pool.Node) (pool.Place, error) {
	api, apiErr := netip.ParseAddrPort(strings.TrimPrefix(n.URL, "http://"))
	peers, peersErr := netip.ParseAddrPort(n.PeerAddr)
	return pool.Place{Name: n.Name, Host: api.Addr().String(), APIPort: int(api.Port()), PeerPort: int(peers.Port()), Zone: n.Zone()}, errors.Join(apiErr, peersErr)
}
