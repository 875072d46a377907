package provider

// This file keeps the sky of a drone that reports with a replaced pass (index/pass_replaced.go).

import (
	"context"
	"encoding/base64"
	"net/http"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

// IsReplacedPass reports whether a text is the pass that a flight's drone may still be using. e may be nil.
func IsReplacedPass(e *index.Entry, text string) bool {
	if !e.AwaitsNewPass() {
		return false
	}
	pass, err := base64.RawURLEncoding.DecodeString(text)
	return err == nil && e.HasReplaced(index.KeyOfPass(pass))
}

// keepPlace gives a report with such a pass its place, and then refuses the pass. e is fresh.
func keepPlace(ctx context.Context, p *Provider, e *index.Entry, r report) error {
	if err := p.proposer.AwaitPresent(ctx); err != nil {
		return Explain(err)
	}
	if p.checkReport(r) != nil {
		return badPass()
	}
	if sight, needed := p.index.JudgeUnvouched(e, r.exact()); needed {
		proof := index.ProvePass(r.pass, e.ID, p.id)
		_, err := p.decide(ctx, replica.Urgent, func(_ uint64, last *index.Verdict) (index.Command, error) {
			if last != nil && last.Outcome == index.Behind && last.Entry != nil {
				sight, _ = p.index.JudgeUnvouched(last.Entry, r.exact())
			}
			sight.Proof = proof
			return sight, nil
		}, isTemporary)
		if err != nil {
			return err
		}
	}
	return failure(http.StatusUnauthorized, "unauthorized",
		"this pass has been replaced: get the new one by reading the flight. Go on reporting meanwhile, which keeps others out of the drone's place")
}
