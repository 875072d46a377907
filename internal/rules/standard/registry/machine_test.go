package registry

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/tally"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

const epoch = 1_800_000_000_000_000

func newIndex(t testing.TB, edits ...func(*charter.Charter)) *index.Index {
	key := func(seed byte) ed25519.PublicKey { return bytes.Repeat([]byte{seed}, ed25519.PublicKeySize) }
	pact, err := charter.New("test", time.Millisecond, []charter.Provider{
		{ID: "a", Key: key(1), MaxPriority: 9, Nodes: []charter.Node{{Name: "a1", PeerAddr: "a:1", Key: key(2)}}},
		{ID: "b", Key: key(3), MaxPriority: 9, Nodes: []charter.Node{{Name: "b1", PeerAddr: "b:1", Key: key(4)}}},
	})
	require.NoError(t, err)
	pact.Authorities = []charter.Authority{{ID: "fire", Provider: "a"}}
	for _, edit := range edits {
		edit(pact)
	}
	x, err := index.New(pact)
	require.NoError(t, err)
	return x
}

func newMachine(t testing.TB) *Machine { return New(newIndex(t), "a") }

func (m *Machine) run(party string, command []byte) any {
	return m.Apply(party, m.Prepare(party, command))
}

func saved(t testing.TB, snapshot func() (func(io.Writer) error, func())) []byte {
	var out bytes.Buffer
	write, release := snapshot()
	defer release()
	require.NoError(t, write(&out))
	return out.Bytes()
}

// traffic draws commands of every kind on a few ids in a small sky, most of them good for the state of its machine.
type traffic struct {
	*rand.Rand
	*Machine
	now int64
}

func (w *traffic) volume() geo.Volume {
	start, floorM := w.now+w.Int64N(20)*minute, float64(w.IntN(4)*30)
	return geo.Volume{
		Center: geo.LngLat{Lng: float64(w.IntN(100)) / 10_000, Lat: float64(w.IntN(100)) / 10_000}, RadiusM: 100,
		FloorM: floorM, CeilingM: floorM + 30, Start: start, End: start + 5*minute,
	}
}

func (w *traffic) plan() *geo.Plan {
	plan, _ := geo.NewPlan([]geo.Volume{w.volume(), w.volume(), w.volume()}[w.IntN(3):])
	return plan
}

func (w *traffic) next() (party string, command []byte) {
	id := index.ID{byte(1 + w.IntN(40))}
	party, nonce := string("ab"[id[0]%2]), le.AppendUint64(le.AppendUint64(nil, w.Uint64()), 1)
	c := &wire.Command{Id: id[:], Manager: "uss-" + party, Nonce: nonce, Basis: w.index.Seq()}
	r, sub := w.Reference(id), w.Subscription(id)
	switch roll := w.IntN(20); {
	case roll < 2:
		w.now += minute / 2
		return party, index.Encode(&index.Clock{Now: w.now, Elapsed: w.now, Heard: w.index.Earliest()}) // Its stopwatch vouches for the step.
	case roll < 5:
		commit := &index.Commit{ID: index.ID{99, id[0]}, Basis: c.Basis, Source: index.FromRaw, Plan: w.plan(), Nonce: [16]byte(nonce)}
		if e := w.index.Get(commit.ID); e != nil {
			commit.IfMatch = e.Token
		}
		return party, index.Encode(commit)
	case roll < 6:
		id = StatusID(c.Manager)
		c.Version = w.Status(c.Manager).Version
		c.Action = &wire.Command_SetAvailability{SetAvailability: &wire.SetAvailability{Uss: c.Manager, Availability: wire.Availability(w.IntN(3))}}
	case roll < 9:
		v := w.volume()
		v.RadiusM, v.Start, v.End = 2000, geo.Always, v.End+20*minute
		area, _ := geo.NewArea(v)
		c.Action = &wire.Command_PutSubscription{PutSubscription: &wire.PutSubscription{Area: area.AppendBinary(nil), Now: w.now, Url: "https://u", Intents: true}}
		if sub != nil {
			if c.Version = sub.Version; roll == 6 {
				c.Action = &wire.Command_DeleteSubscription{DeleteSubscription: &wire.DeleteSubscription{}}
			}
		}
	case roll < 11 && r != nil:
		c.Version, c.Action = r.OVN(), &wire.Command_DeleteReference{DeleteReference: &wire.DeleteReference{Constraint: r.IsConstraint()}}
	default:
		if r != nil {
			c.Version = r.OVN()
		}
		c.Action = &wire.Command_PutReference{PutReference: w.reference(id, r != nil, sub != nil)}
	}
	return party, Encode(c)
}

