package mavlink

import (
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueAnUnplannedLandingEndsAFlightAtAStop(t *testing.T) {
	var kept bool
	simulate(t, func(r *rig) {
		r.flight.Volumes = []client.Volume{over(0, 0, 20), over(200, 0, 300), over(0, 0, 900), over(200, 0, 910), over(0, 0, 920)}
		r.run(Bridge{Landings: 2})
		r.trip(10, 0)  // Nobody planned this landing.
		r.trip(10, 20) // It is home to reload.
		kept = r.ends == 0
	})
	known.Issue(t, kept, "the flight is ended with its second trip still to fly")
}

func TestKnownIssueADroneThatBootsAfterAnotherIsLostIsTakenForIt(t *testing.T) {
	var kept bool
	simulate(t, func(r *rig) {
		r.run(Bridge{Landings: 1})
		r.takeOff()
		r.move(17, 10, 0)
		r.sleep(10 * time.Second) // It hovers there unheard, and from now on the rig is a spare on the first pad.
		r.truth, r.armed, r.booted = truth{}, false, time.Now()
		r.trip(35, 0)
		kept = r.ends == 0
	})
	known.Issue(t, kept, "a spare's landing ends the flight of a drone that is in the air")
}

func TestKnownIssueANearSparePassesForTheDroneAtFirst(t *testing.T) {
	var kept bool
	simulate(t, func(r *rig) {
		r.run(Bridge{Landings: 1})
		r.stay(2)
		r.Cleanup(r.spareAt(-10, r.booted))
		r.takeOff()
		kept = !slices.ContainsFunc(r.reports, func(at client.Position) bool {
			return at.Status == client.StatusAirborne && distanceM(at.Point, north(0)) > 1
		})
		r.reports = nil // The rig would fail the test for them.
	})
	known.Issue(t, kept, "a parked spare's place was reported as that of the drone in the air")
}

func TestKnownIssueAnUnsteadyClockOnALinkThatReordersPassesForTwo(t *testing.T) {
	var kept bool
	simulate(t, func(r *rig) {
		r.run(Bridge{})
		r.alter = changing(func(m *common.MessageSystemTime) { m.TimeUnixUsec += uint64(r.steps%2) * 1_000_000 })
		r.delays = func() []int { return []int{2 * (r.steps % 2)} }
		r.takeOff()
		r.stay(15)
		kept = r.declarations == 0
	})
	known.Issue(t, kept, "a lone drone went unreported, and was declared")
}
