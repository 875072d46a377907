package mavlink

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3"
	"github.com/bluenviron/gomavlib/v3/pkg/dialect"
	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/frame"
	"github.com/bluenviron/gomavlib/v3/pkg/streamwriter"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueAnUnsignedFrameSpeaksForADroneThatSigns(t *testing.T) {
	var kept bool
	simulate(t, func(r *rig) {
		near, far := net.Pipe()
		port, err := open(gomavlib.EndpointCustomClient{Connect: func(context.Context) (net.Conn, error) { return near, nil }})
		require.NoError(r, err)
		defer port.Close()
		isHeard := func(key *frame.V2Key) bool {
			frames := &frame.Writer{ByteWriter: far, DialectRW: &dialect.ReadWriter{Dialect: spoken}}
			sender := streamwriter.Writer{FrameWriter: frames, Version: streamwriter.V2, SystemID: system, ComponentID: 1, Key: key}
			require.NoError(r, errors.Join(frames.DialectRW.Initialize(), frames.Initialize(), sender.Initialize()))
			require.NoError(r, sender.Write(&common.MessageHeartbeat{SystemStatus: common.MAV_STATE_STANDBY}))
			select {
			case <-port.Frames():
				return true
			case <-time.After(time.Second):
				return false
			}
		}
		require.True(r, isHeard(frame.NewV2Key([]byte("the fleet's key"))))
		kept = !isHeard(nil)
	})
	known.Issue(t, kept, "an unsigned heartbeat is taken for that of a drone that signs its frames")
}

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
