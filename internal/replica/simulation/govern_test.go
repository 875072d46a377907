package simulation

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

// learn notes a charter that this node has applied, and returns its roster.
func (n *node) learn(c *charter.Charter) *ledger.Roster {
	w := n.w
	if c.Version > n.saved.Version && !n.savesLate {
		n.saved = c
	}
	if c.Version > w.newest.Version {
		w.logf("charter %d is in force", c.Version)
		w.newest = c
		w.after(w.upTo(time.Second), w.equip)
	}
	return w.rosterOf(c)
}

// pins is the mesh's check of a sender's key. Siblings' keys are sealed, so a trail is believed about them too.
func (n *node) pins(from *node, key ed25519.PrivateKey) bool {
	listed, _ := n.knows().Node(from.name)
	return listed == nil || n.w.trusted || listed.Key.Equal(key.Public())
}

// members returns the nodes that the newest charter lists.
func (w *world) members() []*node {
	return slices.DeleteFunc(slices.Clone(w.all), func(n *node) bool {
		listed, _ := w.newest.Node(n.name)
		return listed == nil
	})
}

// equip starts new nodes and those with a new key, each with the newest charter.
func (w *world) equip() {
	for _, n := range w.members() {
		listed, _ := w.newest.Node(n.name)
		if key := privateKey(listed.URL); !listed.Key.Equal(n.key.Public()) {
			n.crash(false)
			n.key, n.saved = key, w.newest
			n.start()
		} else if n.saved == nil || !n.listedIn(n.saved) {
			n.crash(false)
			n.saved = w.newest
			n.start()
		}
	}
}

func (n *node) listedIn(c *charter.Charter) bool {
	listed, _ := c.Node(n.name)
	return listed != nil
}

// knows returns the newest charter that this node has heard of.
func (n *node) knows() *charter.Charter {
	if n.up() && n.trail != nil && n.trail.Version > n.saved.Version {
		return n.trail
	}
	return n.saved
}

// survey stands in for package node, which each second notes a forfeit, and asks peers for the changes that a node has missed.
func (n *node) survey() {
	n.later(time.Second, n.survey)
	s := n.status()
	if n.forfeitedAt = max(n.forfeitedAt, s.ForfeitedAt); n.forfeitedAt <= s.Certified {
		n.forfeitedAt = 0
	}
	if s.Ready || s.Fetching {
		return
	}
	for _, peer := range n.w.all {
		reached := peer.up() && peer.listedIn(n.knows()) && !n.w.cut[[2]*node{n, peer}] && !n.w.cut[[2]*node{peer, n}]
		if reached && peer.saved.Version > n.knows().Version && n.listedIn(peer.saved) && peer.pins(n, n.key) && n.mayUse(peer.saved) {
			n.trail = peer.saved
			n.do(func(c *core.Core) { c.SetContacts(n.w.rosterOf(n.trail)) })
		}
	}
}

// mayUse is false for a charter that would newly have this node believe one rival alone.
func (n *node) mayUse(c *charter.Charter) bool {
	return len(c.Providers) > 2 || slices.EqualFunc(c.Providers, n.saved.Providers, func(a, b charter.Provider) bool { return a.ID == b.ID })
}

// administer hands the newest charter to the nodes that cannot find it, as the manual says to.
func (w *world) administer() (needed bool) {
	for _, n := range w.members() {
		if n.knows().Version < w.newest.Version {
			w.t.Log("the administrator hands the charter to", n.name)
			n.crash(false)
			n.saved, needed = w.newest, true
			n.start()
		}
	}
	return needed
}

// awaitedRetired returns the nodes that have left the charter, and that this one says it waits for.
func (n *node) awaitedRetired() []*node {
	_, awaited, _ := strings.Cut(n.status().Waiting, "an answer from")
	return slices.DeleteFunc(slices.Clone(n.w.all), func(gone *node) bool {
		return gone.listedIn(n.w.newest) || !strings.Contains(awaited, " "+gone.name+",") && !strings.Contains(awaited, " "+gone.name+" (retired")
	})
}

// lastStored returns the term and index at which a stopped node's log ends.
func (n *node) lastStored() []uint64 {
	store, err := disk.Options{}.Open(n.copyDisk(true), "/log")
	require.NoError(n.w.t, err)
	defer store.Close()
	_, last := store.Bounds()
	if entries, _ := store.Read(last, 0); len(entries) > 0 {
		return []uint64{entries[0].Term, last}
	}
	return []uint64{0, last}
}

// vouchForDisks does as the manual says at the seats that wait for retired nodes: one whose
// disk is in doubt gets a copy of the log that goes furthest of theirs, and each is then trusted.
func (x *nemesis) vouchForDisks() {
	for _, n := range x.members() {
		gone := n.awaitedRetired()
		if len(gone) == 0 {
			continue
		}
		x.t.Log("the administrator trusts the disk of", n.name)
		for _, m := range append(gone, n) {
			m.crash(false)
		}
		n.trustedInDoubt = n.wasSetBack
		// No disk that was wiped or put back may be trusted. Damage is noted by party, so that leaves out other parties' disks.
		if sound := slices.DeleteFunc(slices.Clone(gone), func(m *node) bool { return x.damaged[m.party] && m.party != n.party }); x.damaged[n.party] && len(sound) > 0 {
			furthest := slices.MaxFunc(sound, func(a, b *node) int { return slices.Compare(a.lastStored(), b.lastStored()) })
			n.fs, n.mark, n.trustedInDoubt = furthest.copyDisk(true), mark{}, false
		}
		n.trustDisk = true
		n.start()
		n.trustedInDoubt = false
	}
}

