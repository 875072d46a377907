package mavlink

// This file checks the autopilot's estimate of its position against the satellite receiver's.

import (
	"math"
	"time"

	"github.com/airpact/airpact/client"
)

const (
	// fixLife is how far apart in time a position and the fix that vouches for it may be.
	fixLife = 3 * time.Second
	// maxDisagreementM is how far apart they may be, across or in height, beyond what speed and accuracy explain.
	maxDisagreementM = 30
	// worstAccuracyM is the worst that a node takes.
	worstAccuracyM = 500
)

// doubt is why a position is not reported, as the pilot is told it.
type doubt string

const (
	noDoubt    doubt = ""
	noFix      doubt = "no good fix, so not reporting"
	oldFix     doubt = "no recent fix, so not reporting"
	fixDiffers doubt = "position and fix differ, not reporting"
	twoDrones  doubt = "two drones have this system id"
	replaced   doubt = "restarted or other drone, not reporting"
)

// fix is the satellite receiver's own latest solution.
type fix struct {
	good      bool
	date      time.Time
	point     client.LngLat
	altitudeM float64
	// Each of these is zero if it is not known.
	speedMS, accuracyM, heightAccuracyM float64
}

// judge guards against an estimator that has failed: ArduPilot then sends its last position with a new stamp.
func (f fix) judge(at client.Position, climbMS float64) doubt {
	apart := at.Time.Sub(f.date).Abs()
	switch {
	case !f.good, at.Point == client.LngLat{}, !lngLat(at.Point).Valid():
		return noFix
	case apart > fixLife:
		return oldFix
	case distanceM(at.Point, f.point) > maxDisagreementM+f.accuracyM+max(f.speedMS, *at.SpeedMS)*apart.Seconds():
		return fixDiffers
	case math.Abs(at.AltitudeM-f.altitudeM) > maxDisagreementM+f.heightAccuracyM+climbMS*apart.Seconds():
		return fixDiffers
	}
	return noDoubt
}
