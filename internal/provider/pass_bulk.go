package provider

// This file has what reports in bulk need of passes.

import (
	"cmp"
	"context"
	"encoding/base64"

	"github.com/airpact/airpact/internal/rules/index"
)

// AdmitBearer names the provider whose flight a pass is for. The index must have that flight, or a hazard that trails it.
func AdmitBearer(ctx context.Context, p *Provider, text string) (owner string, _ error) {
	pass, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(pass) < passBytes {
		return "", badPass()
	}
	id := index.ID(pass[1:])
	find := func() string {
		if e := cmp.Or(p.index.Trailing(id), p.index.Get(id)); e != nil && e.PassHash == hashPass(pass) {
			return e.Owner
		}
		return ""
	}
	if owner = find(); owner != "" {
		return owner, nil
	}
	if err := p.Fresh(ctx); err != nil { // This node may not have heard of the activation yet.
		return "", err
	}
	if owner = find(); owner == "" {
		return "", badPass()
	}
	return owner, nil
}

// AsRoutineWithPass is AsRoutine for any provider's flight. If it returns false, the report is for Provider.ReportWithPass.
func AsRoutineWithPass(p *Provider, id index.ID, text string, at Position) (Routine, bool) {
	pass, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(pass) < passBytes {
		return Routine{}, false
	}
	r := Routine{p, p.index.Get(id), report{Position: at, pass: pass}}
	_, routine := r.judge(r.of)
	return r, routine
}
