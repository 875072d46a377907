package registry

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/remoteid"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

var remoteParties = []string{"a", "b", "c", "d", "e"}

func privateKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

// remotePool applies each command to two copies. The twin is a rival's, so it keeps no audience.
type remotePool struct {
	testing.TB
	*Machine
	twin *Machine
	now  int64
}

func newRemotePool(t testing.TB) *remotePool {
	var members []charter.Provider
	for _, id := range remoteParties {
		public := func(name string) ed25519.PublicKey { return privateKey(name).Public().(ed25519.PublicKey) }
		members = append(members, charter.Provider{ID: id, Key: public(id), Nodes: []charter.Node{{Name: id + "1", PeerAddr: id + ":1", Key: public(id + "1")}}})
	}
	pact, err := charter.New("test", time.Millisecond, members)
	require.NoError(t, err)
	machine := func(provider string) *Machine {
		x, err := index.New(pact)
		require.NoError(t, err)
		return New(x, provider)
	}
	p := &remotePool{t, machine("a"), machine("d"), epoch}
	p.pass(0)
	return p
}

func (p *remotePool) send(party string, command []byte) any {
	p.twin.run(party, command)
	return p.run(party, command)
}

func (p *remotePool) pass(us int64) {
	p.now += us
	for _, party := range slices.Repeat(remoteParties, 2) {
		p.send(party, index.Encode(&index.Clock{Now: p.now, Elapsed: p.now, Heard: p.index.Earliest()}))
	}
	require.Equal(p, p.now, p.index.Now())
}

func (p *remotePool) expel(provider string) {
	a := p.index.Charter().Propose()
	a.Charter.Remove(provider)
	for _, id := range remoteParties[:4] {
		a.Sign(id, privateKey(id))
	}
	v := p.send("a", index.Encode(&index.Amend{Amendment: a, JudgedOn: p.index.Charter().Version})).(*index.Verdict)
	require.False(p, p.IsMember(provider), v.Reason)
}

type subject struct{ provider, name string }

func (p *remotePool) encode(who subject, id index.ID, version string, write *wire.WriteRemote) []byte {
	return Encode(&wire.Command{
		Id: id[:], Manager: who.name, Nonce: make([]byte, nonceBytes), Basis: p.Seq(), Version: version, Now: p.now,
		Action: &wire.Command_WriteRemote{WriteRemote: write},
	})
}

func (p *remotePool) write(who subject, kind remoteid.Kind, id index.ID, version string, x *wire.Extent) *Result {
	return p.send(who.provider, p.encode(who, id, version, &wire.WriteRemote{Kind: kind, Extent: x, Url: "https://u"})).(*Result)
}

// strip is a run of cells along the equator, across the antimeridian. Cells are 1.2 km apart, and neighbours do not touch.
type strip struct{ from, to int }

func (s strip) meets(o strip) bool { return s.from <= o.to && o.from <= s.to }

func (s strip) during(start, end int64) *wire.Extent {
	const cell = 1 << 17
	return &wire.Extent{West: uint32(1<<31 + (s.from-3)*cell), Width: uint32((s.to-s.from)*cell + cell/2), North: cell, Start: start, End: end}
}

type remoteKey struct {
	kind remoteid.Kind
	id   index.ID
}

type modelled struct {
	subject
	strip
	start, end int64
	version    string
	count      uint32
}

// remoteModel is Remote ID's rules on a plain map.
type remoteModel struct {
	*remotePool
	*rand.Rand
	records  map[remoteKey]*modelled
	outcomes map[Outcome]int
}

func (m *remoteModel) expect(key remoteKey, who subject, version string, next *modelled) Outcome {
	old, isSubscription := m.records[key], key.kind == remoteid.Subscription
	switch {
	case !m.IsMember(who.provider):
		return Forbidden
	case next == nil && version == "", next != nil && isSubscription && next.end-next.start > 24*60*minute:
		return Invalid
	case old == nil && version != "":
		return NotFound
	case old == nil:
	case version == "":
		return Conflict
	case old.subject != who:
		return Forbidden
	case version != old.version && next == nil && isSubscription:
		return Invalid
	case version != old.version:
		return Conflict
	case next == nil:
		return Done
	}
	stacked := 0
	for k, other := range m.records {
		holdsMiddle := 2*other.from <= next.from+next.to && next.from+next.to <= 2*other.to
		meanwhile := other.start <= next.end && other.end >= max(next.start, m.now)
		if another := k != key && k.kind == key.kind && other.subject == who; another && holdsMiddle && meanwhile {
			stacked++
		}
	}
	switch movedBack := old == nil || next.start < old.start; {
	case next.start < m.now-5*minute && movedBack, next.end <= max(next.start, m.now):
		return Invalid
	case isSubscription && stacked >= 10:
		return TooMany
	}
	return Done
}

