package pool

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/serve/f3548/token"
	"github.com/airpact/airpact/internal/serve/planning"
)

// DefaultRoundTrip is the round trip that a new pool's charter expects.
const DefaultRoundTrip = 30 * time.Millisecond

// Authority is the id of the authority that a pool made by Create names. It
// publishes through the first provider.
const Authority = "airspace-authority"

const loopback = "127.0.0.1"

// ErrNoPool says that a folder holds no pool.
var ErrNoPool = errors.New("no pool is there")

// Options describe a new pool. Only Dir is required.
type Options struct {
	Dir string
	// Port is the first port on each host: its nodes' APIs count up from it, and
	// their ports for peers follow. Zero picks a free range, on loopback only.
	Port int
	// Nodes is the number for each provider; by default 3.
	Nodes int
	// FirstNodes, if set, has the numbers of the first providers. Only the rest then have Nodes.
	FirstNodes []int
	// Regions are the providers; by default Larkmoor's.
	Regions []Region
	// RoundTrip is the charter's; by default DefaultRoundTrip.
	RoundTrip time.Duration
	// Hosts are the machines that the nodes go to, in order and in equal shares;
	// by default loopback.
	Hosts []string
	// Zones says how the nodes are put in zones; by default they name none.
	Zones Zoning
	// TLS has nodes on loopback serve HTTPS too.
	TLS bool
	// PlainOverlap is the charter's setting for the standard's API.
	PlainOverlap bool
	// FlightPlanning makes a pool for InterUSS's test suite, which serves package planning's interface. It gains only that.
	// It is off because any provider's tokens can then file in a rival's name. See journal/flight-planning-interface.md.
	FlightPlanning bool
	// Edit may change the first charter before it is saved.
	Edit func(*charter.Charter)
}

// NodeCounts returns each provider's number of nodes, and their sum.
func (o *Options) NodeCounts() (counts []int, total int, _ error) {
	providers := len(o.Regions)
	if o.Regions == nil {
		providers = len(Larkmoor())
	}
	if len(o.FirstNodes) >= max(1, providers) {
		return nil, 0, fmt.Errorf("there are %d numbers of nodes and only %d providers", len(o.FirstNodes)+1, providers)
	}
	counts = slices.Concat(o.FirstNodes, slices.Repeat([]int{cmp.Or(o.Nodes, 3)}, providers-len(o.FirstNodes)))
	if providers < 1 || providers > charter.MaxProviders || slices.Min(counts) < 1 || slices.Max(counts) > charter.MaxNodes {
		return nil, 0, fmt.Errorf("a pool has 1 to %d providers of 1 to %d nodes each", charter.MaxProviders, charter.MaxNodes)
	}
	for _, count := range counts {
		total += count
	}
	return counts, total, nil
}

// SetNodes takes the numbers of nodes of the first providers. The last number stands for the rest too.
func (o *Options) SetNodes(counts []int) {
	o.FirstNodes, o.Nodes = counts[:len(counts)-1], counts[len(counts)-1]
}

// NewPoolID returns a name with a random ending, so that no signature made in
// one pool is good in another.
func NewPoolID(name string) string { return name + "-" + strings.ToLower(rand.Text()[:12]) }

// Create lays out a new pool, with every provider's keys, and starts nothing.
func Create(o Options) (_ *Pool, err error) {
	if o.Regions == nil {
		o.Regions = Larkmoor()
	}
	o.RoundTrip = cmp.Or(o.RoundTrip, DefaultRoundTrip)
	places, err := o.places()
	if err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(o.Dir, 0o700); err != nil {
		return nil, err
	}
	unlock, err := node.Lock(filepath.Join(o.Dir, lockFile))
	if err != nil {
		return nil, err
	}
	defer unlock()
	if _, err := os.Stat(filepath.Join(o.Dir, node.FirstCharterFile)); err == nil {
		return nil, fmt.Errorf("%s already holds a pool: choose another folder, or remove it", o.Dir)
	}

	var members []*Member
	defer func() {
		for _, m := range members {
			if err != nil {
				_ = os.RemoveAll(m.Dir) // NewMember made it
			}
		}
	}()
	for i, region := range o.Regions {
		m, err := NewMember(filepath.Join(o.Dir, region.ID), region, places[i], Former{})
		if err != nil {
			return nil, fmt.Errorf("provider %s: %w", region.ID, err)
		}
		members = append(members, m)
	}
	if err := o.found(members); err != nil {
		return nil, err
	}
	return Open(o.Dir)
}

