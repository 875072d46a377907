// Package adsb reads what an ADS-B receiver puts out, as tracks for a provider's feed of crewed aircraft.
// It knows the aircraft.json of dump1090 and readsb (json.go), and the BaseStation lines of their port 30003 (sbs.go).
package adsb

import (
	"strings"

	"github.com/airpact/airpact/client"
)

const (
	footM, knotMS, footPerMinuteMS = 0.3048, 1852.0 / 3600, footM / 60
	// pressureErrorM is how far a pressure altitude may be from the true one: 30 hPa, which is a deep low.
	pressureErrorM = 250.0
)

// nameOf makes a track's id of an address. A receiver puts a tilde before one that is not ICAO's.
func nameOf(address string) string { return strings.ToLower(strings.Replace(address, "~", "x", 1)) }

// scaled converts a value that may be missing.
func scaled(value *float64, by float64) *float64 {
	if value == nil {
		return nil
	}
	return new(*value * by)
}

// setPressureAltitude is for an aircraft that sends no height from its satellite fix.
func setPressureAltitude(t *client.Track, feet float64) {
	t.AltitudeM, t.Datum, t.VerticalAccuracyM = feet*footM, &client.Datum{Above: client.AboveSeaLevel}, new(pressureErrorM)
}
