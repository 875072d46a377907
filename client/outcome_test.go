package client_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestACallThatOnlyReadsNeverHasAnUnknownOutcome(t *testing.T) {
	for _, read := range []client.Request{
		{Method: http.MethodGet, Path: "/v1/flights/f"},
		{Method: http.MethodPost, Path: "/v1/query"},
		{Method: http.MethodPost, Path: "/v1/history"},
		{Method: http.MethodPut, Path: "/v1/flights/f?page=2"},
	} {
		err := script(t, client.Config{NoRetry: true}, hangUp).Do(t.Context(), read, nil)
		require.Error(t, err)
		require.NotErrorIs(t, err, client.ErrOutcomeUnknown, read.Path)
	}
}

func TestARestoreThatMayHaveBegunHasAnUnknownOutcome(t *testing.T) {
	restore := func(status int, body string) error {
		c := script(t, client.Config{}, answer(425, problem), answer(status, body))
		_, err := c.Restore(t.Context(), strings.NewReader("records"), "proof")
		require.Equal(t, status, client.StatusOf(err))
		return err
	}
	require.ErrorIs(t, restore(504, problem), client.ErrOutcomeUnknown)
	require.ErrorIs(t, restore(503, "a proxy's page"), client.ErrOutcomeUnknown)
	require.NotErrorIs(t, restore(503, problem), client.ErrOutcomeUnknown)
}
