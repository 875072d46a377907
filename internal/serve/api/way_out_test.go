package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectionsThatAreNotThoseOfThePlanAreRefused(t *testing.T) {
	n := serveOne(t)
	request := plan(pad(1))
	request.Directions = "e30"
	require.Equal(t, "directions", failure(t, http.StatusBadRequest, errOf(n.operator.File(t.Context(), "f", request))).Field)
}
