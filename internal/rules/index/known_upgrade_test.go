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
