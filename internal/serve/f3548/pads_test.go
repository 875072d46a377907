package f3548

import (
	"net/http"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestAnIntentStaysOutOfARivalsPad(t *testing.T) {
	r := newRig(t, func(c *charter.Charter) {
		c.Providers[1].Region = [][2]float64{{9, -1}, {11, -1}, {11, 1}, {9, 1}}
	})
	one, two := twoRivals(r)
	earlier := one.create(r.intent(spot{}))
	space := r.geo(spot{})
	space.RadiusM = 30
	x := r.nodes["bravo"].machine.Index()
	registration := x.Encode(&index.PutPad{Basis: x.Seq(), Pad: index.Pad{ID: index.ID{1}, Space: r.plan(space)}})
	require.Equal(t, index.Created, r.apply("bravo", registration).(*index.Verdict).Outcome)

	refusal := one.call(409, http.MethodPut, intents+uuid.NewString(), r.intent(spot{minute: 100}))
	require.Contains(t, refusal.Get("message").String(), "enters pad")
	one.write(200, earlier.next, r.intentIn("Activated", r.geo(spot{})))
	two.create(r.intent(spot{minute: 100}))

	long := r.geo(spot{minute: 300})
	long.End += (90 * 24 * time.Hour).Microseconds()
	refusal = one.call(403, http.MethodPut, intents+uuid.NewString(), with(r.intentIn("Accepted", long), "priority", 50))
	require.Contains(t, refusal.Get("message").String(), "outranking_minutes")
	one.create(with(r.intent(spot{minute: 300}), "priority", 50))
}
