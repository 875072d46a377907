package f3548

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/serve/f3548/token"
)

func TestEveryNodeShowsTheInstancesAndTheirHeartbeats(t *testing.T) {
	const instances, beat = "/aux/v1/pool/dss_instances", "/aux/v1/pool/dss_instances/heartbeat?source="
	r := newRig(t)
	keeper, reader := r.client("alpha", "keeper", token.WriteHeartbeat), r.client("bravo", "uss", token.ReadPool)
	for _, query := range []string{"", "%ff", "cron&timestamp=soon", "cron&next_heartbeat_expected_before=1900-01-01T00:00:00Z"} {
		keeper.call(http.StatusBadRequest, http.MethodPut, beat+query, nil)
	}
	reader.call(http.StatusForbidden, http.MethodPut, beat+"cron", nil)
	keeper.at("bravo").call(http.StatusForbidden, http.MethodPut, beat+"cron", nil)
	written := keeper.call(http.StatusCreated, http.MethodPut,
		beat+"cron&timestamp=2027-03-01T17:00:00Z&next_heartbeat_expected_before=2027-03-01T18:00:00Z", nil)
	require.JSONEq(t, `{"dss_instances": [
		{"id": "alpha", "public_endpoint": "https://alpha.example", "most_recent_heartbeat":
			{"source": "cron", "reporter": "keeper", "timestamp": "2027-03-01T17:00:00Z", "next_heartbeat_expected_before": "2027-03-01T18:00:00Z"}},
		{"id": "bravo", "public_endpoint": "https://bravo.example"}]}`, written.Raw)
	require.JSONEq(t, written.Raw, reader.call(http.StatusOK, http.MethodGet, instances, nil).Raw)

	require.Equal(t, "false", reader.call(http.StatusOK, http.MethodGet, "/aux/v1/configuration/global_options", nil).Get("scd_global_lock").Raw)
	for _, name := range []string{"ca_certs", "accepted_ca_certs"} {
		require.JSONEq(t, `{"CAs": []}`, client{rig: r, node: "alpha"}.call(http.StatusOK, http.MethodGet, "/aux/v1/configuration/"+name, nil).Raw)
	}
}
