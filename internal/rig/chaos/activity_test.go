package chaos

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestEachMistakeInAReportOfActivityIsFound(t *testing.T) {
	var flying client.Holding
	flying.ID, flying.Provider, flying.Kind, flying.State = "one", "a", "reservation", client.StateActivated
	for fault, plant := range map[string]func(*client.ProviderActivity){
		"":                        func(*client.ProviderActivity) {},
		"leaves out flights of a": func(a *client.ProviderActivity) { a.Activated = 0 },
		"does not add up for a":   func(a *client.ProviderActivity) { a.Flights = 2 },
	} {
		counts := []client.ProviderActivity{{Provider: "a", Flights: 1, Activated: 1, Priorities: []client.PriorityUse{{Flights: 1}}}}
		plant(&counts[0])
		require.Equal(t, fault, faultOfActivity(&client.Activity{Providers: counts}, []client.Holding{flying, flying}))
	}
}
