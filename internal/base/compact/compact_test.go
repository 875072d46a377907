package compact

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/airpact/airpact/internal/base/effort" // It fixes rapid's seed.
)

func TestEveryNumberReadsBackAsTheSameBits(t *testing.T) {
	number := rapid.OneOf(
		rapid.Map(rapid.Uint64(), math.Float64frombits),
		rapid.Map(rapid.Int64Range(-180e7, 180e7), func(n int64) float64 { return float64(n) / 1e7 }),
		rapid.Float64Range(-200, 200),
		rapid.SampledFrom([]float64{0, math.Copysign(0, -1), math.Inf(1), math.Inf(-1), 999999.999, 1e6, 5e-324}),
	)
	instant := rapid.Int64Range(Always, Forever)
	rapid.Check(t, func(t *rapid.T) {
		var writing, reading Pen
		for range 5 {
			n := rapid.SliceOfN(number, 5, 5).Draw(t, "numbers")
			head := Head{Positions: 1, Start: instant.Draw(t, "start"), End: instant.Draw(t, "end"), FloorM: n[0], CeilingM: n[1], RadiusM: n[2]}
			r := Reader{Rest: writing.AppendPosition(writing.AppendHead(nil, head), n[3], n[4])}
			got := r.Head(&reading)
			lng, lat := r.Position(&reading)
			require.NoError(t, r.Err())
			require.Empty(t, r.Rest)
			require.Equal(t, [2]int64{head.Start, head.End}, [2]int64{got.Start, got.End})
			for i, x := range []float64{got.FloorM, got.CeilingM, got.RadiusM, lng, lat} {
				require.Equal(t, math.Float64bits(n[i]), math.Float64bits(x))
			}
		}
	})
}

func TestAShortDecimalNearTheLastTakesThreeBytes(t *testing.T) {
	var pen Pen
	pen.AppendPosition(nil, -122.4194155, 37.7749295)
	require.Len(t, pen.AppendPosition(nil, -122.4150001, 37.7712345), 6)
}
