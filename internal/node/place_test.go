package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPlaceChangesOnlyTheAddressesAndNeverPutsBackAnOlderCharter(t *testing.T) {
	dir, first := t.TempDir(), founded(t)
	second := rotated(t, first, "b", "b2")
	third := rotated(t, second, "c", "c2")
	require.NoError(t, Charters{first, first}.Write(dir))
	config := &Config{Format: ConfigFormat, Name: "a1", TLSCert: "own.pem", RetentionDays: 400}
	for _, place := range []Place{{Charter: third}, {Charter: second}, {}} {
		place.Name, place.ListenAPI, place.KeepsCertificate, place.TLSCert = "a1", ":9", true, "stale.pem"
		require.NoError(t, WriteJSON(within(dir, PlaceFile), place))
		require.NoError(t, takePlace(dir, config))
		saved, err := ReadConfig(dir)
		require.NoError(t, err)
		require.Equal(t, &Config{Format: ConfigFormat, Name: "a1", TLSCert: "own.pem", RetentionDays: 400, ListenAPI: ":9"}, saved)
		charters, err := ReadCharters(dir)
		require.NoError(t, err)
		require.Equal(t, third.Version, charters.Present.Version)
	}
	require.NoError(t, WriteJSON(within(dir, PlaceFile), Place{Name: "a2"}))
	require.ErrorContains(t, takePlace(dir, config), "is for a2")
}

func TestAMoveNeitherErasesNorKeepsAZoneThatOnlyTheMachineKnows(t *testing.T) {
	dir, config := t.TempDir(), &Config{Format: ConfigFormat, Name: "a1", Zone: "north"}
	require.NoError(t, WriteJSON(within(dir, PlaceFile), Place{Name: "a1", ListenAPI: ":9"}))
	require.ErrorContains(t, takePlace(dir, config), "was in zone north")
	require.NoError(t, WriteJSON(within(dir, PlaceFile), Place{Name: "a1", ListenAPI: ":9", Zone: "south"}))
	require.NoError(t, takePlace(dir, config))
	require.Equal(t, "south", config.Zone)
}
