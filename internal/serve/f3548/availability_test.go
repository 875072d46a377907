package f3548

import (
	"net/http"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
)

func (c client) availability(uss string) string {
	return c.call(200, http.MethodGet, "/dss/v1/uss_availability/"+uss, nil).Get("status.availability").String()
}

func TestOnlyItsMakerLiftsAMark(t *testing.T) {
	for _, word := range []string{"Down", "Normal", "Unknown"} {
		t.Run(word, func(t *testing.T) {
			atBothVersions(t, func(r *rig, gated bool) {
				authority, other := r.client("alpha", "arbiter", allScopes), r.client("bravo", "arbiter", allScopes)
				uss := r.client("alpha", "uss", allScopes)
				authority.mark("uss", "Down")
				other.mark("uss", word)
				r.reload()
				require.Equal(r, either(gated, "Down", word), other.availability("uss"))
				uss.call(either(gated, 412, 201), http.MethodPut, intents+uuid.NewString(), r.intent(spot{}))
				authority.mark("uss", "Normal")
				uss.create(r.intent(spot{eastM: 5000}))
			})
		})
	}
}

func TestANamesakeIsNotTakenForDown(t *testing.T) {
	atBothVersions(t, func(r *rig, gated bool) {
		healthy, failing := r.client("alpha", "uss", allScopes), r.client("bravo", "uss", allScopes)
		healthy.create(r.intent(spot{}))
		failing.create(r.intent(spot{eastM: 5000}))
		neighbour := r.client("bravo", "neighbour", allScopes)
		neighbour.mark("uss", "Down")

		shown := either(gated, "Unknown", "Down")
		require.Equal(r, shown, healthy.availability("uss"))
		require.Equal(r, shown, neighbour.search(intents, spot{}).Get("0.uss_availability").String())
		neighbour.call(either(gated, 409, 201), http.MethodPut, intents+uuid.NewString(), r.intent(spot{eastM: 212}))
		require.Equal(r, "Down", failing.availability("uss"))
		neighbour.create(r.intent(spot{eastM: 5212}))
	})
}
