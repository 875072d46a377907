package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
)

func TestAnImportThatWasCutShortLeavesRoomForItsRepeat(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.Quotas.StoredMiB = 1 })
	const zones = 2000 // Over half of the quota.
	ofSea := p.staging()
	ofSea.Set, ofSea.Zones = "sea", 1
	p.must(Done, "a", &Stage{Sheaf: ofSea.Sheaf, Authority: "fire", ID: zoneIDOf(zones), Notice: &Notice{Zone: "sea/x"}, Plan: plan(pad(0, hour))})
	p.run(second)
	cut := p.staging(cells(zones, 0)...)
	repeat := p.staging(cells(zones, 0)...)
	p.reload()
	require.NoError(t, p.Verify())

	cut.Basis = p.Seq()
	p.must(Invalid, "a", cut)
	require.Zero(t, p.Cursor(), "a sheaf that has given up zones closes nothing")
	for p.RestBefore("a", repeat) > 0 {
		p.run(second)
	}
	repeat.Basis = p.Seq()
	require.Len(t, p.must(Done, "a", repeat).Switched, zones)
	ofSea.Basis = p.Seq()
	require.Len(t, p.must(Done, "a", ofSea).Switched, 1, "another set's sheaf is left alone")
}
