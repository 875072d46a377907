package e2e

// These tests act as InterUSS's suite does, through the flight-planning interface.

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

const (
	planningPath   = "/flight_planning/v1"
	planningScopes = "interuss.flight_planning.plan interuss.flight_planning.direct_automated_test"
)

// planningUser calls a pool of one node, and runs another USS beside it.
type planningUser struct {
	*standardUSS
	bearer, ussBearer string
}

func newPlanningUser(t *testing.T, isTestPool bool) planningUser {
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:1], FlightPlanning: isTestPool})
	signer, err := pool.Signer(p.Dir, p.Nodes[0].Provider)
	require.NoError(t, err)
	mint := func(scopes string) string {
		bearer, err := signer.Mint("tester", "127.0.0.1", scopes, time.Now().Add(30*time.Minute))
		require.NoError(t, err)
		return bearer
	}
	uss := newStandardUSS(t, p.Nodes[0], func(*http.Request) bool { return true })
	return planningUser{uss, mint(planningScopes), mint("utm.strategic_coordination")}
}

func planningRequest(plan client.FlightRequest, usage string, priority int) object {
	return object{"request_id": uuid.NewString(), "execution_style": "IfAllowed", "flight_plan": object{
		"basic_information": object{"usage_state": usage, "uas_state": "Nominal", "area": []object{extentOf(plan)}},
		"astm_f3548_21":     object{"priority": priority},
	}}
}

func (u planningUser) ask(method, path string, body object) gjson.Result {
	u.t.Helper()
	status, answer := u.call(u.bearer, method, planningPath+path, body)
	require.Equal(u.t, http.StatusOK, status, answer.Raw)
	return answer
}

// put requires a planning result and the flight's status, with a space between them.
func (u planningUser) put(want, flight string, request object) {
	u.t.Helper()
	answer := u.ask(http.MethodPut, "/flight_plans/"+flight, request)
	require.Equal(u.t, want, answer.Get("planning_result").Str+" "+answer.Get("flight_plan_status").Str, answer.Raw)
}

func (u planningUser) intents(plan client.FlightRequest) []gjson.Result {
	status, answer := u.call(u.ussBearer, http.MethodPost, "/dss/v1/operational_intent_references/query", object{"area_of_interest": extentOf(plan)})
	require.Equal(u.t, http.StatusOK, status, answer.Raw)
	return answer.Get("operational_intent_references").Array()
}

// conflictsOf counts the user's notifications of a conflict of one intent.
func (u planningUser) conflictsOf(intent gjson.Result) (count int) {
	since := url.QueryEscape(time.Now().Add(-time.Hour).Format(time.RFC3339))
	for _, n := range u.ask(http.MethodGet, "/user_notifications?after="+since, nil).Get("user_notifications").Array() {
		if n.Get("conflicts").Str == "Single" && strings.Contains(n.Get("message").Str, intent.Get("id").Str) {
			count++
		}
	}
	return count
}

func TestOnlyATestPoolServesFlightPlanning(t *testing.T) {
	t.Parallel()
	u := newPlanningUser(t, false)
	for path, method := range map[string]string{
		"/status": http.MethodGet, "/clear_area_requests": http.MethodPost, "/user_notifications": http.MethodGet,
		"/flight_plans/a": http.MethodPut, "/flight_plans/b": http.MethodDelete,
	} {
		status, _ := u.call(u.bearer, method, planningPath+path, planningRequest(plan(1), "Planned", 0))
		require.Equal(t, http.StatusNotFound, status, path)
	}
	require.Empty(t, u.intents(plan(1)))
	refused(t, "only a test pool's name", "init", "charter", "--name", "interuss-test", "--out", t.TempDir()+"/charter.json", "card.json")
}

