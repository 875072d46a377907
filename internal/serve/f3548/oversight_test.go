package f3548

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestAnIntentThatItsProviderCancelsInTheAirLeavesAHazard(t *testing.T) {
	for _, state := range []string{"Activated", "Nonconforming", "Contingent", "overdue"} {
		t.Run(state, func(t *testing.T) {
			r := newRig(t)
			one, _ := twoRivals(r)
			planned, drone := r.geo(spot{}), spot{}
			grounded := one.create(r.intent(spot{eastM: 5000}))
			f := one.write(200, one.create(r.intent(spot{})).next, r.intentIn("Activated", planned))
			now := time.UnixMicro(planned.Start).Add(time.Minute)
			switch state {
			case "Nonconforming", "Contingent":
				drone.eastM = 1000
				f = one.write(200, f.next, r.intentIn(state, planned, r.geo(drone)))
			case "overdue":
				now, drone.minute = time.UnixMicro(planned.End).Add(time.Second), 10
			}
			cancel := func(f filed) {
				id, _ := index.ParseID(f.id)
				require.NoError(t, r.nodes["alpha"].server.Cancel(attempts.AsDuty(t.Context()), id, f.token()))
			}
			cancel(grounded)
			require.Equal(t, index.Created, r.reserve(spot{eastM: 5000}, 0).Outcome)
			r.setClock(now)
			cancel(f)
			r.reload()

			refusal := r.reserve(drone, 100)
			require.Equal(t, index.Refused, refusal.Outcome)
			hazard := refusal.Conflicts[0]
			require.Equal(t, index.Hazard, hazard.Kind)
			one, two := twoRivals(r)
			one.call(404, http.MethodGet, f.path, nil)
			require.Equal(t, []string{hazard.ID.String()}, idsOf(two.search(intents, drone)))
			two.refused(409, with(r.intent(drone), "key", []string{hazard.Token.String()}))

			r.setClock(now.Add(11 * time.Minute))
			require.Equal(t, index.Created, r.reserve(spot{eastM: drone.eastM, minute: 25}, 0).Outcome)
			_, two = twoRivals(r)
			two.call(404, http.MethodGet, strings.Replace(f.path, f.id, hazard.ID.String(), 1), nil)
		})
	}
}

func TestACancelledIntentsHazardStaysWhenItsIDIsUsedAgain(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	planned, far := r.geo(spot{}), spot{eastM: 3000}
	f := one.write(200, one.create(r.intent(spot{})).next, r.intentIn("Activated", planned))
	id, _ := index.ParseID(f.id)
	alpha, ctx := r.nodes["alpha"].server, attempts.AsDuty(t.Context())
	r.setClock(time.UnixMicro(planned.Start).Add(time.Minute))
	require.NoError(t, alpha.Cancel(ctx, id, f.token()))
	hazard := func() *index.Entry {
		refusal := r.reserve(spot{}, 0)
		require.Equal(t, index.Refused, refusal.Outcome)
		return refusal.Conflicts[0]
	}
	left := hazard()

	one, _ = twoRivals(r)
	one.call(409, http.MethodPut, f.path, with(r.intent(spot{}), "key", []string{left.Token.String()}))
	one.call(400, http.MethodPut, intents+left.Flight.String(), r.intent(far))
	require.NoError(t, alpha.Cancel(ctx, id, one.write(201, f.path, r.intent(far)).token()))
	require.Equal(t, left, hazard())
	again := one.write(200, one.write(201, f.path, r.intent(far)).next, r.intentIn("Activated", r.geo(far)))
	require.Equal(t, left, hazard())
	require.NoError(t, alpha.Cancel(ctx, id, again.token()))
	require.Equal(t, left, hazard())
}
