package mavlink

import (
	"math"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/message"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	// fixLife is how far apart in time a position and the fix that vouches for it may be.
	fixLife = 3 * time.Second
	// maxDisagreementM is how far apart they may be, beyond what speed and accuracy explain.
	maxDisagreementM = 30
	// worstAccuracyM is the worst that a node takes.
	worstAccuracyM = 500
	// A drone is still while it is slower than these, and within stillStepM of its last position.
	stillSpeedMS, stillClimbMS, stillStepM = 1, 0.5, 2
	// parkedAfter is how long a drone stands disarmed before its flight may end.
	parkedAfter = 5 * time.Second
)

// fix is the satellite receiver's own latest solution.
type fix struct {
	good      bool
	date      time.Time
	point     client.LngLat
	speedMS   float64 // Zero if it is not known, like accuracyM.
	accuracyM float64
}

// drone works out what is known of one aircraft from its autopilot's messages. It has no I/O, and reads no clock.
type drone struct {
	heard map[uint32]time.Time // When each kind of message last came.
	clock clock
	fix   fix
	// latest is the newest position, sound or not, and sequence is the number of its frame.
	latest   client.Position
	sequence byte
	// report is the newest position that may be reported. Its date never goes back.
	report client.Position
	// vouched is the date of the newest position that a fix bore out.
	vouched time.Time

	// saysArmed and saysLanded are the last words, which may be repeats. They never make a drone count as landed.
	saysArmed        bool
	saysLanded       common.MAV_LANDED_STATE
	landed, disarmed word
	// flown is set once the drone has moved while its autopilot said that it was flying.
	flown bool
	// origin is its first reported point, and farthest is the one that is furthest from there.
	origin, farthest client.LngLat
}

func newDrone() *drone { return &drone{heard: map[uint32]time.Time{}} }

func (d *drone) hear(m message.Message, sequence byte, now time.Time) {
	switch m := m.(type) {
	case *common.MessageSystemTime:
		d.clock.set(time.UnixMicro(int64(m.TimeUnixUsec)), milliseconds(m.TimeBootMs), now)
	case *common.MessageGpsRawInt:
		d.hearFix(m, now)
	case *common.MessageGlobalPositionInt:
		d.hearPosition(m, sequence, now)
	case *common.MessageExtendedSysState:
		d.saysLanded = m.LandedState
		if m.LandedState != common.MAV_LANDED_STATE_UNDEFINED {
			d.landed.hear(m.LandedState == common.MAV_LANDED_STATE_ON_GROUND, sequence)
		}
	case *common.MessageHeartbeat:
		d.saysArmed = m.BaseMode&common.MAV_MODE_FLAG_SAFETY_ARMED != 0
		d.disarmed.hear(!d.saysArmed, sequence)
		if !d.saysArmed && m.SystemStatus == common.MAV_STATE_STANDBY { // MAVLink defines standby as grounded.
			d.landed.hear(true, sequence)
		}
	default:
		return
	}
	d.heard[m.GetID()] = now
}

func (d *drone) hearFix(m *common.MessageGpsRawInt, now time.Time) {
	accuracyM := 2 * float64(m.HAcc) / 1000 // h_acc is one standard deviation.
	if m.FixType < common.GPS_FIX_TYPE_3D_FIX || accuracyM > worstAccuracyM {
		d.fix.good = false // Its stamp is zero, or that of the last good fix.
		return
	}
	date := d.clock.dateEither(m.TimeUsec)
	if !timely(date, now) || !date.After(d.fix.date) {
		return
	}
	d.fix = fix{good: true, date: date, point: degrees(m.Lon, m.Lat), accuracyM: accuracyM}
	if m.Vel != math.MaxUint16 {
		d.fix.speedMS = float64(m.Vel) / 100
	}
}