func (w *traffic) reference(id index.ID, exists, subscribed bool) *wire.PutReference {
	put := &wire.PutReference{Plan: w.plan().AppendBinary(nil), Url: "https://u", Constraint: id[0] == 2}
	if put.Constraint {
		return put
	}
	entries, _ := w.index.All()
	for e := range entries {
		if w.IntN(20) > 0 {
			put.Key = append(put.Key, e.Token[:]...)
		}
	}
	if exists {
		put.State = uint32(w.IntN(3))
	}
	if subscribed {
		put.Subscription = id[:]
	} else {
		put.NewSubscription = &wire.ImplicitSubscription{Url: "https://u", Constraints: w.IntN(2) == 0}
	}
	return put
}

func describe(result any) string {
	r, ok := result.(*Result)
	if !ok {
		return result.(*index.Verdict).Outcome.String()
	}
	text := fmt.Sprint(r.Outcome, r.Reason)
	for _, other := range slices.Concat(r.Missing, r.Conflicts) {
		text += other.OVN()
	}
	for _, n := range slices.SortedFunc(slices.Values(r.Audience.Notices()), func(a, b tally.Notice) int { return a.ID.Compare(b.ID) }) {
		text += fmt.Sprint(n.ID, n.Count)
	}
	return text
}

// One machine prepares each command just before it is applied. The other prepares
// long before, and is now and then rebuilt from a snapshot in between.
func TestResultsDependOnlyOnTheLog(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		prompt, early := newMachine(t), newMachine(t)
		w := &traffic{rand.New(rand.NewPCG(rapid.Uint64().Draw(rt, "seed"), 0)), prompt, epoch}
		for range 10 {
			var applies []func()
			for range 1 + w.IntN(40) {
				party, command := w.next()
				prepared, want := early.Prepare(party, command), describe(prompt.run(party, command))
				applies = append(applies, func() { require.Equal(rt, want, describe(early.Apply(party, prepared))) })
			}
			if w.IntN(4) == 0 {
				require.NoError(rt, early.Restore(bytes.NewReader(saved(t, early.Snapshot)), early.Hash()))
			}
			for _, apply := range applies {
				apply()
			}
			require.Equal(rt, prompt.Hash(), early.Hash())
		}
		require.NoError(rt, early.index.Verify())
	})
}

func busyMachine(t testing.TB, edits ...func(*charter.Charter)) (*Machine, *traffic) {
	m := New(newIndex(t, edits...), "a")
	w := &traffic{rand.New(rand.NewPCG(1, 2)), m, epoch}
	for range 400 {
		m.run(w.next())
	}
	s := m.state.Load()
	require.NotZero(t, s.references.Len()*s.subscriptions.Len()*s.statuses.Len())
	return m, w
}

// The figure of a released version never changes. It must be the same on every processor.
func TestTheHashOfAFixedLogIsFixed(t *testing.T) {
	for version, want := range map[versions.Pool]string{
		4: "7561bb53cb673a8bf7cc909ed6f3908c2089c9cfe12d5aff245cccb1cac03b82",
		5: "8019584f9f40f949b0c277f5b01816b6c5d685ae19fc4e9510286c2342ff9a15",
	} {
		m, _ := busyMachine(t, func(c *charter.Charter) { c.SetInForce(version) })
		hash := m.state.Load().hash([32]byte{})
		require.Equal(t, want, hex.EncodeToString(hash[:]), "at pool version %d", version)
	}
}

