package client_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestACertifiedClientDemandsThatOfEveryCallThatCan(t *testing.T) {
	for call, want := range map[string]string{
		"PUT /v1/restrictions/r":               "assurance=certified",
		"DELETE /v1/restrictions/r/admits/f":   "assurance=certified",
		"PUT /v1/reservations/r?page=2":        "page=2&assurance=certified",
		"POST /v1/flights/f/activate":          "assurance=certified",
		"PUT /v1/flights/f?assurance=majority": "assurance=majority",
		"DELETE /v1/flights/f":                 "",
		"PUT /v1/terms":                        "",
	} {
		var got string
		c := clientOf(t, answering(func(r *http.Request) int { got = r.URL.RawQuery; return http.StatusOK }), nil)
		method, path, _ := strings.Cut(call, " ")
		require.NoError(t, c.At(0).WithCertified().Do(t.Context(), client.Request{Method: method, Path: path}, nil))
		require.Equal(t, want, got, call)
	}
}
