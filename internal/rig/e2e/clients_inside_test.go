package e2e

import (
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func (d *dispatcher) seesWhoIsInside() {
	d.flight(order{Do: "file", ID: "f", Body: d.plan(0)})
	caught, closure := d.flight(order{Do: "activate", ID: "f"}), uuid.NewString()
	_, err := d.emergency.WithToken(d.providersToken).PutRestriction(patient(d), closure, "", client.RestrictionRequest{Volumes: d.plan(0).Volumes})
	require.NoError(d, err)
	obtain[any](d, 403, order{Do: "inside", ID: closure})

	d.token = d.providersToken
	d.startDriver()
	inside := obtain[[]client.Inside](d, 0, order{Do: "inside", ID: closure})
	require.Len(d, inside, 1)
	require.Equal(d, []string{caught.Reservation, client.InsideCaught}, []string{inside[0].Reservation, inside[0].Status})
}