func (d *drone) hearPosition(m *common.MessageGlobalPositionInt, sequence byte, now time.Time) {
	at := position(m, d.clock.date(milliseconds(m.TimeBootMs)))
	if !timely(at.Time, now) || !at.Time.After(d.latest.Time) {
		return
	}
	slow := *at.SpeedMS < stillSpeedMS && math.Abs(float64(m.Vz)/100) < stillClimbMS
	still := slow && math.Hypot(distanceM(at.Point, d.latest.Point), at.AltitudeM-d.latest.AltitudeM) < stillStepM
	sound := d.fix.bearsOut(at)
	if !still || !sound { // An autopilot that reboots in the air says that it is landed and disarmed.
		d.landed, d.disarmed = word{}, word{}
	}
	d.landed.settle(d.sequence, sequence, at.Time)
	d.disarmed.settle(d.sequence, sequence, at.Time)
	d.latest, d.sequence = at, sequence
	if !sound {
		return
	}
	d.vouched = at.Time
	d.flown = d.flown || (d.saysFlying(now) && !slow)
	switch {
	case d.landed.known():
		at.Status = client.StatusGround
	case d.flown || d.saysFlying(now):
		at.Status = client.StatusAirborne
	default: // It is probably waiting on its pad, or being carried there. "Airborne" would raise a hazard.
		return
	}
	if d.fix.accuracyM > 0 {
		at.AccuracyM = new(d.fix.accuracyM)
	}
	if d.report.Time.IsZero() {
		d.origin, d.farthest = at.Point, at.Point
	} else if distanceM(d.origin, at.Point) > distanceM(d.origin, d.farthest) {
		d.farthest = at.Point
	}
	d.report = at
}

func (d *drone) saysFlying(now time.Time) bool {
	if d.saysLanded == common.MAV_LANDED_STATE_UNDEFINED || d.lacks(&common.MessageExtendedSysState{}, now) {
		return d.saysArmed
	}
	return d.saysLanded != common.MAV_LANDED_STATE_ON_GROUND
}

// bearsOut guards against an estimator that has failed: ArduPilot then sends its last position with a new stamp.
func (f fix) bearsOut(at client.Position) bool {
	apart := at.Time.Sub(f.date).Abs()
	switch {
	case !f.good || apart > fixLife:
		return false
	case at.Point == client.LngLat{} || !lngLat(at.Point).Valid():
		return false
	}
	return distanceM(at.Point, f.point) <= maxDisagreementM+f.accuracyM+max(f.speedMS, *at.SpeedMS)*apart.Seconds()
}

// parked reports whether the drone has flown, and is known to stand disarmed on the ground now.
func (d *drone) parked(now time.Time) bool {
	down := d.flown && d.landed.known() && d.disarmed.known()
	return down && d.disarmed.last.Sub(d.disarmed.since) >= parkedAfter && now.Sub(d.disarmed.last) <= wordLife
}

func (d *drone) lacks(kind message.Message, now time.Time) bool {
	return now.Sub(d.heard[kind.GetID()]) > patience
}

// trouble says why there is no position to report, or is empty.
func (d *drone) trouble(now time.Time) string {
	switch {
	case d.lacks(&common.MessageGlobalPositionInt{}, now):
		return "no position from the autopilot"
	case !timely(d.latest.Time, now) && d.lacks(&common.MessageSystemTime{}, now):
		return "no SYSTEM_TIME, so not reporting"
	case !timely(d.latest.Time, now):
		return "wrong clock or slow link, not reporting"
	case d.latest.Time.Sub(d.vouched) > fixLife:
		return "no good fix, so not reporting"
	}
	return ""
}

func position(m *common.MessageGlobalPositionInt, date time.Time) client.Position {
	north, east := float64(m.Vx)/100, float64(m.Vy)/100
	at := client.Position{
		Point: degrees(m.Lon, m.Lat), Time: date, SpeedMS: new(math.Hypot(north, east)),
		AltitudeM: float64(m.Alt) / 1000, Datum: &client.Datum{Above: client.AboveSeaLevel},
	}
	if *at.SpeedMS >= stillSpeedMS { // hdg is where the nose points, which is not the track.
		at.TrackDeg = new(math.Mod(math.Atan2(east, north)*180/math.Pi+360, 360))
	}
	return at
}

func degrees(lng, lat int32) client.LngLat {
	return client.LngLat{float64(lng) / 1e7, float64(lat) / 1e7}
}

func lngLat(p client.LngLat) geo.LngLat { return geo.LngLat{Lng: p[0], Lat: p[1]} }

func distanceM(a, b client.LngLat) float64 {
	if !lngLat(a).Valid() || !lngLat(b).Valid() {
		return math.Inf(1)
	}
	return geo.DistanceM(lngLat(a), lngLat(b))
}