func TestFlightPlanning(t *testing.T) {
	t.Parallel()
	u := newPlanningUser(t, true)
	native := oneTry(t, u.dss, u.dss.Credentials().Provider)
	require.Equal(t, "Ready", u.ask(http.MethodGet, "/status", nil).Get("status").Str)
	for bearer, want := range map[string]int{"": http.StatusUnauthorized, u.ussBearer: http.StatusForbidden} {
		status, _ := u.call(bearer, http.MethodPut, planningPath+"/flight_plans/a", planningRequest(plan(1), "Planned", 0))
		require.Equal(t, want, status)
	}

	// A planned flight and a native one block each other, and subscribers are told.
	file(t, nodeClient(t, u.dss), 2)
	u.put("Rejected NotPlanned", "low", planningRequest(plan(2), "Planned", 0))
	u.subscribe(u.ussBearer, plan(1))
	first := planningRequest(plan(1), "Planned", 0)
	u.put("Completed Planned", "low", first)
	require.Eventually(t, func() bool { return u.notified.Load() == 1 }, patience, 10*time.Millisecond)
	_, err := native.File(patient(t), "equal", plan(1))
	require.Equal(t, http.StatusConflict, client.StatusOf(err))
	u.put("Rejected NotPlanned", "equal", planningRequest(plan(1), "InUse", 0))
	u.put("Rejected Planned", "low", planningRequest(plan(2), "Planned", 0))

	// A repeat writes nothing, even once the flight has changed.
	u.put("Completed Planned", "low", first)
	low := u.intents(plan(1))[0]
	require.EqualValues(t, 1, low.Get("version").Int())
	u.put("Completed OkToFly", "low", planningRequest(plan(1), "InUse", 0))
	u.put("Failed OkToFly", "low", first)
	_, details := u.call(u.ussBearer, http.MethodGet, "/uss/v1/operational_intents/"+low.Get("id").Str, nil)
	require.Equal(t, `["Activated",2,1]`, details.Get("operational_intent.[reference.state,reference.version,details.volumes.#]").Raw)

	// The user hears once of each higher priority, whichever API it comes through.
	require.Zero(t, u.conflictsOf(low))
	u.put("Completed Planned", "high", planningRequest(plan(1), "Planned", 100))
	require.Equal(t, 1, u.conflictsOf(low))
	require.Equal(t, "Closed", u.ask(http.MethodDelete, "/flight_plans/high", nil).Get("flight_plan_status").Str)
	emergency := plan(1)
	emergency.Priority = 50
	_, err = native.File(patient(t), "emergency", emergency)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return u.conflictsOf(low) == 2 }, patience, 10*time.Millisecond)

	// A plan is refused if it is too far ahead, or near an intent whose details have no state.
	late := plan(3)
	late.Volumes[0].Start, late.Volumes[0].End = departure.Add(30*24*time.Hour), departure.Add(31*24*time.Hour)
	u.put("Rejected NotPlanned", "late", planningRequest(late, "Planned", 0))
	ovn := u.file(u.ussBearer, plan(3), 0)
	neighbour, beside := u.intents(plan(3))[0].Get("id").Str, plan(3)
	beside.Volumes[0].Circle.Center[1] += 0.002 // The circles are 22 m apart.
	for _, step := range [][2]string{{"Flying", "Rejected NotPlanned"}, {"Accepted", "Completed Planned"}} {
		u.details.Store(neighbour, `{"operational_intent":{"details":{"volumes":[{}]},"reference":{"id":"`+neighbour+`","ovn":"`+ovn+`","state":"`+step[0]+`"}}}`)
		u.put(step[1], "beside", planningRequest(beside, "Planned", 0))
	}

	// Clearing an area leaves other managers' intents, and the planner's own elsewhere.
	require.Len(t, u.intents(beside), 2)
	require.True(t, u.ask(http.MethodPost, "/clear_area_requests", object{"extent": extentOf(beside)}).Get("outcome.success").Bool())
	require.Len(t, u.intents(beside), 1)
	require.Len(t, u.intents(plan(1)), 2)
	status, _ := u.call(u.bearer, http.MethodDelete, planningPath+"/flight_plans/beside", nil)
	require.Equal(t, http.StatusNotFound, status)
}
