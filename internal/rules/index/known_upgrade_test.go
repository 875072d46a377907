package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueAChangedFlightsActivationIsNotRepeatedAfterAnUpgrade(t *testing.T) {
	p := emptyPool(t)
	former := func(party string, c Command) *Entry {
		v := p.ApplyPrepared(party, p.PrepareFormer(party, p.fresh(c)))
		require.True(t, v.Outcome.OK(), v.Reason)
		return v.Entry
	}
	for _, party := range parties {
		former(party, &Clock{Now: t0})
	}
	filed := former("a", flight(1000, disc(1000, 1000, 500, 0, hour)))
	changed := former("a", flight(1000, disc(2000, 1000, 500, 0, hour)).with(func(c *Commit) {
		c.ID, c.IfMatch, c.Fingerprint = filed.ID, filed.Token, Fingerprint{2}
	}))
	require.NotEqual(t, filed.Token, changed.Token)
	former("a", &Activate{ID: filed.ID, IfMatch: changed.Token})
	p.reload()
	v := p.Apply("a", p.Prepare("a", Encode(p.fresh(&Activate{ID: filed.ID, IfMatch: changed.Token})))).(*Verdict)
	known.Issue(t, v.Outcome == Repeated, "the repeat of an activation that v0.4.0 granted was refused: %v %s", v.Outcome, v.Reason)
}

func TestKnownIssueAStrayThatReturnedBeforeAnUpgradeRecoversUnasked(t *testing.T) {
	p := emptyPool(t)
	old := func(party string, c Command) *Entry {
		v := p.ApplyPrepared(party, p.PrepareFormat3(party, p.fresh(c)))
		require.True(t, v.Outcome.OK(), v.Reason)
		return v.Entry
	}
	read := func(now int64) {
		for _, party := range parties {
			old(party, &Clock{Now: t0 + now, Elapsed: now})
		}
	}
	read(0)
	f := old("a", &Activate{ID: old("a", flight("f", pad(-minute, hour))).ID})
	const returns = 70 * second
	for now := int64(0); now <= returns; now += second {
		read(now)
		c := &format3Sight{ID: f.ID, Token: f.Token, Sighting: rounded(at(1800, 1000), 50)}
		if now == returns {
			c.Sighting = rounded(at(1000, 1000), 50)
			c.Until, c.In = t0+hour, 1
		}
		c.Dated = t0 + now
		old("a", c)
	}
	require.Equal(t, Contingent, p.Get(f.ID).State)
	p.tick(returns + second)
	p.hover(f, 1000)
	known.Issue(t, p.Get(f.ID).State == Contingent, "a flight that became contingent by straying is activated with no declaration")
}
