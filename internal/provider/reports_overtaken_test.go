package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestAReportThatAChangeOvertakesIsJudgedByThePlanOfItsTime(t *testing.T) {
	for lng, conforms := range map[float64]bool{0.01: true, 0.006: false} {
		for _, ahead := range []time.Duration{time.Millisecond, time.Second} {
			inPool(t, options{}, func(w world) {
				a := w.Node("alpha-1")
				f := w.launch(a, w.plan(0, time.Hour, 0.01))
				w.report(a, at(0.01))
				w.wait(1100 * time.Millisecond)
				overtaken := at(lng)
				w.wait(ahead)
				w.file(a, operator, "f", replacing(f, &provider.Request{Plan: w.plan(0, time.Hour, 0.014)}))
				answer := w.report(a, overtaken)
				require.Equal(w, conforms, answer.Conforming, "%v, %v ahead", lng, ahead)
				require.Equal(w, conforms, answer.Entry.State == index.Activated, "%v, %v ahead", lng, ahead)
				require.False(w, w.report(a, at(0.01)).Conforming, "the old plan is over")
			})
		}
	}
}