func (m *remoteModel) drawStrip() strip {
	from := m.IntN(5)
	return strip{from, from + m.IntN(4)}
}

func (m *remoteModel) step() {
	subjects := []subject{{"a", "one"}, {"a", "one"}, {"a", "one"}, {"a", "one"}, {"a", "two"}, {"e", "one"}}
	key := remoteKey{remoteid.Kind(m.IntN(2)), index.ID{byte(1 + m.IntN(48))}}
	who, old, version := subjects[int(key.id[0])%len(subjects)], m.records[key], ""
	if old != nil {
		who, version = old.subject, old.version
	}
	next := &modelled{strip: m.drawStrip(), start: m.now + (m.Int64N(16)-7)*minute}
	next.end = next.start + m.Int64N(50)*minute
	switch m.IntN(16) {
	case 0:
		who = subjects[m.IntN(len(subjects))]
	case 1:
		version = []string{"", "stale"}[m.IntN(2)]
	case 2:
		next.end = next.start + 24*60*minute + m.Int64N(2)
	}
	x := next.during(next.start, next.end)
	if m.IntN(8) == 0 {
		next, x = nil, nil
	}
	want, got := m.expect(key, who, version, next), m.write(who, key.kind, key.id, version, x)
	require.Equal(m, want, got.Outcome, got.Reason)
	m.outcomes[want]++
	if want != Done {
		return
	}
	delete(m.records, key)
	if next != nil {
		require.NotEqual(m, version, got.Remote.Version)
		next.subject, next.version, next.count = who, got.Remote.Version, cmp.Or(old, next).count
		m.records[key] = next
	}
	if key.kind == remoteid.Area {
		m.count(cmp.Or(old, next).strip, cmp.Or(next, old).strip, got, who.provider == "a")
	}
}

func (m *remoteModel) count(before, after strip, result *Result, answeredHere bool) {
	want, got := map[index.ID]uint32{}, map[index.ID]uint32{}
	for key, sub := range m.records {
		if near := sub.meets(before) || sub.meets(after); near && key.kind == remoteid.Subscription && sub.end >= m.now {
			sub.count++
			if answeredHere {
				want[key.id] = sub.count
			}
		}
	}
	for _, n := range result.Audience.Notices() {
		got[n.ID] = n.Count
	}
	require.Equal(m, want, got)
}

func (m *remoteModel) compare() {
	require.Len(m, slices.Collect(m.state.Load().remote.All()), len(m.records))
	kind, where, start := remoteid.Kind(m.IntN(2)), m.drawStrip(), m.now+(m.Int64N(40)-20)*minute
	var want, got []string
	for key, r := range m.records {
		require.Equal(m, r.version, m.twin.Remote(key.kind, key.id).Version)
		if count, _ := m.twin.RemoteCount(key.id); key.kind == remoteid.Subscription {
			require.Equal(m, r.count, count)
		}
		if meanwhile := r.end >= start && r.start <= start+minute; meanwhile && key.kind == kind && r.meets(where) {
			want = append(want, r.version)
		}
	}
	for _, r := range m.twin.SearchRemote(kind, where.during(0, 0).Box(), start, start+minute) {
		got = append(got, r.Version)
	}
	require.ElementsMatch(m, want, got)
	require.Equal(m, m.Hash(), m.twin.Hash())
}

func runRemoteModel(t *testing.T, seed uint64) *remoteModel {
	m := &remoteModel{newRemotePool(t), rand.New(rand.NewPCG(seed, 0)), map[remoteKey]*modelled{}, map[Outcome]int{}}
	linger := map[remoteid.Kind]int64{remoteid.Area: 30 * minute, remoteid.Subscription: 5 * minute}
	for round := range 100 {
		for range m.IntN(20) {
			m.step()
		}
		if round == 70 {
			m.expel("e")
		}
		for range 3 { // Each step of pool time drops 16 of a provider's records, and the model drops all at once.
			m.pass(minute / 3)
		}
		maps.DeleteFunc(m.records, func(key remoteKey, r *modelled) bool {
			return r.end+linger[key.kind] <= m.now || round >= 70 && r.provider == "e"
		})
		if m.IntN(10) == 0 {
			require.NoError(t, m.twin.Restore(bytes.NewReader(saved(t, m.Snapshot)), m.Hash()))
		}
		m.compare()
	}
	return m
}

