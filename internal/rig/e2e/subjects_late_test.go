package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

// Package f3548 shows that a try which is held for so long does not land if its close is just behind.
func TestAWriteThatWasRefusedForALimitIsHeldWhenItComesAgain(t *testing.T) {
	t.Parallel()
	s := newSubjects(t)(t)
	for _, settings := range []client.OperatorSettings{{Suspended: true}, {Limits: client.Limits{HeldKm2Hours: 1}}} {
		s.lng++
		refused, plan := intent{id: uuid.NewString()}, s.disc(0, 2000, 0)
		s.set(settings)
		s.put(http.StatusForbidden, refused, "Accepted", plan)
		s.set(client.OperatorSettings{Limits: client.Limits{HeldKm2Hours: 100}})
		sent := time.Now()
		s.put(http.StatusCreated, refused, "Accepted", plan)
		require.GreaterOrEqual(t, time.Since(sent), 250*time.Millisecond)
	}
}
