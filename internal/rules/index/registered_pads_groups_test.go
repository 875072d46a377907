package index

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rules/geo"
)

func TestTheNumberOfPadsOnASiteRefusesNoNeighbour(t *testing.T) {
	aroundGate7(t, func(t *testing.T, p pool, gated bool) {
		for n := range 256 {
			v := disc(hubX+25*float64(n%16), hubY+25*float64(n/16), 10, 0, 1)
			v.CeilingM = MaxPadHeightM
			p.putPad(Created, "a", Pad{ID: idOf(n), Space: plan(v)})
		}
		var round []geo.Volume
		for k := range int64(200) {
			xM, yM := onRing(float64(k)*12/200, 1200)
			round = append(round, disc(xM, yM, 30, 3*k*second, (3*k+30)*second))
		}
		require.Equal(t, gated, p.send("b", p.fresh(flight("round", round...))).Outcome == Created)
		require.True(t, p.must(Refused, "b", flight("ring", ring(900, hour, 8*hour)...)).PadsHemmed)
	})
}

func TestAVolumeBlocksNoLessOfASiteThanOfItsPads(t *testing.T) {
	effort.EachSeed(t, 20, func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		near := func(spreadM float64) (xM, yM float64) {
			return 5000 + spreadM*(2*rng.Float64()-1), 5000 + spreadM*(2*rng.Float64()-1)
		}
		var pads []*Pad
		for spreadM := 20 + 600*rng.Float64(); len(pads) < 8; {
			xM, yM := near(spreadM)
			v := disc(xM, yM, 10, 0, 1)
			v.FloorM = 40 * rng.Float64()
			pads = append(pads, &Pad{Space: plan(v)})
		}
		site := waysOfSite(pads)
		for range 300 {
			xM, yM := near(2800)
			v := disc(xM, yM, 10+800*rng.Float64(), 0, 1)
			if rng.IntN(2) == 0 {
				v = rectangle(xM, yM, 10+2000*rng.Float64(), 10+300*rng.Float64(), 0, 1)
			}
			v.FloorM, v.CeilingM = 90*rng.Float64(), 100+100*rng.Float64()
			for _, pad := range pads {
				own := waysOf(pad)
				require.GreaterOrEqual(t, site.share(plan(v), 0, nil), own.share(plan(v), 0, nil)*9/10, "bearings are rough")
			}
		}
	})
}
