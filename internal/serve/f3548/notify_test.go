package f3548

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/airpact/airpact/internal/rules/charter"
)

func TestOneManagersURLsDoNotShutOutAnothers(t *testing.T) {
	t.Parallel()
	heard, stuck := make(chan struct{}, 1), make(chan struct{})
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/modest/uss/v1/operational_intents" {
			heard <- struct{}{}
		} else {
			<-stuck
		}
	}))
	defer receiver.Close()
	defer close(stuck)
	r := newRig(t, func(c *charter.Charter) {
		c.Standard.NotificationHosts = map[string][]string{"alpha": {receiver.Listener.Addr().String()}}
	})
	greedy, modest := r.client("alpha", "greedy", allScopes), r.client("alpha", "modest", allScopes)
	for i := range maxOutboxes {
		greedy.subscribe(r.watch(spot{}, fmt.Sprint(receiver.URL, "/", i)))
	}
	modest.subscribe(r.watch(spot{eastM: 20_000}, receiver.URL+"/modest"))
	r.reserve(spot{}, 0)
	r.reserve(spot{eastM: 20_000}, 0)
	select {
	case <-heard:
	case <-time.After(30 * time.Second):
		t.Fatal("the second manager was never notified")
	}
}
