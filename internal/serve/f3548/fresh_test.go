package f3548

import (
	"net/http"
	"testing"
)

func TestNoReadIsAnsweredWithoutABarrier(t *testing.T) {
	r := newRig(t)
	c := r.client("alpha", "uss", allScopes)
	intent, subscription := c.create(r.intent(spot{})), c.subscribe(r.watch(spot{}, ussURL))
	readAll := func(status int) {
		for _, path := range []string{intent.path, subscription.path, "/dss/v1/uss_availability/uss"} {
			c.call(status, http.MethodGet, path, nil)
		}
		for _, collection := range []string{intents, constraints, subscriptions} {
			c.call(status, http.MethodPost, collection+"query", object{"area_of_interest": r.volume(spot{})})
		}
	}
	readAll(http.StatusOK)
	r.mu.Lock()
	r.nodes["alpha"].cut = true
	r.mu.Unlock()
	readAll(http.StatusServiceUnavailable)
}
