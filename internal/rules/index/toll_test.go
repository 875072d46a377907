package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

func TestLargeOutlinesAreNotReadBeyondTheirShare(t *testing.T) {
	p := newPool(t)
	var prepared []*Prepared
	for i := range int64(50) {
		c := flight(i, border(2500, 1, i*minute, (i+1)*minute))
		c.Basis = p.Seq()
		prepared = append(prepared, p.Prepare("d", Encode(c)).(*Prepared))
	}
	read := 0
	for i, command := range prepared {
		want := TooFast
		if i < 8 {
			want = Created
		}
		require.Equal(t, want, p.Apply("d", command).(*Verdict).Outcome, i)
		if command.command != nil {
			read++
		}
	}
	require.Equal(t, 8, read)
	p.file("d", flight("ordinary", disc(9000, 9000, 30, 0, minute)))
	p.must(TooFast, "d", flight("long key", disc(9000, 8000, 30, 0, minute)).with(func(c *Commit) { c.Key = make([]Token, 2000) }))
	p.file("c", flight("a rival's", border(2500, -1, 2*hour, 3*hour)))
	p.tick(second)
	p.file("d", flight("later", border(2500, 1, 4*hour, 5*hour)))
}

func TestAProviderThatNeverWaitsGetsNothingRead(t *testing.T) {
	p := newPool(t)
	command := Encode(flight("same", disc(9000, 9000, 30, 0, minute)))
	judged := 0
	for range 20_000 {
		prepared := p.Prepare("d", command).(*Prepared)
		if p.Apply("d", prepared).(*Verdict).Outcome == TooFast {
			require.Nil(t, prepared.command)
		} else {
			judged++
		}
	}
	require.InDelta(t, usualDebt/(baseWork+commandWork), judged, 500)
	require.Zero(t, p.WritesLeft("d"))
	p.file("c", flight("a rival's", disc(9000, 8000, 30, 0, minute)))
	p.tick(second)
	require.Positive(t, p.WritesLeft("d"))
	p.file("d", flight("later", disc(9000, 7000, 30, hour, 2*hour)))
}

// One copy reads every command ahead, and the other reads none until its turn.
func TestATollDoesNotDependOnWhenItsCommandIsRead(t *testing.T) {
	early, late := newPool(t), newPool(t)
	for i := range int64(40) {
		c := flight(i, border(int(20+60*i), 1, i*minute, (i+1)*minute))
		c.Basis = early.Seq()
		early.forecasts.of("d").rare.Store(0)
		late.forecasts.of("d").usual.Store(usualDebt)
		command := Encode(c)
		first, second := early.Apply("d", early.Prepare("d", command)), late.Apply("d", late.Prepare("d", command))
		require.Equal(t, first.(*Verdict).Outcome, second.(*Verdict).Outcome)
		require.Equal(t, early.state.Load().accounts["d"].tolls, late.state.Load().accounts["d"].tolls)
	}
}

func TestAComparisonThatIsCutShortKeepsAPlanOutOfAClosedRegion(t *testing.T) {
	corner := []geo.LngLat{at(0, 0), at(1000, 0), at(0, 1000)}
	regions, err := geo.NewRegions([]geo.Region{{ID: "r", Polygon: corner}})
	require.NoError(t, err)
	beside, far := plan(disc(900, 900, 30, 0, hour)), plan(disc(2000, 900, 30, 0, hour))
	require.False(t, regions.MayTouch(0, beside, 0, geo.NewMeter(freeWork(beside))))
	require.True(t, regions.MayTouch(0, beside, 0, geo.NewMeter(0)))
	require.False(t, regions.MayTouch(0, far, 0, geo.NewMeter(0)))
}
