package chaos

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARestoredListMustHaveEachLateFlightOnce(t *testing.T) {
	l := &lostBook{late: []lateFlight{{id: "late-0", reservation: "a"}, {id: "late-1", reservation: "b"}}, unanswered: 1}
	named := map[string]string{"late-0": "{}"}
	require.NoError(t, l.accountForLate(named, []string{"b"}))
	require.NoError(t, l.accountForLate(nil, []string{"a", "b", "x"}))
	require.ErrorContains(t, l.accountForLate(named, nil), "late-1 once")
	require.ErrorContains(t, l.accountForLate(named, []string{"a", "b"}), "late-0 once")
	require.ErrorContains(t, l.accountForLate(named, []string{"b", "x", "y"}), "nobody was granted")
}
