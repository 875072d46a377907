package crewed

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/airpact/airpact/internal/base/effort" // It fixes rapid's seed.
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

func known(value float64) provider.Measure { return provider.Measure{Value: value, Known: true} }

func envelopeOf(t require.TestingT, track Track) *geo.Plan {
	plan, err := geo.NewPlan([]geo.Volume{track.ahead(given)})
	require.NoError(t, err)
	return plan
}

func TestEveryTrackHasAnEnvelopeThatHoldsItWithinTheIndexsLimits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		number := func(name string, least, most float64) float64 { return rapid.Float64Range(least, most).Draw(t, name) }
		maybe := func(name string, most float64) (m provider.Measure) {
			if rapid.Bool().Draw(t, "has "+name) {
				m = known(number(name, 0, most))
			}
			return m
		}
		track := Track{ClimbMS: number("climb", -1000, 1000), VerticalAccuracyM: number("vertical accuracy", 0, 20_000), Position: provider.Position{
			Point: geo.LngLat{Lng: number("lng", -180, 180), Lat: number("lat", -85, 85)}, AltitudeM: number("altitude", -999, 99_999), Time: 1e15,
			SpeedMS: maybe("speed", 1000), TrackDeg: maybe("track", 360), AccuracyM: maybe("accuracy", 20_000),
		}}
		envelope := envelopeOf(t, track)
		v := envelope.Extent(0)
		require.True(t, track.isIn(envelope) && envelope.Contains(track.Point, track.AltitudeM, track.Time))
		require.True(t, envelope.Box(0).Fits(index.MaxEnvelopeM))
		require.LessOrEqual(t, v.CeilingM-v.FloorM, float64(index.MaxEnvelopeHeightM))
		require.LessOrEqual(t, v.End-v.Start, index.EnvelopeLife)
	})
}

func TestAnAircraftAlwaysHasHalfAMinuteAheadAndSeldomNeedsAWrite(t *testing.T) {
	for name, c := range map[string]struct {
		speedMS, turnDegS float64
		mostWrites        int
	}{"hovering": {0, 0, 40}, "straight": {60, 0, 40}, "in a standard turn": {60, 3, 200}} {
		track := Track{Position: provider.Position{Point: geo.LngLat{Lng: 179.9, Lat: 50}, AltitudeM: 300, Time: 1e15, SpeedMS: known(c.speedMS), TrackDeg: known(90)}}
		envelope, writes := envelopeOf(t, track), 1
		for range 600 {
			heading := track.Point.Facing(float64((int(track.TrackDeg.Value)+180)%360 - 180))
			if !track.isIn(envelope) {
				envelope, writes = envelopeOf(t, track), writes+1
			}
			require.True(t, envelope.Contains(heading.At(29*c.speedMS, 0), 300, track.Time+29*second), name)
			track.Point, track.Time = heading.At(c.speedMS, 0), track.Time+second
			track.TrackDeg.Value = float64(int(track.TrackDeg.Value+c.turnDegS) % 360)
		}
		t.Logf("%s: %d writes for 600 tracks, of %.2f km² each", name, writes, envelope.AreaKm2(0))
		require.LessOrEqual(t, writes, c.mostWrites, name)
	}
}
