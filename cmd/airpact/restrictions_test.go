package main

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
)

func TestARestrictionWithNoFloorReachesBeneathAnyGround(t *testing.T) {
	const lowestGroundM, highestDroneM = -600.0, 20_000.0
	publish := func(flags string) (sky geo.Volume) {
		var sent client.RestrictionRequest
		require.NoError(t, runAt(t, func(w http.ResponseWriter, r *http.Request) {
			assert.NoError(t, json.NewDecoder(r.Body).Decode(&sent))
			answering(201, "{}")(w, r)
		}, "", io.Discard, strings.Fields("restrictions publish --near=1,1 --permanent --json "+flags)...))
		v := sent.Volumes[0]
		sky = geo.Volume{RadiusM: 1, FloorM: v.FloorM, CeilingM: v.CeilingM}
		if v.Datum != nil {
			require.Nil(t, (&heights.Site{Datum: *v.Datum}).ToEllipsoid(&sky))
		}
		return sky
	}
	for _, above := range []string{"ellipsoid", "sea_level", "takeoff --takeoff-elevation 2200", "takeoff --takeoff-elevation -400",
		"ground --ground-elevation 2200,2300", "ground --ground 2200,2300"} {
		require.Less(t, publish("--ceiling 120 --above "+above).FloorM, lowestGroundM, above)
		require.Less(t, publish("--above "+above).FloorM, lowestGroundM, above)
		require.Greater(t, publish("--floor 120 --above "+above).CeilingM, highestDroneM, above)
	}
	require.InDelta(t, 2150, publish("--floor -50 --above takeoff --takeoff-elevation 2200 --geoid 0").FloorM, 0.01)
}

func TestTheAdvisedRepeatOfAPublicationReplacesNothing(t *testing.T) {
	var sent []string
	publish := func(status int, more ...string) error {
		return runAt(t, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			assert.Empty(t, r.Header.Get("If-Match"))
			sent = append(sent, r.URL.Path+string(body))
			answering(status, `{"error":{"code":"no","message":"no"}}`)(w, r)
			status = http.StatusUnauthorized
		}, "", io.Discard, append(strings.Fields("restrictions publish --near=1,1 --until +1h"), more...)...)
	}
	_, advice, found := strings.Cut(publish(http.StatusGatewayTimeout).Error(), "run the same command with ")
	require.True(t, found)
	advice, _, _ = strings.Cut(advice, "\n")
	err := publish(http.StatusPreconditionRequired, append([]string{"--until", "+2h"}, strings.Fields(advice)...)...)
	require.Equal(t, sent[0], sent[len(sent)-1], "it has the first one's id and times")
	require.ErrorContains(t, err, "is published already")
	require.NotContains(t, err.Error(), "--replace")
}
