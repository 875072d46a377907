package mavlink

import (
	"testing"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueAnUnplannedLandingEndsAFlightAtAStop(t *testing.T) {
	var kept bool
	simulate(t, func(r *rig) {
		r.flight.Volumes = []client.Volume{over(0, 0, 20), over(200, 0, 300), over(0, 0, 900), over(200, 0, 910), over(0, 0, 920)}
		r.run(Bridge{Landings: 2})
		r.trip(20, 20) // It has forgotten its parcel.
		r.trip(20, 20) // It is home to reload.
		kept = r.ends == 0
	})
	known.Issue(t, kept, "the flight is ended with its second trip still to fly")
}

func TestKnownIssueATwinThatIsFirstHeardOnceADroneIsLostIsTakenForIt(t *testing.T) {
	var kept bool
	simulate(t, func(r *rig) {
		r.run(Bridge{Landings: 1})
		r.takeOff()
		r.move(17, 10, 0)
		r.sleep(30 * time.Second) // It hovers there unheard, and from now on the rig is a spare on the last pad.
		r.truth, r.armed = truth{northM: 350}, false
		r.stay(20)
		kept = r.ends == 0
	})
	known.Issue(t, kept, "a spare's landing ends the flight of a drone that is in the air")
}
