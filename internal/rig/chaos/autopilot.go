package chaos

// This file is an autopilot for the MAVLink bridge to follow. It only goes up and down.

import (
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/frame"
	"github.com/bluenviron/gomavlib/v3/pkg/message"

	"github.com/airpact/airpact/client"
)

const (
	autopilotSystem = 1
	telemetryEvery  = 200 * time.Millisecond
	padAboveSeaM    = 300
)

// autopilot is a mavlink.Link.
type autopilot struct {
	frames   chan frame.Frame
	pad      client.LngLat
	booted   time.Time
	upM      float64
	sequence byte
}

func newAutopilot(pad client.LngLat) *autopilot {
	return &autopilot{frames: make(chan frame.Frame, 100), pad: pad, booted: time.Now().Add(-time.Minute)}
}

func (a *autopilot) Frames() <-chan frame.Frame { return a.frames }
func (*autopilot) Send(byte, message.Message)   {}
func (*autopilot) Refuses(byte) bool            { return false }

// step climbs at a rate for telemetryEvery, and says so. At zero the drone is parked.
func (a *autopilot) step(climbMS float64) {
	a.upM += climbMS * telemetryEvery.Seconds()
	heartbeat, landed := &common.MessageHeartbeat{SystemStatus: common.MAV_STATE_STANDBY}, common.MAV_LANDED_STATE_ON_GROUND
	if climbMS != 0 {
		heartbeat = &common.MessageHeartbeat{SystemStatus: common.MAV_STATE_ACTIVE, BaseMode: common.MAV_MODE_FLAG_SAFETY_ARMED}
		landed = common.MAV_LANDED_STATE_IN_AIR
	}
	now := time.Now()
	up, lng, lat, heightMM := now.Sub(a.booted), int32(a.pad[0]*1e7), int32(a.pad[1]*1e7), int32((padAboveSeaM+a.upM)*1000)
	for _, m := range []message.Message{
		heartbeat,
		&common.MessageSystemTime{TimeUnixUsec: uint64(now.UnixMicro()), TimeBootMs: uint32(up.Milliseconds())},
		&common.MessageGpsRawInt{TimeUsec: uint64(up.Microseconds()), FixType: common.GPS_FIX_TYPE_3D_FIX, Lat: lat, Lon: lng, Alt: heightMM},
		&common.MessageExtendedSysState{LandedState: landed},
		&common.MessageGlobalPositionInt{TimeBootMs: uint32(up.Milliseconds()), Lat: lat, Lon: lng, Alt: heightMM, Vz: int16(-climbMS * 100)},
	} {
		a.sequence++
		select {
		case a.frames <- &frame.V2Frame{SequenceNumber: a.sequence, SystemID: autopilotSystem, ComponentID: 1, Message: m}:
		default: // A radio loses what nobody reads.
		}
	}
}
