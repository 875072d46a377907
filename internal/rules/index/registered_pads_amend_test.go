package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/charter"
)

func TestAPadOutlastsASeamThatIsDrawnUnderIt(t *testing.T) {
	for version, stays := range map[versions.Pool]bool{6: false, 7: true} {
		p := newPool(t, func(c *charter.Charter) { c.SetInForce(version) })
		hub := padAt("hub", 1000, 1000)
		p.putPad(Created, "a", hub)
		middle := hub.Space.Volume(0).Center
		box := func(south, north float64) [][2]float64 {
			west, east := middle.Lng-0.005, middle.Lng+0.005
			return [][2]float64{{west, middle.Lat + south}, {east, middle.Lat + south}, {east, middle.Lat + north}, {west, middle.Lat + north}}
		}
		redraw := func(south, north [][2]float64) (foreseen []int) {
			p.must(Done, "a", p.amendment(func(c *charter.Charter) {
				c.Providers[0].Region, c.Providers[0].MorePolygons = south, [][][2]float64{north}
				hub.Owner = "a"
				var err error
				foreseen, err = PadsDroppedBy(c, []Pad{hub})
				require.NoError(t, err)
			}))
			return foreseen
		}
		require.Equal(t, stays, redraw(box(-0.005, 0), box(0, 0.005)) == nil)
		require.Equal(t, stays, p.HasPads())
		require.Equal(t, []int{0}, redraw(box(-0.005, -0.0001), box(0.0001, 0.005)))
		require.False(t, p.HasPads())
	}
}
