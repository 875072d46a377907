package f3548

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/serve/f3548/token"
)

// status makes a call whose answer need not be JSON.
func (c client) status(method, path string, body object) int {
	text, _ := json.Marshal(body)
	request, w := httptest.NewRequest(method, path, bytes.NewReader(text)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+c.bearer)
	c.nodes[c.node].api.ServeHTTP(w, request)
	return w.Code
}

func TestANodeTakesNotificationsFromAReferencesManager(t *testing.T) {
	r := newRig(t)
	one, two := r.client("alpha", "one", allScopes), r.client("bravo", "two", allScopes).at("alpha")
	id := one.create(r.intent(spot{})).id
	tell := func(c client, name, id string) int {
		return c.status(http.MethodPost, "/uss/v1/"+name+"s", object{name + "_id": id, "subscriptions": []object{}})
	}
	require.Equal(t, 204, tell(one, "operational_intent", id))
	require.Equal(t, []string{id}, idsOf(one.search(intents, spot{})), "word of a deletion frees no sky")
	require.Equal(t, 403, tell(two, "operational_intent", id))
	require.Equal(t, 204, tell(two, "constraint", uuid.NewString()))
	require.Equal(t, 400, tell(one, "operational_intent", "x"))
	require.Equal(t, 403, tell(r.client("alpha", "one", token.Arbitration), "operational_intent", id))

	node := r.client("alpha", "airpact:bravo", allScopes)
	require.Equal(t, 204, tell(node, "operational_intent", r.reserve(spot{eastM: 5000}, 0).Entry.ID.String()))
	node.refused(401, r.intent(spot{eastM: 9000}))
}

func TestInterUSSsHealthChecks(t *testing.T) {
	r := newRig(t)
	monitor, anyone := r.client("alpha", "monitor", token.ReadPool), client{r, "alpha", ""}
	require.JSONEq(t, `[{"id":"alpha","public_endpoint":"https://alpha.example"},{"id":"bravo","public_endpoint":"https://bravo.example"}]`,
		monitor.call(200, http.MethodGet, "/aux/v1/pool/dss_instances", nil).Get("dss_instances").Raw)
	require.Equal(t, "false", monitor.call(200, http.MethodGet, "/aux/v1/configuration/global_options", nil).Get("time_based_notification_index").Raw)
	anyone.call(401, http.MethodGet, "/aux/v1/pool/dss_instances", nil)
	require.Equal(t, 200, anyone.status(http.MethodGet, "/healthy", nil))
	r.nodes["alpha"].leaderless.Store(true)
	require.Equal(t, 503, anyone.status(http.MethodGet, "/healthy", nil))
}
