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
	// A drone is still while it is slower than these, and within stillStepM of its last position.
	stillSpeedMS, stillClimbMS, stillStepM = 1, 0.5, 2
	// parkedAfter is how long a drone stands disarmed before that counts as a landing.
	parkedAfter = 5 * time.Second
	// maxGap is the longest wait for a message that is not asked for. It is under fixLife and wordLife.
	maxGap = 2 * time.Second
)

// stage is how far a drone is through one trip. It goes from each to the next, and from any to flying.
type stage int

const (
	waiting     stage = iota // It has not flown yet.
	flying                   // It has moved while its autopilot said that it was flying.
	touchedDown              // It has since been known to be on the ground.
	stopped                  // It has since been parked, and that landing is counted.
)

// arrivals is when one kind of message last came, and how long after the one before.
type arrivals struct {
	last time.Time
	gap  time.Duration
}

// drone works out what is known of one aircraft from its autopilot's messages. It has no I/O, and reads no clock.
type drone struct {
	heard     map[uint32]arrivals // By the kind of message.
	clock     clock
	receivers receivers
	identity  identity
	// latest is the newest position, sound or not. latestBoot is when its autopilot booted, and sequence is the number of its frame.
	latest     client.Position
	latestBoot time.Time
	sequence   byte
	// report is the newest position that may be reported. Its date never goes back.
	report client.Position
	// readings are those of report, or of unsure if there is one.
	readings readings
	// unsure is a position at which the drone moved, just after its autopilot had said that it was on the ground.
	unsure client.Position
	// doubt is what is wrong with latest.
	doubt doubt
	// agreedAt is the date of the last position that no receiver contradicted.
	agreedAt time.Time

	// saysArmed and saysLanded are the last words, which may be repeats. They never make a drone count as landed.
	saysArmed  bool
	saysLanded common.MAV_LANDED_STATE
	// saidGroundAt is when either last said so. The first position counts too, since it may come before any word.
	saidGroundAt time.Time
	// deniedAt is when either last said armed or flying.
	deniedAt time.Time
	// armedAt and disarmedAt are when a heartbeat last said each.
	armedAt, disarmedAt time.Time
	// Either of landed and standby puts the drone on the ground. MAVLink defines standby as grounded.
	landed, standby, disarmed word
	stand                     stand
	stage                     stage
	landings                  int
}

func newDrone() *drone { return &drone{heard: map[uint32]arrivals{}} }

func (d *drone) hear(m message.Message, sequence byte, now time.Time) {
	d.identity.twins.frames.hear(m, sequence, now)
	switch m := m.(type) {
	case *common.MessageSystemTime:
		date := time.UnixMicro(int64(m.TimeUnixUsec))
		booted := date.Add(-milliseconds(m.TimeBootMs))
		credible := timely(date.Add(-maxDrift), now) || timely(date.Add(maxDrift), now)
		if credible && d.identity.followsClock(&d.clock, date, booted, now) {
			d.clock.set(date, booted, now)
		}
	case *common.MessageGpsRawInt:
		d.hearFix(&d.receivers[0], m, sequence, now)
	case *common.MessageGps2Raw:
		d.hearFix(&d.receivers[1], asFirst(m), sequence, now)
	case *common.MessageGlobalPositionInt:
		d.hearPosition(m, sequence, now)
	case *common.MessageExtendedSysState:
		d.saysLanded = m.LandedState
		if m.LandedState == common.MAV_LANDED_STATE_ON_GROUND {
			d.landed.hear(true, sequence)
			d.saidGroundAt = now
		} else if m.LandedState != common.MAV_LANDED_STATE_UNDEFINED {
			d.deniedAt = now
			d.forgetGround()
		}
	case *common.MessageHeartbeat:
		d.hearHeartbeat(m, sequence, now)
	default:
		return
	}
	came := arrivals{last: now}
	if before, known := d.heard[m.GetID()]; known {
		came.gap = now.Sub(before.last)
	}
	d.heard[m.GetID()] = came
}

func (d *drone) hearHeartbeat(m *common.MessageHeartbeat, sequence byte, now time.Time) {
	armed, twins := m.BaseMode&common.MAV_MODE_FLAG_SAFETY_ARMED != 0, &d.identity.twins
	if armed != d.saysArmed {
		twins.turns = [3]time.Time{twins.turns[1], twins.turns[2], now}
	}
	d.saysArmed = armed
	if armed {
		d.armedAt, d.deniedAt = now, now
	} else {
		d.disarmedAt, d.saidGroundAt, d.unsure = now, now, client.Position{}
		d.identity.alone.ground()
	}
	d.disarmed.hear(!armed, sequence)
	d.standby.hear(!armed && m.SystemStatus == common.MAV_STATE_STANDBY, sequence)
	if shown := d.identity.otherShown(); d.identity.flew.IsZero() && shown.After(twins.shownAt) { // Nothing shows which of the two is the flight's.
		twins.confused, twins.shownAt = true, shown
	}
	twins.settle(armed || d.stage == flying, d.fliesAlone(now), now)
}

