package check

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARestrictionCannotBlockAFlightThatItAdmits(t *testing.T) {
	for reservation, broken := range map[string]bool{"guest": true, "stranger": false} {
		r := NewRecorder()
		r.Record(Exchange{
			Method: http.MethodPost, Path: "/v1/check", Request: []byte(`{"volumes":[]}`), Status: http.StatusOK,
			Answer: []byte(`{"conflicts":[{"id":"fire","kind":"restriction","admits":["guest"],"volumes":[]}],"reservation":"` + reservation + `"}`),
		})
		require.Equal(t, broken, len(r.data.Noticed) > 0, r.data.Noticed)
	}
}