// mend gives the pool time to settle by itself. Only if it does not, and so only
// after a change of roster, does an administrator take the manual's steps.
func (x *nemesis) mend() {
	for tries := 0; tries < 4 && !x.settles(); tries++ {
		if !x.administer() {
			x.vouchForDisks()
		}
	}
}

func (x *nemesis) settles() bool {
	for range 100 {
		if x.run(100 * time.Millisecond); x.settled() {
			return true
		}
	}
	return false
}

func (w *world) amend(through *node, edit func(*charter.Charter)) *fate {
	a := w.newest.Propose()
	edit(a.Charter)
	for _, p := range w.newest.Providers {
		a.Sign(p.ID, privateKey(p.ID))
	}
	return through.submit(&index.Amend{Amendment: a, JudgedOn: w.newest.Version})
}

func (w *world) admit(through *node, id string) {
	w.logf("admit %s", id)
	w.amend(through, func(c *charter.Charter) { c.Providers = append(c.Providers, w.newProvider(id)) })
}

func (w *world) remove(through *node, id string) {
	w.logf("remove %s", id)
	w.amend(through, func(c *charter.Charter) {
		c.Providers = slices.DeleteFunc(c.Providers, func(p charter.Provider) bool { return p.ID == id })
	})
}

func (w *world) update(through *node, party string, edit func([]charter.Node) []charter.Node) {
	u := w.newest.ProposeUpdate(w.newest.Provider(party))
	u.Nodes = edit(u.Nodes)
	u.Sign(privateKey(party))
	through.submit(&index.Update{Update: u, JudgedOn: w.newest.Version})
}

// rotate gives a node a new key, which equip derives from its new URL.
func (w *world) rotate(through, n *node) {
	w.logf("rotate the key of %s", n.name)
	w.update(through, n.party, func(nodes []charter.Node) []charter.Node {
		listed := &nodes[slices.IndexFunc(nodes, func(m charter.Node) bool { return m.Name == n.name })]
		listed.URL = fmt.Sprintf("https://%s-%d", n.name, w.seq)
		listed.Key = publicKey(listed.URL)
		return nodes
	})
}

func (w *world) add(through *node, party, name string) {
	w.logf("add %s", name)
	w.update(through, party, func(nodes []charter.Node) []charter.Node { return append(nodes, w.newNode(party, name)) })
}

func (w *world) retire(through, n *node) {
	w.logf("retire %s", n.name)
	w.update(through, n.party, func(nodes []charter.Node) []charter.Node {
		return slices.DeleteFunc(nodes, func(m charter.Node) bool { return m.Name == n.name })
	})
}

// seatedAsListed reports whether a node sees one seat for each provider, held by a node that is listed.
func (n *node) seatedAsListed() bool {
	c, view := n.w.newest, n.host.Ledger.View()
	return view.Roster.Version == c.Version && len(view.Seats.Outgoing) == 0 && len(view.Seats.Current) == len(c.Providers) &&
		!slices.ContainsFunc(view.Seats.Current, func(s ledger.Seat) bool { return !c.Lists(s.Node) })
}

func (w *world) servedBesides(n *node) bool {
	return slices.ContainsFunc(w.members(), func(m *node) bool { return m != n && m.served })
}

func (w *world) settled() bool {
	return !slices.ContainsFunc(w.members(), func(n *node) bool { return !n.up() || !n.seatedAsListed() || !n.status().Ready })
}

// mayLeave is the API's count of seats, at a node that has the newest charter.
func (n *node) mayLeave(leaves func(charter.Provider, charter.Node) bool) bool {
	next := n.w.newest.Clone()
	next.CertifiedOnly = n.w.certifiedOnly
	for i, p := range next.Providers {
		next.Providers[i].Nodes = slices.DeleteFunc(p.Nodes, func(m charter.Node) bool { return leaves(p, m) })
	}
	return n.w.trusted || !slices.ContainsFunc(n.status().Holders(next.CertifiedOnly), func(seats map[string]string) bool {
		return n.w.newest.CheckSeats(next, seats, ledger.Certifying) != nil
	})
}

// govern changes the roster, whatever faults are under way and whatever changes are on
// their way to the log. Only a departure may come before the last change has moved its seats.
func (x *nemesis) govern() {
	members := x.members()
	through, n := members[x.rand.IntN(len(members))], members[x.rand.IntN(len(members))]
	if leader := x.leader(); leader != nil && leader.listedIn(x.newest) && x.percent(30) {
		n = leader
	}
	if !through.up() {
		return
	}
	view := through.host.Ledger.View()
	leaving := !x.trusted && view.Roster.Version == x.newest.Version && len(view.Seats.Outgoing) == 0 &&
		slices.ContainsFunc(view.Seats.Current, func(s ledger.Seat) bool { return !x.newest.Lists(s.Node) })
	if !leaving && !through.seatedAsListed() {
		return
	}
	x.changes++
	switch kind := x.rand.IntN(5); {
	case kind == 1 && through.mayLeave(func(p charter.Provider, _ charter.Node) bool { return p.ID == n.party }):
		x.remove(through, n.party)
	case kind == 2 && x.servedBesides(n) && through.mayLeave(func(_ charter.Provider, m charter.Node) bool { return m.Name == n.name }):
		x.retire(through, n)
	case leaving:
	case kind == 0 && len(x.newest.Providers) < 6:
		x.admit(through, fmt.Sprintf("p%d-", x.changes))
	case kind == 3:
		x.add(through, n.party, fmt.Sprintf("%sn%d", n.party, x.changes))
	case kind == 4 && !x.trusted:
		x.rotate(through, n)
	}
}