// fliesAlone reports whether the drone says that it flies, and no parked one has been heard lately.
func (d *drone) fliesAlone(now time.Time) bool {
	return (d.saysFlying(now) || d.stand.left) && now.Sub(d.disarmedAt) > patience
}

func (d *drone) forgetGround() { d.landed, d.standby, d.disarmed = word{}, word{}, word{} }

func (d *drone) hearFix(f *fix, m *common.MessageGpsRawInt, sequence byte, now time.Time) {
	accuracyM := 2 * float64(m.HAcc) / 1000 // h_acc is one standard deviation.
	if m.FixType < common.GPS_FIX_TYPE_3D_FIX || accuracyM > worstAccuracyM {
		f.good = false // Its stamp is zero, or that of the last good fix.
		return
	}
	date, inUTC := d.clock.dateEither(m.TimeUsec)
	if !timely(date, now) || !date.After(f.date) {
		return
	}
	if inUTC {
		d.clock.mark = mark{date: date, arrived: now, sequence: sequence}
	}
	*f = fix{
		good: true, date: date, point: degrees(m.Lon, m.Lat), altitudeM: float64(m.Alt) / 1000, geoidM: geoidOf(m),
		accuracyM: accuracyM, heightAccuracyM: 2 * float64(m.VAcc) / 1000,
	}
	if m.Vel != math.MaxUint16 {
		f.speedMS = float64(m.Vel) / 100
	}
}

func (d *drone) hearPosition(m *common.MessageGlobalPositionInt, sequence byte, now time.Time) {
	d.clock.correct(milliseconds(m.TimeBootMs), sequence, now)
	at := position(m, d.clock.date(milliseconds(m.TimeBootMs)))
	if sameBoot(d.clock.booted, d.latestBoot) { // Drones that booted apart are no twins, however near they are.
		d.identity.twins.compare(at, d.latest, d.stage == flying, now)
	}
	if !timely(at.Time, now) || !at.Time.After(d.latest.Time) {
		return
	}
	climbMS := math.Abs(float64(m.Vz) / 100)
	slow := *at.SpeedMS < stillSpeedMS && climbMS < stillClimbMS
	still := slow && isStill(d.latest, at)
	var judge fix
	if judge, d.doubt = d.receivers.judge(at, climbMS); d.doubt == noDoubt {
		d.doubt = d.whose(at, slow, now)
	}
	if !d.saysArmed || d.saysLanded != common.MAV_LANDED_STATE_ON_GROUND {
		d.stand = stand{}
	} else if d.doubt == noDoubt {
		d.stand.see(at)
	}
	switch {
	case !still, d.stand.left: // An autopilot that reboots in the air says that it is landed and disarmed.
		d.forgetGround()
	case d.identity.shared(now): // The words may be the other drone's.
		d.forgetGround()
	case d.doubt != noDoubt && d.doubt != oldFix: // A wait for the next fix says nothing against a landing.
		d.forgetGround()
	}
	for _, w := range []*word{&d.landed, &d.standby, &d.disarmed} {
		w.settle(d.sequence, sequence, at.Time)
	}
	d.latest, d.latestBoot, d.sequence = at, d.clock.booted, sequence
	if d.doubt != fixDiffers {
		d.agreedAt = at.Time
	}
	switch {
	case d.doubt == noDoubt:
		d.identity.last, d.identity.climbMS, d.identity.takenAt = at, climbMS, now
		d.readings = d.receivers.read(at, judge, climbMS)
		d.take(d.readings[byEstimate], slow, now)
	case d.doubt == fixDiffers && d.fliesAtOdds(at, now):
		d.readings = d.receivers.read(at, judge, climbMS)
		d.report, d.unsure = d.readings[byEstimate], client.Position{}
		d.report.Status = client.StatusAirborne
	}
}

// fliesAtOdds reports whether an estimate that its receivers contradict is the flight's own drone's, in the air.
// One drone's position beside another's fix looks the same, so a second drone is given time to show itself.
func (d *drone) fliesAtOdds(at client.Position, now time.Time) bool {
	switch i := &d.identity; {
	case i.shared(now), i.twins.twoVoices(now), at.Time.Sub(d.agreedAt) < correctedAfter:
		return false
	case !i.flew.IsZero() && !sameBoot(d.clock.booted, i.flew):
		return false
	}
	return d.stage == flying || d.saysFlying(now)
}

// whose doubts a sound position that may be another drone's.
func (d *drone) whose(at client.Position, slow bool, now time.Time) doubt {
	if alone := &d.identity.alone; !slow && d.fliesAlone(now) {
		alone.flew = !alone.since.IsZero() && d.armedAt.After(alone.since)
	}
	switch {
	case d.stage == flying && d.identity.isStranger(d.clock.booted, at, slow, now) && !d.strangerFlies(at, now):
		return replaced
	case d.identity.leaps(at, d.saysFlying(now) || d.stand.left, d.armedAt, now):
		if d.stage == waiting { // Neither has flown, so whichever is left in the end is the flight's.
			d.identity.last = at
		}
		return twoDrones
	case d.identity.twins.confused:
		return twoDrones
	case (d.stage == flying || d.saysFlying(now)) && d.identity.isApart(at, slow, now):
		return twoDrones
	case !sameBoot(d.clock.booted, d.identity.flew) && d.identity.shared(now): // Nothing shows which of the two is the flight's.
		return twoDrones
	}
	return noDoubt
}

