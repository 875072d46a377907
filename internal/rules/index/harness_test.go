package index

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/pooltime"
)

// The test pool is five strips, each 20 km wide, side by side east of (0, 0).
// "a" hosts the authority "fire", and "e" may use only priority 0.
var parties = []string{"a", "b", "c", "d", "e"}

const (
	t0      = 1_800_000_000 * second
	minute  = 60 * second
	stripM  = 20_000
	degreeM = 111_195
)

func keyOf(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func member(id string) charter.Provider {
	public := func(name string) ed25519.PublicKey { return keyOf(name).Public().(ed25519.PublicKey) }
	return charter.Provider{
		ID: id, Key: public(id), MaxPriority: 100,
		Nodes: []charter.Node{{Name: id + "-1", PeerAddr: "127.0.0.1:1", Key: public(id + "-1")}},
	}
}

func testCharter(t require.TestingT) *charter.Charter {
	var members []charter.Provider
	for i, id := range parties {
		p := member(id)
		for _, v := range rectangle(float64(i*stripM), 0, stripM, 5*stripM, 0, 1).Polygon {
			p.Region = append(p.Region, [2]float64{v.Lng, v.Lat})
		}
		members = append(members, p)
	}
	members[4].MaxPriority = 0
	c, err := charter.New("test", 30*time.Millisecond, members)
	require.NoError(t, err)
	c.Authorities = []charter.Authority{{ID: "fire", Provider: "a"}}
	return c
}

func at(xM, yM float64) geo.LngLat { return geo.LngLat{Lng: xM / degreeM, Lat: yM / degreeM} }

// rectangle and disc take times after t0.
func rectangle(xM, yM, widthM, heightM float64, start, end int64) geo.Volume {
	return geo.Volume{
		Polygon:  []geo.LngLat{at(xM, yM), at(xM+widthM, yM), at(xM+widthM, yM+heightM), at(xM, yM+heightM)},
		CeilingM: 100, Start: t0 + start, End: t0 + end,
	}
}

func disc(xM, yM, radiusM float64, start, end int64) geo.Volume {
	return geo.Volume{Center: at(xM, yM), RadiusM: radiusM, CeilingM: 100, Start: t0 + start, End: t0 + end}
}

// pad is a small disc in the region of "a".
func pad(start, end int64) geo.Volume { return disc(1000, 1000, 30, start, end) }

func plan(volumes ...geo.Volume) *geo.Plan {
	p, err := geo.NewPlan(volumes)
	if err != nil {
		panic(err)
	}
	return p
}

func idOf(name any) ID {
	sum := sha256.Sum256(fmt.Append(nil, name))
	return NewID(sum[:])
}

func flight(name any, volumes ...geo.Volume) *Commit {
	return &Commit{ID: idOf(name), Plan: plan(volumes...)}
}

func (c *Commit) with(edit func(*Commit)) *Commit {
	next := *c
	edit(&next)
	return &next
}

func (c *Commit) priority(p int) *Commit  { return c.with(func(c *Commit) { c.Priority = p }) }
func (c *Commit) window(us int64) *Commit { return c.with(func(c *Commit) { c.Window = us }) }

func (c *Commit) over(e *Entry) *Commit {
	return c.with(func(c *Commit) { c.IfMatch = e.Token })
}

func (c *Commit) key(entries ...*Entry) *Commit {
	return c.with(func(c *Commit) {
		c.Key = nil
		for _, e := range entries {
			c.Key = append(c.Key, e.Token)
		}
	})
}

func restriction(name any, volumes ...geo.Volume) *Commit {
	return &Commit{ID: idOf(name), Kind: Restriction, Source: FromRaw, Authority: "fire", Plan: plan(volumes...)}
}

// pool drives an index as a replica would.
type pool struct {
	*Index
	t require.TestingT
}

func emptyPool(t require.TestingT, edits ...func(*charter.Charter)) pool {
	c := testCharter(t)
	for _, edit := range edits {
		edit(c)
	}
	x, err := New(c)
	require.NoError(t, err)
	return pool{x, t}
}

// newPool starts at pool time t0.
func newPool(t require.TestingT, edits ...func(*charter.Charter)) pool {
	p := emptyPool(t, edits...)
	p.tick(0)
	return p
}

// tick moves every clock on. The pool is taken to have run meanwhile, so run time gains as much.
func (p pool) tick(sinceT0 int64) {
	s := p.state.Load()
	moves := s.clock.Now != 0 && !s.before4.Load() && t0+sinceT0 > s.clock.Earliest
	if moves {
		s.clock.Run += max(0, t0+sinceT0-s.clock.Earliest-pooltime.LongestStep)
	}
	for range 2 { // Clocks that have jumped are read again before pool time follows.
		for _, member := range p.Charter().Providers {
			if moves { // The rounds add nothing to that.
				s.clock.RunAtRound = s.clock.Run - pooltime.LeastRound
			}
			p.send(member.ID, &Clock{Now: t0 + sinceT0})
		}
		if p.Now() >= t0+sinceT0 {
			return
		}
	}
}

// send applies c, through its encoding, exactly as it is.
func (p pool) send(party string, c Command) *Verdict {
	return p.Apply(party, p.Prepare(party, p.Encode(c))).(*Verdict)
}

// fresh sets c's Basis to the present.
func (p pool) fresh(c Command) Command {
	switch c := c.(type) {
	case *Commit:
		c.Basis = p.Seq()
	case *Activate:
		c.Basis = p.Seq()
	case *Close:
		c.Basis = p.Seq()
	case *Stray:
		c.Basis = p.Seq()
	case *Recover:
		c.Basis = p.Seq()
	case *Terms:
		c.Basis = p.Seq()
	}
	return c
}

// must sends c with a fresh Basis, and checks the outcome.
func (p pool) must(want Outcome, party string, c Command) *Verdict {
	if t, ok := p.t.(testing.TB); ok {
		t.Helper()
	}
	v := p.send(party, p.fresh(c))
	require.Equal(p.t, want.String(), v.Outcome.String(), v.Reason)
	return v
}

// see is must for a commit that takes a ticket.
func (p pool) see(want Outcome, party string, c *Commit) *Verdict {
	c = c.with(func(c *Commit) { c.OutOfLine = true })
	v := p.send(party, p.fresh(c))
	if v.Outcome == Costly {
		p.vouch(parties...)
		p.tick(p.Now() - t0 + second/4)
		v = p.send(party, p.fresh(c))
	}
	require.Equal(p.t, want.String(), v.Outcome.String(), v.Reason)
	return v
}

// vouch sends Surveyed for every open ticket.
func (p pool) vouch(parties ...string) {
	for _, t := range p.state.Load().tickets.open {
		for _, party := range parties {
			p.send(party, &Surveyed{t.number})
		}
	}
}

func (p pool) Check(party string, c *Commit) *Verdict {
	v, _ := p.Reader(context.Background()).Check(party, c)
	return v
}

func (p pool) Key(c *Commit) []Token {
	key, _ := p.Reader(context.Background()).Key(c)
	return key
}

func (p pool) EarliestDelay(party string, c *Commit) (int64, bool) {
	return p.Reader(context.Background()).EarliestDelay(party, c)
}

func (p pool) file(party string, c *Commit) *Entry { return p.must(Created, party, c).Entry }

func (p pool) fly(party string, c *Commit) *Entry {
	return p.must(Done, party, &Activate{ID: p.file(party, c).ID}).Entry
}

func (p pool) amendment(edit func(*charter.Charter)) *Amend {
	a := p.Charter().Propose()
	edit(a.Charter)
	for _, id := range parties[:3] {
		a.Sign(id, keyOf(id))
	}
	return &Amend{a, p.Charter().Version}
}

func (p pool) snapshot() []byte {
	var b bytes.Buffer
	write, release := p.Snapshot()
	defer release()
	require.NoError(p.t, write(&b))
	return b.Bytes()
}

// reload replaces the state by its own snapshot.
func (p pool) reload() { require.NoError(p.t, p.Restore(bytes.NewReader(p.snapshot()), p.Hash())) }

func ids(entries ...*Entry) []ID {
	list := []ID{}
	for _, e := range entries {
		list = append(list, e.ID)
	}
	return list
}

func everywhere(t require.TestingT) *geo.Plan {
	v := disc(50_000, 50_000, 200_000, 0, 1)
	v.Start, v.End = geo.Always, geo.Forever
	area, err := geo.NewArea(v)
	require.NoError(t, err)
	return area
}

// recorder is an Observer.
type recorder struct {
	changes []Change
	resets  []uint64
}

func (r *recorder) Changed(c Change)  { r.changes = append(r.changes, c) }
func (r *recorder) Reset(at Position) { r.resets = append(r.resets, at.Cursor) }