func TestFormat3KnowsNeitherDownNorAnActivatedStart(t *testing.T) {
	m := newMachine(t)
	replay := func(id index.ID, c *wire.Command) Outcome {
		c.Id, c.Manager, c.Nonce, c.Basis = id[:], "uss", make([]byte, nonceBytes), m.Seq()
		data := Encode(c)
		data[0] = format3
		return m.run("a", data).(*Result).Outcome
	}
	create := func(id byte, state index.State) Outcome {
		return replay(index.ID{id}, &wire.Command{Action: &wire.Command_PutReference{PutReference: &wire.PutReference{
			Plan: diskAt(0).AppendBinary(nil), Url: "https://u", State: uint32(state), NewSubscription: &wire.ImplicitSubscription{Url: "https://u"},
		}}})
	}
	down := &wire.SetAvailability{Uss: "uss", Availability: wire.Availability_Down}
	require.Equal(t, Done, replay(StatusID("uss"), &wire.Command{Action: &wire.Command_SetAvailability{SetAvailability: down}}))
	require.Equal(t, Invalid, create(1, index.Activated))
	require.Equal(t, Done, create(2, index.Accepted))
}

func TestWithNoRecordsItIsTheIndex(t *testing.T) {
	m, bare := newMachine(t), newIndex(t)
	command := index.Encode(&index.Commit{ID: index.ID{1}, Source: index.FromRaw, Plan: (&traffic{Rand: rand.New(rand.NewPCG(1, 2))}).plan()})
	require.Equal(t, bare.Apply("a", bare.Prepare("a", command)), m.run("a", command))
	require.Equal(t, bare.Hash(), m.Hash())
	require.Equal(t, saved(t, bare.Snapshot), saved(t, m.Snapshot))

	busy, _ := busyMachine(t)
	require.NoError(t, busy.Restore(bytes.NewReader(saved(t, bare.Snapshot)), bare.Hash()))
	require.Equal(t, bare.Hash(), busy.Hash())
}

func TestADamagedSnapshotChangesNothing(t *testing.T) {
	from, w := busyMachine(t)
	to := newMachine(t)
	snapshot, want, before := saved(t, from.Snapshot), from.Hash(), to.Hash()
	require.Error(t, to.Restore(bytes.NewReader(saved(t, from.index.Snapshot)), want))
	for range 300 {
		damaged := slices.Clone(snapshot)
		damaged[w.IntN(len(damaged))] ^= 1 << w.IntN(8)
		if to.Restore(bytes.NewReader(damaged), want) == nil { // Another encoding of the same state.
			require.Equal(t, snapshot, saved(t, to.Snapshot))
			to.Reset()
		}
		require.Error(t, to.Restore(bytes.NewReader(snapshot[:w.IntN(len(snapshot))]), want))
		require.Equal(t, before, to.Hash())
	}
}

func TestADelayedFirstTryCannotLand(t *testing.T) {
	m := newMachine(t)
	w, id := &traffic{rand.New(rand.NewPCG(1, 2)), m, epoch}, index.ID{1}
	c := &wire.Command{Id: id[:], Manager: "u", Nonce: id[:], Action: &wire.Command_PutReference{PutReference: w.reference(id, false, false)}}
	first := Encode(c)
	require.Equal(t, Forbidden, m.run("stranger", first).(*Result).Outcome)
	c.Version, c.Basis = m.run("a", first).(*Result).Reference.OVN(), m.index.Seq()
	c.Basis, c.Action = m.index.Seq(), &wire.Command_DeleteReference{DeleteReference: &wire.DeleteReference{}}
	require.Equal(t, Forbidden, m.run("b", Encode(c)).(*Result).Outcome, "a rival names the manager")
	require.Equal(t, Done, m.run("a", Encode(c)).(*Result).Outcome)
	require.Equal(t, Again, m.run("a", first).(*Result).Outcome)
	require.Nil(t, m.Reference(id))
}

func TestATombstoneLastsAsLongAsItsSuffixCouldComeBack(t *testing.T) {
	m := newMachine(t)
	w, id := &traffic{rand.New(rand.NewPCG(1, 2)), m, epoch}, index.ID{1}
	at := func(minutes int64) {
		w.now = epoch + minutes*minute
		for _, party := range []string{"a", "b", "a"} { // A clock that has jumped is read again before pool time follows.
			m.run(party, index.Encode(&index.Clock{Now: w.now}))
		}
	}
	create := func(suffixMinutes int64) Outcome {
		v, ms := w.volume(), (epoch+suffixMinutes*minute)/1000
		v.Start, v.End = w.now, w.now+minute
		plan, _ := geo.NewPlan([]geo.Volume{v})
		put := &wire.PutReference{Plan: plan.AppendBinary(nil), Url: "https://u", OvnSuffix: fmt.Sprintf("%08x-%04x-7000-8000-000000000000", ms>>16, ms&0xffff)}
		return m.run("a", Encode(&wire.Command{
			Id: id[:], Manager: "u", Nonce: id[:], Basis: m.index.Seq(), Action: &wire.Command_PutReference{PutReference: put},
		})).(*Result).Outcome
	}
	at(0)
	require.Equal(t, Again, create(11), "its tombstone would last too long")
	require.Equal(t, Done, create(0))
	at(9)
	require.Nil(t, m.Reference(id), "it has ended")

	restored := newMachine(t)
	require.NoError(t, restored.Restore(bytes.NewReader(saved(t, m.Snapshot)), m.Hash()))
	m = restored
	require.Equal(t, Invalid, create(0))
	at(10)
	require.Zero(t, m.state.Load().tombstones.Len())
	require.Equal(t, Invalid, create(0))
	require.Equal(t, Done, create(10))
}

