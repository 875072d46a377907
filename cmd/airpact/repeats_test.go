package main

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheAdvisedRepeatOfAChangeNamesTheVersionThatItReplaces(t *testing.T) {
	var present, sent, body string
	replace := func(more ...string) error {
		status := http.StatusGatewayTimeout
		return runAt(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPut {
				answering(200, `{"token":"`+present+`","details":{"a":1}}`)(w, r)
				return
			}
			raw, _ := io.ReadAll(r.Body)
			sent, body = r.Header.Get("If-Match"), string(raw)
			w.WriteHeader(status)
			status = http.StatusUnauthorized
		}, `{"volumes":[],"details":null}`, io.Discard, append([]string{"fly", "-", "--id", "f", "--replace"}, more...)...)
	}
	present = "first"
	_, advice, _ := strings.Cut(replace().Error(), "run the same command with ")
	require.JSONEq(t, `{"details":{"a":1}}`, body, "null details state none")
	present = "later"
	require.Error(t, replace(strings.Fields(advice)...))
	require.Equal(t, `"first"`, sent)
}

func TestOperatorCommandsSendOnlyWhatTheyChange(t *testing.T) {
	for command, want := range map[string]string{
		"limit acme --flights 7 --streams 0": `{"limits":{"flights":7,"streams":0}}`, "resume acme": `{"limits":{},"suspended":false}`,
	} {
		var method, body string
		require.NoError(t, runAt(t, func(w http.ResponseWriter, r *http.Request) {
			raw, _ := io.ReadAll(r.Body)
			method, body = r.Method, string(raw)
			answering(200, "{}")(w, r)
		}, "", io.Discard, strings.Fields("operators "+command)...))
		require.Equal(t, http.MethodPatch, method)
		require.JSONEq(t, want, body)
	}
}

func TestJSONPrintsTheRefusalOfAProvidersCancellation(t *testing.T) {
	var out strings.Builder
	require.Error(t, runAt(t, answering(428, `{"error":{"code":"needs_token","message":"no"}}`), "", &out, "operators", "cancel", "r", "--json"))
	require.Contains(t, out.String(), "needs_token")
}

func TestHeightsAreShownAboveATakeOffHoweverItIsPlaced(t *testing.T) {
	var view string
	node := func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if view = r.URL.RawQuery; strings.Contains(string(body), "takeoff_elevation_m") {
			answering(400, `{"error":{"code":"invalid","message":"has no effect","field":"route.takeoff_elevation_m"}}`)(w, r)
		} else {
			answering(200, "{}")(w, r)
		}
	}
	require.NoError(t, runAt(t, node, "", io.Discard, strings.Fields("fly --via=1,1,60 --via=1,2,60 --above takeoff --home-altitude 400")...))
	require.Equal(t, "above=takeoff&geoid_m=0&takeoff_elevation_m=400", view)
	require.NoError(t, runAt(t, node, "<gpx/>", io.Discard, strings.Fields("fly - --show-above takeoff --takeoff-elevation 300")...))
	require.Equal(t, "above=takeoff&takeoff_elevation_m=300", view)
}

func TestCheckJudgesAChangeAsFlyWouldFileIt(t *testing.T) {
	var flight, body string
	check := func(more ...string) error {
		return runAt(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				answering(200, `{"priority":7}`)(w, r)
				return
			}
			raw, _ := io.ReadAll(r.Body)
			flight, body = r.URL.Query().Get("flight"), string(raw)
			answering(200, `{"earliest_delay_s":0}`)(w, r)
		}, `{"volumes":[]}`, io.Discard, append([]string{"check", "-"}, more...)...)
	}
	require.NoError(t, check("--id", "f", "--replace"))
	require.Equal(t, "f", flight)
	require.JSONEq(t, `{"priority":7}`, body)
	require.NoError(t, check("--id", "new"))
	require.Equal(t, "new", flight)
	require.NoError(t, check())
	require.Empty(t, flight)
	require.ErrorContains(t, check("--replace"), "needs the flight's --id")
}

func TestExitAsksOnUntilANodeKnowsWhetherThereIsAWayOut(t *testing.T) {
	var asked []string
	node := func(w http.ResponseWriter, r *http.Request) {
		switch asked = append(asked, r.URL.RawQuery); len(asked) {
		case 1:
			answering(200, `{"way_out_unknown":true}`)(w, r)
		case 2:
			answering(503, `{"error":"no_position"}`)(w, r)
		default:
			answering(200, `{"leaving":{"kind":"landing","waypoints":[[1,2,3]],"taken":true}}`)(w, r)
		}
	}
	var out strings.Builder
	require.NoError(t, runAt(t, node, "", &out, "exit", "f"))
	require.Equal(t, []string{"", "way_out=true", "way_out=true"}, asked)
	require.Equal(t, 1, strings.Count(out.String(), "WAY OUT now: come straight down from 1.0000000,2.0000000,3"))
}