func TestRemoteIDAgainstAModel(t *testing.T) {
	seen := map[Outcome]int{}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { maps.Copy(seen, runRemoteModel(t, seed).outcomes) })
	}
	require.ElementsMatch(t, []Outcome{Done, Invalid, Forbidden, NotFound, Conflict, TooMany}, slices.Collect(maps.Keys(seen)))
}

// The figure changes only with a new format. It must be the same on every processor.
func TestTheHashOfAFixedRemoteIDLogIsFixed(t *testing.T) {
	hash := runRemoteModel(t, 1).state.Load().hash([32]byte{})
	require.Equal(t, "ef513b0fab31db3b12112aaa6112106d371f1c0ea7389d93494dbb8dd99f5829", hex.EncodeToString(hash[:]))
}

func TestADamagedRemoteIDSnapshotChangesNothing(t *testing.T) {
	m := runRemoteModel(t, 2)
	snapshot := saved(t, m.Snapshot)
	for range 100 {
		damaged := slices.Clone(snapshot)
		damaged[m.IntN(len(damaged))] ^= 1 << m.IntN(8)
		_ = m.twin.Restore(bytes.NewReader(damaged), m.Hash()) // It may be another encoding of the same state.
		require.Equal(t, snapshot, saved(t, m.twin.Snapshot))
	}
}

// fill writes records far apart until one is refused for a quota, and returns how many were not.
func (p *remotePool) fill(who subject, kind remoteid.Kind) (n int) {
	for ; ; n++ {
		r := p.write(who, kind, derive("test", le.AppendUint64(nil, p.Seq())), "", strip{n, n}.during(geo.Always, p.now+60*minute))
		if r.Outcome != Done {
			require.Equal(p, TooMany, r.Outcome, r.Reason)
			return n
		}
		require.LessOrEqual(p, n, 20_000)
		if n%100 == 0 {
			p.pass(minute / 60)
		}
	}
}

func TestRemoteIDQuotasBindEachSubjectAndProviderAlone(t *testing.T) {
	for kind, terms := range remoteid.TermsOf {
		p := newRemotePool(t)
		require.Equal(t, terms.PerSubject, p.fill(subject{"e", "one"}, kind))
		require.Equal(t, terms.PerProvider-terms.PerSubject, p.fill(subject{"e", "two"}, kind))
		require.NoError(t, p.Restore(bytes.NewReader(saved(t, p.Snapshot)), p.Hash()))
		require.Zero(t, p.fill(subject{"e", "three"}, kind))

		x := strip{}.during(geo.Always, p.now+60*minute)
		own := p.SearchRemote(kind, x.Box(), p.now, geo.Forever)[0]
		require.Equal(t, Done, p.write(subject{"e", own.Manager}, kind, own.ID, own.Version, x).Outcome, "an update takes no more room")
		rival := p.write(subject{"a", "one"}, kind, index.ID{1}, "", x).Remote

		p.expel("e")
		require.Nil(t, p.Remote(kind, own.ID))
		require.Equal(t, []*remoteid.Record{rival}, p.SearchRemote(kind, x.Box(), p.now, geo.Forever))
		for range terms.PerProvider / 16 {
			p.pass(minute / 600)
		}
		require.Len(t, slices.Collect(p.state.Load().remote.All()), 1)
		require.Equal(t, p.Hash(), p.twin.Hash())
	}
}

