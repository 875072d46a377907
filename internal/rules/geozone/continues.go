package geozone

// This file tells whether an edition that is not valid yet leaves a zone as it is.

import (
	"bytes"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// Continues reports whether the restriction of an imported zone closes just what z does, from when z's edition starts.
func (z *Zone) Continues(e *index.Entry) bool {
	if z.Plan != nil && z.Reason != e.Notice.Reason {
		return false
	}
	held := e.Plan
	if z.Schedule != "" { // The two may have been written out for different weeks.
		theirs, ours := gjson.Parse(e.Notice.Schedule), gjson.Parse(z.Schedule)
		renewed, err := Renew(held, z.Schedule, z.readAt)
		if err != nil || theirs.Get("periods").Raw != ours.Get("periods").Raw || theirs.Get("validFrom").Time().After(z.from) {
			return false
		}
		held = renewed.Plan
	}
	return bytes.Equal(z.ahead(held), z.ahead(z.Plan))
}

// ahead encodes what a plan, which may be nil, closes from when z's edition starts.
func (z *Zone) ahead(plan *geo.Plan) (encoded []byte) {
	if plan == nil {
		return nil
	}
	from := z.from.UnixMicro()
	volumes := slices.DeleteFunc(plan.Volumes(), func(v geo.Volume) bool { return v.End <= from })
	for i := range volumes {
		volumes[i].Start = max(volumes[i].Start, from)
	}
	if rest, err := geo.NewPlan(volumes); err == nil {
		return rest.AppendBinary(nil)
	} else if len(volumes) > 0 {
		return plan.AppendBinary(nil)
	}
	return nil
}
