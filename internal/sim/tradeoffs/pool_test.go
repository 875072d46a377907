package tradeoffs

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/charter"
	"github.com/airpact/airpact/internal/index"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/disk"
)

const providers = 5

// confirmation is the second phase's record. It costs the index nothing.
const confirmation = 0xff

type machine struct {
	*index.Index
	orderedNanos atomic.Int64
}

func (m *machine) Prepare(party string, command []byte) any {
	if command[0] == confirmation {
		return nil
	}
	return m.Index.Prepare(party, command)
}

func (m *machine) Apply(party string, prepared any) any {
	if prepared == nil {
		return &index.Verdict{Outcome: index.Done}
	}
	began := time.Now()
	defer func() { m.orderedNanos.Add(int64(time.Since(began))) }()
	return m.Index.Apply(party, prepared)
}

func (m *machine) Hash() (sum [32]byte) {
	if *trusted {
		return sum
	}
	return m.Index.Hash()
}

// group is one log, with a seat at every provider.
type group struct {
	members      []*member // by provider, then by node
	byName       map[string]*member
	acknowledged atomic.Uint64
	stop         func()
}

type member struct {
	*replica.Replica
	g         *group
	name      string
	provider  int
	machine   *machine
	links     map[string]chan parcel
	listening atomic.Bool
	dead      atomic.Bool
	onMessage func(string, []byte)
	onDown    func(string)

	sent, received, sentBytes atomic.Int64
}

type parcel struct {
	at   time.Time
	data []byte
}

func (m *member) Listen(onMessage func(string, []byte), onDown func(string), _ func(string, net.Conn)) {
	m.onMessage, m.onDown = onMessage, onDown
	m.listening.Store(true)
}

func (m *member) Dial(context.Context, string) (net.Conn, error) { return nil, errors.ErrUnsupported }

func (m *member) Send(to string, data []byte) {
	if m.dead.Load() {
		return
	}
	delay := 100 * time.Microsecond
	if m.g.byName[to].provider != m.provider {
		delay = *trip/2 + rand.N(*trip/20)
	}
	m.sent.Add(1)
	m.sentBytes.Add(int64(len(data)))
	select {
	case m.links[to] <- parcel{time.Now().Add(delay), data}:
	default:
	}
}

func (m *member) carry(ctx context.Context, to *member) {
	for link := m.links[to.name]; ; {
		select {
		case <-ctx.Done():
			return
		case p := <-link:
			if time.Sleep(time.Until(p.at)); to.listening.Load() && !to.dead.Load() {
				to.received.Add(1)
				to.onMessage(m.name, p.data)
			}
		}
	}
}

func keyOf(name string) ed25519.PrivateKey {
	sum := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(sum[:])
}

func publicKeyOf(name string) ed25519.PublicKey { return keyOf(name).Public().(ed25519.PublicKey) }

func (g *group) found(t *testing.T) (*charter.Charter, *replica.Roster) {
	roster := &replica.Roster{Version: 1, RoundTrip: *trip}
	var listed []charter.Provider
	for i := range providers {
		id := string(rune('a' + i))
		party, provider := replica.Party{ID: id}, charter.Provider{ID: id, Name: id, Key: publicKeyOf(id)}
		for j := range *nodes {
			m := &member{g: g, name: fmt.Sprint(id, j), provider: i, links: map[string]chan parcel{}}
			g.members, g.byName[m.name] = append(g.members, m), m
			party.Nodes = append(party.Nodes, replica.Node{Name: m.name, Key: publicKeyOf(m.name)})
			provider.Nodes = append(provider.Nodes, charter.Node{Name: m.name, PeerAddr: m.name + ":1", URL: "https://" + m.name, Key: publicKeyOf(m.name)})
		}
		roster.Parties, listed = append(roster.Parties, party), append(listed, provider)
	}
	first, err := charter.New("tradeoffs", *trip, listed)
	require.NoError(t, err)
	first.Quotas.WritesPerSecond *= 10 // pool time stands still here
	return first, roster
}

func openGroup(t *testing.T) *group {
	g := &group{byName: map[string]*member{}}
	first, roster := g.found(t)
	root, err := os.MkdirTemp(*folder, "tradeoffs")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var carriers sync.WaitGroup
	for _, m := range g.members {
		for _, to := range g.members {
			m.links[to.name] = make(chan parcel, 4096)
		}
		for _, to := range g.members {
			carriers.Go(func() { m.carry(ctx, to) })
		}
		x, err := index.New(first)
		require.NoError(t, err)
		m.machine = &machine{Index: x}
		m.Replica, err = replica.Open(replica.Config{
			Group: root, Node: m.name, Key: keyOf(m.name), Dir: root + "/" + m.name, Machine: m.machine,
			Roster: func() *replica.Roster { return roster }, Network: m, Trusted: *trusted,
		})
		require.NoError(t, err)
	}
	g.stop = func() {
		for _, m := range g.members {
			require.NoError(t, errors.Join(m.Close(), disk.RemoveMark(root+"/"+m.name)))
		}
		cancel()
		carriers.Wait()
		require.NoError(t, os.RemoveAll(root))
	}
	for _, m := range g.members {
		for s := m.Status(); !s.Ready || !s.Voter && m.name[1] == '0'; s = m.Status() {
			time.Sleep(10 * time.Millisecond)
		}
	}
	return g
}

// openLedBy founds a log again and again until the wanted provider wins its first election.
func openLedBy(t *testing.T, provider int) *group {
	for {
		g := openGroup(t)
		if g.leader().provider == provider {
			return g
		}
		g.stop()
	}
}

func (g *group) leader() *member {
	for ; ; time.Sleep(time.Millisecond) {
		for _, m := range g.members {
			if !m.dead.Load() && m.Status().IsLeader {
				return m
			}
		}
	}
}

// kill ends a provider, silently or with its connections breaking.
func (g *group) kill(provider int, silently bool) {
	victims := g.members[provider**nodes:][:*nodes]
	for _, m := range victims {
		m.dead.Store(true)
	}
	if time.Sleep(*trip); silently {
		return
	}
	for _, other := range g.members {
		for _, m := range victims {
			other.onDown(m.name)
		}
	}
}
