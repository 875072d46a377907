package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueARivalTakesAnIDWhoseDeedHasLapsed(t *testing.T) {
	p := newPool(t)
	for i := range maxDeeds + 1 {
		p.KeepID("a", idOf(i))
	}
	v := p.Apply("b", p.Prepare("b", Encode(p.fresh(&Commit{ID: idOf(0), Source: FromRaw, Plan: plan(pad(0, hour))})))).(*Verdict)
	known.Issue(t, !v.Outcome.OK(), "a rival holds a raw id that this provider used %d ids ago", maxDeeds+1)
}

func TestKnownIssueAShiftIsForgottenAfterTooManyOthers(t *testing.T) {
	p := newPool(t)
	first := p.shift(minute)
	p.must(Done, "a", first)
	p.reload()
	require.True(t, p.HasBegun(first))
	for i := range maxDeeds {
		p.state.Load().deeds.keep("a", idOf(i), shiftDeeds)
	}
	known.Issue(t, p.HasBegun(first), "a shift is forgotten after %d others", maxDeeds)
}

func TestKnownIssueBriefPlansRingAHub(t *testing.T) {
	p, granted := withHub(t), 0
	for k := range int64(30) {
		if p.send("b", p.fresh(flight(k, ring(560, 2*k*minute, 2*(k+1)*minute)...))).Outcome == Created {
			granted++
		}
	}
	known.Issue(t, granted < 30, "%d plans of two minutes each ring a hub for an hour", granted)
}
