package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/rules/charter"
)

// These schedules keep three seats sound and in touch, with the product's own wait before a seat is vacated.
// Faults of the other two providers pile up and are never healed, and the three must serve after each one.

// minority causes faults outside three sound seats.
type minority struct {
	*world
	sound, harmed []*node
	changes       int // of the charter, so far
}

func (m *minority) strike() {
	n := m.harmed[m.rand.IntN(len(m.harmed))]
	victims := []*node{n}
	if m.percent(50) {
		victims = m.nodesOf(n.party)
	}
	switch kind := m.rand.IntN(8); kind {
	case 0, 1:
		m.logf("cut %d nodes of %s, outward %v", len(victims), n.party, kind == 0)
		m.cutOneWay(victims, kind == 0, []int{100, 50}[m.rand.IntN(2)])
	case 2:
		m.logf("hang %d disks of %s", len(victims), n.party)
		for _, v := range victims {
			v.diskUntil, v.silentAt = m.now+time.Hour, cmp.Or(v.silentAt, m.now+3*time.Second)
		}
	case 3:
		m.logf("slow %d disks of %s", len(victims), n.party)
		for _, v := range victims {
			v.syncTakes, v.cachesWrites = m.upTo(2900*time.Millisecond), true
		}
	case 4:
		m.logf("move %d nodes of %s to standby machines", len(victims), n.party)
		goBack := moveToStandby(victims)
		start(victims)
		m.run(m.upTo(4 * time.Second))
		goBack()
		start(victims)
	case 5:
		powerOff(victims)
	case 6:
		powerOff(m.harmed)
	case 7:
		start(victims)
	}
}

func (m *minority) cutOneWay(victims []*node, outward bool, percent int) {
	for _, v := range victims {
		for _, other := range allBut(m.all, victims...) {
			link := [2]*node{other, v}
			if outward {
				link = [2]*node{v, other}
			}
			m.cut[link] = m.cut[link] || m.percent(percent)
		}
	}
}

// govern makes a change of the charter that leaves the three a majority.
func (m *minority) govern() {
	through := m.sound[m.rand.IntN(len(m.sound))]
	others := allBut(m.members(), m.sound...)
	n := others[m.rand.IntN(len(others))]
	m.changes++
	switch m.rand.IntN(4) {
	case 0:
		m.rotate(through, n)
	case 1:
		m.add(through, n.party, fmt.Sprintf("%sn%d", n.party, m.changes))
	case 2:
		if through.mayLeave(func(_ charter.Provider, listed charter.Node) bool { return listed.Name == n.name }) {
			m.retire(through, n)
		}
	case 3:
		if slices.Contains(m.harmed, n) && through.mayLeave(func(p charter.Provider, _ charter.Node) bool { return p.ID == n.party }) {
			m.remove(through, n.party)
		}
	}
}

// awaitedSync returns the longest sync of a seat that is too quick to be excused. An entry that
// comes during one sync waits for that to end, before its own begins.
func (m *minority) awaitedSync() (longest time.Duration) {
	for _, n := range m.harmed {
		if n.up() && n.status().Voter && n.syncTakes < 500*time.Millisecond {
			longest = max(longest, n.syncTakes)
		}
	}
	return longest
}

// This is why the schedules allow for such a sync: an answer within 500 ms would have to give up the tier.
func TestAFourthSeatThatIsTooQuickToBeExcusedAddsTwoSyncsAtMost(t *testing.T) {
	const sync = 250 * time.Millisecond
	w := newPatientPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	rest := w.followers()
	powerOff(rest[:1])
	rest[1].syncTakes, rest[1].cachesWrites = sync, true
	var longest time.Duration
	for range 20 {
		f := w.requireAnswer(rest[2])
		require.True(t, f.certified)
		longest = max(longest, f.took)
	}
	require.Greater(t, longest, 500*time.Millisecond)
	require.Less(t, longest, 2*sync+2*w.roundTrip)
}

func TestSoundMajoritySchedules(t *testing.T) {
	t.Parallel()
	eachSeed(t, 24, func(t *testing.T, seed uint64) {
		w := newPatientPool(t, seed, shape{parties: 5, nodes: 2 + int(seed%2), roundTrip: 30 * time.Millisecond})
		seats := w.shuffledSeats()
		m := &minority{world: w, sound: seats[:3], harmed: w.pick(seats[3].party + " " + seats[4].party)}
		for round := range 8 {
			m.strike()
			w.run(w.upTo(time.Second))
			if w.percent(40) {
				m.govern()
			}
			lasts := 2 * time.Second
			if round == 2 && seed%8 == 7 {
				lasts += core.VacateAfter
			}
			require.Less(t, w.longestStall(lasts), 9*time.Second)
			w.requireAnswersIn(500*time.Millisecond+m.awaitedSync(), 9*time.Second, m.sound)
		}
	})
}
