package simulation

import (
	"testing"
	"time"
)

// c0 has one mirror and two rivals, so it cannot give notice until a keeper is back, and needs none with a fourth seat.
func TestAPoolThatWaitsForANoticeResumesByItself(t *testing.T) {
	t.Parallel()
	for name, back := range map[string]string{"its mirror": "c2", "a fourth seat": "d0", "both mirrors of a rival": "d1 d2"} {
		for _, harm := range []string{"crash", "power cut", "wipe"} {
			t.Run(name+" after a "+harm, func(t *testing.T) {
				t.Parallel()
				eachSeed(t, 750, func(t *testing.T, seed uint64) {
					w := newPatientPool(t, seed, fifteen)
					for _, n := range w.pick("c2 d e") {
						n.crash(harm != "crash")
					}
					w.run(time.Second)
					w.requireNoService(2*time.Second + w.upTo(6*time.Second))
					for _, n := range w.pick(back) {
						if harm == "wipe" {
							n.wipe()
						}
						n.start()
					}
					w.requireProgress(10*time.Second, w.running())
					w.startAll()
					w.requireWhole()
				})
			})
		}
	}
}