// found draws up the first charter. The pool exists once that is in its folder.
func (o *Options) found(members []*Member) error {
	cards := make([]charter.Provider, len(members))
	for i, m := range members {
		if err := node.ReadJSON(filepath.Join(m.Dir, CardFile), &cards[i]); err != nil {
			return err
		}
	}
	name, newKey := "local", token.NewKey
	if o.FlightPlanning {
		name, newKey = planning.PoolName, oneKey()
	}
	first, err := charter.New(NewPoolID(name), o.RoundTrip, cards)
	if err != nil {
		return err
	}
	first.Authorities = []charter.Authority{{ID: Authority, Name: "Airspace Authority", Provider: cards[0].ID}}
	if err := addIssuers(first, members, newKey); err != nil {
		return err
	}
	first.Standard.PlainOverlap = o.PlainOverlap
	if o.Edit != nil {
		o.Edit(first)
	}
	if err := first.Validate(); err != nil {
		return err
	}
	charters := node.Charters{First: first, Present: first}
	for _, m := range members {
		if err := m.Join(charters); err != nil {
			return err
		}
	}
	return charters.Write(o.Dir)
}

// places gives every node of each provider a host and two ports.
func (o *Options) places() (byProvider [][]Place, _ error) {
	counts, total, err := o.NodeCounts()
	if err != nil {
		return nil, err
	}
	places := make([]Place, 0, total)
	hosts, port := o.Hosts, o.Port
	if len(hosts) == 0 {
		hosts = []string{loopback}
		if port, err = FreeRange(port, 2*total); err != nil {
			return nil, err
		}
	} else if port == 0 {
		return nil, errors.New("free ports can be picked only for a local pool: give the first port")
	}
	if len(hosts) > total {
		return nil, fmt.Errorf("there are %d hosts and only %d nodes", len(hosts), total)
	}
	onHost := map[string]int{}
	for p, count := range counts {
		id := o.Regions[p].ID
		if id != filepath.Base(id) || !filepath.IsLocal(id) {
			return nil, fmt.Errorf("%q cannot be a provider's id: use letters, digits and dashes", id)
		}
		for n := range count {
			host := hosts[len(places)*len(hosts)/total]
			places = append(places, Place{Name: fmt.Sprintf("%s-%d", id, n+1), Host: host, APIPort: port + onHost[host], Zone: o.Zones.of(p, n, counts), alwaysTLS: o.TLS})
			onHost[host]++
		}
		byProvider = append(byProvider, places[len(places)-count:])
	}
	for i := range places {
		places[i].PeerPort = places[i].APIPort + onHost[places[i].Host]
	}
	return byProvider, nil
}

// Open reads the pool in a folder, and starts nothing. Its nodes are those of
// the newest charter whose folders are there.
func Open(dir string) (*Pool, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	p := &Pool{Dir: dir}
	if p.Binary, err = os.Executable(); err != nil {
		return nil, err
	}
	if p.Charter, err = newestCharter(dir); err != nil {
		return nil, err
	}
	for _, provider := range p.Charter.Providers {
		if _, err := os.Stat(filepath.Join(dir, provider.ID)); errors.Is(err, os.ErrNotExist) {
			continue // admitted later, and run from elsewhere
		}
		m, err := OpenMember(filepath.Join(dir, provider.ID))
		if err != nil {
			return nil, err
		}
		m.Region, m.MorePolygons = provider.Region, provider.MorePolygons
		p.members = append(p.members, m)
		for _, listed := range provider.Nodes {
			n := &Node{Name: listed.Name, Provider: m.ID, Dir: m.NodeDir(listed.Name), URL: listed.URL, PeerAddr: listed.PeerAddr, pool: p, member: m}
			if _, err := os.Stat(n.Dir); errors.Is(err, os.ErrNotExist) {
				continue // moved to another machine
			}
			if n.config, err = node.ReadConfig(n.Dir); err != nil {
				return nil, err
			}
			p.Nodes = append(p.Nodes, n)
		}
	}
	if len(p.Nodes) == 0 {
		return nil, fmt.Errorf("%s is the folder of one provider or node, not of a whole pool; 'airpact node --dir' runs a node", dir)
	}
	return p, nil
}

func newestCharter(dir string) (*charter.Charter, error) {
	first, err := node.ReadCharter(filepath.Join(dir, node.FirstCharterFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", dir, ErrNoPool)
	} else if err != nil {
		return nil, err
	}
	known := []*charter.Charter{first}
	paths, _ := fs.Glob(os.DirFS(dir), "*/*/"+node.CharterFile)
	for _, path := range paths {
		if c, err := node.ReadCharter(filepath.Join(dir, path)); err == nil && c.Pool == first.Pool {
			known = append(known, c)
		}
	}
	return slices.MaxFunc(known, func(a, b *charter.Charter) int { return cmp.Compare(a.Version, b.Version) }), nil
}
