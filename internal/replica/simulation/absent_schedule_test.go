package simulation

// These schedules keep providers away for long, mostly with the product's own wait before a seat is vacated.

import (
	"slices"
	"testing"
	"time"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/wire"
)

func (w *world) shuffledSeats() []*node {
	seats := slices.DeleteFunc(w.members(), func(n *node) bool { return !n.up() || !n.status().Voter })
	w.rand.Shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
	return seats
}

// Three seats stay sound and in touch, so no fault elsewhere may stop them.
func TestBareMajoritySchedules(t *testing.T) {
	t.Parallel()
	eachSeed(t, 24, func(t *testing.T, seed uint64) {
		w := newPatientPool(t, seed, fifteen)
		w.verbose = effort.Replaying()
		seats := w.shuffledSeats()
		sound, down := seats[:3], w.pick(seats[3].party+" "+seats[4].party)
		w.after(w.upTo(2*time.Second), func() { powerOff(down) })
		for range 6 {
			seat := sound[w.rand.IntN(len(sound))]
			mirror := allBut(w.nodesOf(seat.party), seat)[w.rand.IntN(2)]
			switch w.rand.IntN(5) {
			case 0:
				mirror.crash(w.percent(50))
			case 1:
				mirror.diskUntil = w.now + time.Hour
			case 2:
				mirror.hears = func(*node, *wire.Envelope) bool { return false }
			case 3:
				w.cut[[2]*node{mirror, seat}] = true
			case 4:
				w.rotate(seat, mirror)
			}
			w.run(w.upTo(time.Second))
			w.requireProgress(10*time.Second, sound)
		}
		w.run(2 * time.Second)
		w.remove(sound[0], seats[4].party)
		w.run(time.Second)
		w.requireProgress(10*time.Second, sound)
	})
}

// Two seats move to other machines in an outage, from which some nodes stay away. Later the two
// go back, and meet the third provider alone. The judge fails a second history or a stale read.
func TestStandbySchedules(t *testing.T) {
	t.Parallel()
	eachSeed(t, 24, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, fifteen)
		if w.verbose = effort.Replaying(); seed%2 == 0 { // The other half meet vacancies.
			w.vacateAfter = 0
		}
		w.begin()
		w.run(time.Second)
		seats := w.shuffledSeats()
		movers, third := seats[:2], seats[2]
		goBack := moveToStandby(movers)
		for _, n := range allBut(w.all, movers...) {
			n.crash(n != third)
		}
		away := [][]*node{{third}, allBut(w.nodesOf(third.party), third), nil}[w.rand.IntN(3)]
		start(allBut(w.all, away...))
		w.run(3*time.Second + w.upTo(2*time.Second))

		// The third provider's seat may pass to a node that was away, or be vacated.
		w.stopParty(third.party)
		w.run(w.upTo(8 * time.Second))
		if w.percent(50) {
			w.cutBetween(third.party, movers[0])
			start(away)
			w.run(w.upTo(4 * time.Second))
			w.stopParty(third.party)
			clear(w.cut)
		}
		w.run(time.Second)

		powerOff(w.running())
		w.run(time.Second)
		goBack()
		start(w.pick(movers[0].party + " " + movers[1].party + " " + third.party))
		w.run(5 * time.Second)
		w.startAll()
		w.requireWhole()
	})
}