func TestARefusedRemoteIDCommandLeavesTheHashTheIndexsOwn(t *testing.T) {
	p, who := newRemotePool(t), subject{"a", "one"}
	good := strip{}.during(p.now, p.now+minute)
	for _, write := range []*wire.WriteRemote{
		{}, {Kind: 2, Extent: good, Url: "https://u"}, {Extent: good, Url: "ftp://u"},
		{Extent: &wire.Extent{South: 1, Start: good.Start, End: good.End}, Url: "https://u"},
		{Extent: &wire.Extent{South: -1 << 31, Start: good.Start, End: good.End}, Url: "https://u"},
		{Extent: strip{}.during(p.now, geo.Forever), Url: "https://u"},
		{Extent: strip{}.during(p.now, 1<<63-1), Url: "https://u"},
		{Kind: remoteid.Subscription, Extent: strip{}.during(1<<63-1, geo.Forever), Url: "https://u"},
		{Kind: remoteid.Subscription, Extent: strip{}.during(-1<<63, 1<<63-1), Url: "https://u"},
	} {
		require.Equal(t, Invalid, p.run("a", p.encode(who, index.ID{1}, "", write)).(*Result).Outcome, write)
	}
	released := p.encode(who, index.ID{1}, "", &wire.WriteRemote{Extent: good, Url: "https://u"})
	released[0] = format3
	require.Equal(t, Invalid, p.run("a", released).(*Result).Outcome)
	require.Equal(t, p.index.Hash(), p.Hash())
}

func TestAFloodOfRemoteIDWritesHoldsUpNeitherARivalNorAFlight(t *testing.T) {
	p := newRemotePool(t)
	x, done := strip{}.during(geo.Always, p.now+minute), 0
	for i := range 1000 {
		if p.write(subject{"e", "one"}, remoteid.Area, index.ID{1, byte(i), byte(i >> 8)}, "", x).Outcome == Done {
			done++
		}
	}
	require.InDelta(t, index.RareDebt/RemoteWork, done, 1)
	require.Equal(t, Done, p.write(subject{"a", "one"}, remoteid.Area, index.ID{2}, "", x).Outcome)
	v := p.run("e", index.Encode(&index.Commit{ID: index.ID{3}, Basis: p.Seq(), Source: index.FromRaw, Plan: diskAt(0)})).(*index.Verdict)
	require.Equal(t, index.Created, v.Outcome, v.Reason)
}

func TestAFlightLeavesRemoteIDAlone(t *testing.T) {
	p, plan := newRemotePool(t), diskAt(0)
	x := extent{box: plan.Box(0), start: geo.Always, end: geo.Forever}
	require.Equal(t, Done, p.write(subject{"a", "one"}, remoteid.Subscription, index.ID{1}, "", x.wire()).Outcome)
	before := p.state.Load().hash([32]byte{})
	v := p.run("b", index.Encode(&index.Commit{ID: index.ID{1}, Basis: p.Seq(), Source: index.FromRaw, Plan: plan})).(*index.Verdict)
	require.Equal(t, index.Created, v.Outcome, v.Reason)
	require.Equal(t, before, p.state.Load().hash([32]byte{}))
	require.Empty(t, p.SearchRemote(remoteid.Area, x.box, geo.Always, geo.Forever))
}

// BenchmarkRemoteID runs beside one subject's full quotas: 10,000 service areas and 5,000 subscriptions.
func BenchmarkRemoteID(b *testing.B) {
	p, who := newRemotePool(b), subject{"a", "one"}
	p.fill(who, remoteid.Area)
	p.fill(who, remoteid.Subscription)
	update := func(kind remoteid.Kind, where strip) func(*testing.B) {
		return func(b *testing.B) {
			r := p.SearchRemote(kind, strip{}.during(0, 0).Box(), p.now, geo.Forever)[0]
			write := &wire.WriteRemote{Kind: kind, Extent: where.during(geo.Always, geo.Forever), Url: "https://u"}
			var ordered time.Duration
			for i := 0; b.Loop(); i++ {
				prepared := p.Prepare("a", p.encode(who, r.ID, r.Version, write))
				began := time.Now()
				result := p.Apply("a", prepared).(*Result)
				ordered += time.Since(began)
				r = result.Remote
				result.Audience.Notices()
				if i%100 == 0 {
					p.pass(minute / 600)
				}
			}
			b.ReportMetric(float64(ordered)/float64(b.N), "ordered-ns/op")
		}
	}
	b.Run("search", func(b *testing.B) {
		for b.Loop() {
			p.SearchRemote(remoteid.Area, strip{}.during(0, 0).Box(), p.now, geo.Forever)
		}
	})
	b.Run("area", update(remoteid.Area, strip{}))
	b.Run("area under all", update(remoteid.Area, strip{0, 5000}))
	b.Run("subscription", update(remoteid.Subscription, strip{}))
}