// take moves the drone to a position that is beyond doubt.
func (d *drone) take(at client.Position, slow bool, now time.Time) {
	moves := d.stand.left || (d.saysFlying(now) && !slow)
	if moves {
		d.stage = flying
	}
	if d.stage == flying {
		d.identity.flew = d.clock.booted
	}
	if d.saidGroundAt.IsZero() {
		d.saidGroundAt = now
	}
	at.Status, d.unsure = client.StatusAirborne, client.Position{}
	switch {
	case d.onGround() && d.disarmed.known():
		at.Status = client.StatusParked
	case d.onGround():
		at.Status = client.StatusGround
	case d.stage == flying, d.report.Status == client.StatusAirborne, !d.justSaidGround(now):
	case d.stage != waiting && now.Sub(d.deniedAt) <= patience: // It may be leaving a stop, and the word from the ground be a repeat.
	case slow: // It has a new battery, say, and has yet to say often enough that it stands.
		return
	default: // It is being carried, or else the word of its take-off was lost. The next word, or its lack, will tell.
		d.unsure = at
		return
	}
	d.report = at
	if d.stage == flying && d.onGround() {
		d.stage = touchedDown
	}
	if d.stage == touchedDown && d.parked(now) {
		d.stage = stopped
		d.landings++
	}
}

// current returns the position to report. A drone that has moved is in the air once its
// autopilot stops saying otherwise, or once that position would be too old for a node to take.
func (d *drone) current(now time.Time) client.Position {
	isLastChance := now.Sub(d.unsure.Time) >= maxAge-maxGap-reportEvery
	if !d.unsure.Time.IsZero() && (isLastChance || !d.justSaidGround(now)) {
		d.report, d.unsure = d.unsure, client.Position{}
	}
	return d.report
}

func (d *drone) justSaidGround(now time.Time) bool {
	return !d.saysFlying(now) && now.Sub(d.saidGroundAt) < wordLife
}

func (d *drone) onGround() bool { return d.landed.known() || d.standby.known() }

func (d *drone) saysFlying(now time.Time) bool {
	if d.saysLanded == common.MAV_LANDED_STATE_UNDEFINED || d.lacks(&common.MessageExtendedSysState{}, now) {
		return d.saysArmed
	}
	return d.saysLanded != common.MAV_LANDED_STATE_ON_GROUND
}

// mayBeAloft reports whether anything suggests that the drone is in the air, with or without a position.
func (d *drone) mayBeAloft(now time.Time) bool {
	switch {
	case d.report.Status == client.StatusAirborne, d.saysFlying(now), d.identity.twins.armed:
		return true
	case timely(d.identity.last.Time, now):
		return false
	}
	// With no position, nothing bears out "on the ground". A second drone's heartbeat may hide that this one is armed.
	return now.Sub(d.armedAt) <= patience
}

// parked reports whether the drone has flown, and is known to stand disarmed on the ground now.
func (d *drone) parked(now time.Time) bool {
	switch {
	case d.stage < touchedDown, !d.onGround(), !d.disarmed.known():
		return false
	case d.doubt != noDoubt:
		return false
	}
	return d.disarmed.last.Sub(d.disarmed.since) >= parkedAfter && now.Sub(d.disarmed.last) <= wordLife
}

func (d *drone) lacks(kind message.Message, now time.Time) bool {
	return now.Sub(d.heard[kind.GetID()].last) > patience
}

// needsMore reports whether a kind of message comes too seldom, as when PX4 thins its streams to fit a radio.
func (d *drone) needsMore(kind message.Message, now time.Time) bool {
	came := d.heard[kind.GetID()]
	return max(came.gap, now.Sub(came.last)) > maxGap
}

// trouble says what is wrong with the telemetry, or is empty.
func (d *drone) trouble(now time.Time) string {
	switch {
	case d.lacks(&common.MessageGlobalPositionInt{}, now):
		return "no position from the autopilot"
	case d.identity.shared(now):
		return string(twoDrones)
	case !timely(d.latest.Time, now) && d.lacks(&common.MessageSystemTime{}, now):
		return "no SYSTEM_TIME, so not reporting"
	case !timely(d.latest.Time, now):
		return "wrong clock or slow link, not reporting"
	case d.latest.Time.Sub(d.identity.last.Time) > fixLife:
		return string(d.doubt)
	case d.stand.left && !d.saysFlying(now):
		return "autopilot says landed, but it has moved"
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

func isStill(from, to client.Position) bool { return apartM(from, to) < stillStepM }

func apartM(a, b client.Position) float64 {
	return math.Hypot(distanceM(a.Point, b.Point), a.AltitudeM-b.AltitudeM)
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
