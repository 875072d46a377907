package f3548

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestAWriteOverTheRateIsNeverProposed(t *testing.T) {
	r := newRig(t, func(c *charter.Charter) { c.Quotas.WritesPerSecond = 1 })
	one, _ := twoRivals(r)
	x := r.nodes["alpha"].machine.Index()
	first := one.create(r.intent(spot{}))
	one.create(r.intent(spot{eastM: 1000}))
	before := x.Seq()
	one.refused(http.StatusTooManyRequests, r.intent(spot{eastM: 2000}))
	require.Equal(t, before, x.Seq())
	one.call(http.StatusOK, http.MethodDelete, first.next, nil)
}

func TestARetryThatFindsNoMajorityIsUnknown(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	one.create(with(r.intent(spot{minute: 5}), "priority", 0))
	require.Equal(t, index.Refused, r.reserve(spot{}, 50).Outcome) // It leaves a claim.
	n := r.nodes["alpha"]
	before := n.machine.Index().Seq()
	go func() {
		for n.machine.Index().Seq() == before && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		n.cut = true
	}()
	one.refused(http.StatusGatewayTimeout, r.intent(spot{minute: -6}))
}
