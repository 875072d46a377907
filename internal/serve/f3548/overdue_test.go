package f3548

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestSubscribersAreToldWhenAnOverdueIntentGoes(t *testing.T) {
	overdue := func(t *testing.T) (r *rig, uss *subscriber, watching, f filed) {
		r, uss = newSubscriber(t)
		close(uss.next)
		one, _ := twoRivals(r)
		planned := r.geo(spot{})
		f = one.write(200, one.create(r.intent(spot{})).next, r.intentIn("Activated", planned))
		watching = one.subscribe(r.watch(spot{minute: 10.5}, uss.url))
		r.setClock(time.UnixMicro(planned.End).Add(time.Minute))
		require.Equal(t, f.id, uss.post(t).Get("operational_intent.reference.id").String(), "its overstay")
		return r, uss, watching, f
	}
	t.Run("by its manager", func(t *testing.T) {
		r, _, watching, f := overdue(t)
		one, _ := twoRivals(r)
		require.Contains(t, filed{answer: one.call(200, http.MethodDelete, f.next, nil)}.notified(), watching.id+"=2")
	})
	t.Run("by its provider", func(t *testing.T) {
		r, uss, _, f := overdue(t)
		r.reload() // Only one of the two nodes now has the intent's entry from after its end.
		id, _ := index.ParseID(f.id)
		require.NoError(t, r.nodes["alpha"].server.Cancel(attempts.AsDuty(t.Context()), id, f.token()))
		require.Equal(t, index.Hazard.String(), r.reserve(spot{minute: 10}, 0).Conflicts[0].Kind.String())
		told := []any{uss.post(t).Get("operational_intent_id").Value(), uss.post(t).Get("operational_intent_id").Value()}
		require.Contains(t, told, f.id) // The other is its hazard.
	})
}
