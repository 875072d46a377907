package simulation

import (
	"testing"
	"time"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/core"
)

// stopGently has a node hand over, stop at any moment of that, and start again.
func (x *nemesis) stopGently() {
	if n := x.target(); n.up() && x.percent(60) {
		x.logf("%s leaves", n.name)
		n.do((*core.Core).Leave)
		n.later(x.upTo(500*time.Millisecond), func() {
			n.crash(false)
			n.start()
		})
	}
}

func (x *nemesis) slowDown() {
	if n := x.target(); x.percent(30) {
		x.logf("slow %s", n.name)
		n.slowBy = x.upTo(150 * time.Millisecond)
		x.after(x.upTo(4*time.Second), func() { n.slowBy = 0 })
	}
}

func TestSchedulesWithHandoversAndSlowNodes(t *testing.T) {
	t.Parallel()
	eachSeed(t, 2, func(t *testing.T, seed uint64) {
		t.Parallel()
		runSchedule(t, seed, effort.Replaying(), (*nemesis).stopGently, (*nemesis).slowDown)
	})
}
