package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestAShedReportIsNotSentAgain(t *testing.T) {
	c := script(t, client.Config{},
		answer(200, `{"results":[{"status":429,"error":{"code":"shed"}},{"status":429,"error":{"code":"overloaded"}}]}`),
		answer(200, `{"results":[{"status":200}]}`))
	results, err := c.ReportPositions(t.Context(), []client.Report{{Flight: "a"}, {Flight: "b"}})
	require.NoError(t, err)
	require.Equal(t, []int{429, 200}, []int{results[0].Status, results[1].Status})
}