func TestDamagedCommandsLeaveASoundState(t *testing.T) {
	m, w := busyMachine(t)
	for range 20_000 {
		party, command := w.next()
		if command[0] == Format {
			for range w.IntN(4) {
				command[1+w.IntN(len(command)-1)] = byte(w.Uint32())
			}
		}
		m.run(party, command)
	}
	require.NoError(t, m.index.Verify())
	require.NoError(t, newMachine(t).Restore(bytes.NewReader(saved(t, m.Snapshot)), m.Hash()))
}

// A key that is complete for the probe is then complete for the plan.
func TestAProbeHoldsItsPlan(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(rt, "seed"), 0))
		lng, lat, size := []float64{0, 179.99}[rng.IntN(2)], []float64{0, 60, -84, 89}[rng.IntN(4)], []float64{0.001, 0.1, 0.9}[rng.IntN(3)]
		var volumes, dots []geo.Volume
		for i := range 1 + rng.IntN(100) {
			v := geo.Volume{FloorM: float64(i), CeilingM: float64(i + 1), Start: int64(i), End: int64(i + 1)}
			for range 3 {
				at := geo.LngLat{Lng: lng + size*rng.Float64(), Lat: lat + size*rng.Float64()}
				if at.Lng > 180 {
					at.Lng -= 360
				}
				v.Polygon, dots = append(v.Polygon, at), append(dots, geo.Volume{Center: at, RadiusM: 0.02, CeilingM: 1, End: 1})
			}
			volumes = append(volumes, v)
		}
		plan, err := geo.NewPlan(volumes)
		if err != nil {
			rt.Skip("a triangle is flat")
		}
		q, err := newProbe(plan)
		require.NoError(rt, err)
		for _, dot := range dots {
			corner, err := geo.NewArea(dot)
			require.NoError(rt, err)
			require.True(rt, q.meets(corner), "%+v", dot.Center)
		}
	})
}

func TestAProviderHasOnlySoManyWideSubscriptions(t *testing.T) {
	m := newMachine(t)
	for _, party := range []string{"a", "b"} {
		m.run(party, index.Encode(&index.Clock{Now: epoch}))
	}
	made := uint64(0)
	subscribe := func(party string, radiusM float64) Outcome {
		area, err := geo.NewArea(geo.Volume{RadiusM: radiusM, CeilingM: 100, Start: geo.Always, End: geo.Forever})
		require.NoError(t, err)
		made++
		id, put := derive("", le.AppendUint64(nil, made)), &wire.PutSubscription{Area: area.AppendBinary(nil), Now: epoch, Url: "https://u", Intents: true}
		c := &wire.Command{Id: id[:], Nonce: id[:], Manager: "u", Basis: m.index.Seq(), Action: &wire.Command_PutSubscription{PutSubscription: put}}
		return m.run(party, Encode(c)).(*Result).Outcome
	}
	for i := range maxWide {
		require.Equal(t, Done, subscribe("a", 7000+float64(i)))
	}
	require.Equal(t, Forbidden, subscribe("a", 6000))
	restored := newMachine(t)
	require.NoError(t, restored.Restore(bytes.NewReader(saved(t, m.Snapshot)), m.Hash()))
	m = restored
	require.Equal(t, Forbidden, subscribe("a", 6000))
	require.Equal(t, Done, subscribe("a", 4000))
	require.Equal(t, Done, subscribe("a", 7000))
	require.Equal(t, Done, subscribe("b", 6000))
}
