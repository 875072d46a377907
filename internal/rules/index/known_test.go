package index

import (
	"testing"

	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueAMirrorTakesItsSeatsWrongHint(t *testing.T) {
	mirror := newPool(t)
	mirror.file("a", flight(0, pad(0, hour)))
	v := mirror.Apply("b", mirror.PrepareHinted("b", Encode(mirror.fresh(flight(1, pad(0, hour)))), Alone)).(*Verdict)
	known.Issue(t, !v.Outcome.OK(), "until the next checkpoint, the mirror lists two flights in one sky")
}

func TestKnownIssueARivalTakesAnIDWhoseDeedHasLapsed(t *testing.T) {
	p := newPool(t)
	for i := range maxDeeds + 1 {
		p.KeepID("a", idOf(i))
	}
	v := p.Apply("b", p.Prepare("b", Encode(p.fresh(&Commit{ID: idOf(0), Source: FromRaw, Plan: plan(pad(0, hour))})))).(*Verdict)
	known.Issue(t, !v.Outcome.OK(), "a rival holds a raw id that this provider used %d ids ago", maxDeeds+1)
}
