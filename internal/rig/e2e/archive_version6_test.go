package e2e

// This file puts what pool version 6 added into the archive of a release, and reads it back.

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
)

// The numbers of the plans that version 6's records use. The archive's other flights have far lower ones.
const (
	planOutranked = 3000
	planShifted   = 3010
	planFlown     = 3020
	planOfZones   = 5000
)

// archivedZones is more than one command takes, so each edition is written in instalments.
const archivedZones = 210

// island is the middle of a second polygon of the last provider's region.
var island = client.LngLat{-95, 36}

// answersOf6 is what a release said of the records that need pool version 6.
type answersOf6 struct {
	Flights      []*client.Flight // an outranked one, a shifted one, and one with a detour
	Pads         *client.PadList
	Outrankings  *client.OutrankingList
	Stops        *client.GroundStopList
	ShiftRequest client.ShiftRequest
	Shift        *client.Shift
	Mission      *client.Mission
	Track        *client.Track
	Geozones     []client.Reservation // those over the first and the last plan that the edition closes
}

func zoneOf(n *pool.Node) string { return "zone-of-" + n.Name }

func nameZones(t *testing.T, p *pool.Pool) {
	for _, n := range p.Nodes {
		config, err := node.ReadConfig(n.Dir)
		require.NoError(t, err)
		config.Zone = zoneOf(n)
		require.NoError(t, config.Write(n.Dir))
	}
}

func makeRecordsOf6(t *testing.T, p *pool.Pool) *answersOf6 {
	home := nodeClient(t, p.Nodes[0])
	admin := home.WithToken(p.Nodes[0].Credentials().Provider)
	addIsland(t, p)
	importEditions(t, admin)

	pad := client.PadRequest{Circle: client.Circle{Center: client.LngLat{-97.6, 38}, RadiusM: 30}, FloorM: 400, CeilingM: 450, Group: 3}
	require.NoError(t, errOf(admin.PutPad(patient(t), uuid.NewString(), pad)))

	urgent := plan(planOutranked)
	urgent.Priority = 50
	fileWithDetails(t, home, planOutranked)
	rival := nodeClient(t, p.Nodes[1]).WithToken(p.Nodes[1].Credentials().Emergency)
	require.NoError(t, errOf(rival.File(patient(t), "urgent", urgent)))

	was := &answersOf6{ShiftRequest: client.ShiftRequest{Flights: []string{fileWithDetails(t, home, planShifted).ID}, ByS: 1200}}
	var err error
	was.Shift, err = home.Shift(patient(t), "squall", was.ShiftRequest)
	require.NoError(t, err)
	require.Len(t, was.Shift.Done, 1)
	stop := client.GroundStop{Area: &client.Area{Circle: plan(planShifted).Volumes[0].Circle}, End: departure.Add(time.Hour), Reason: "squall line"}
	require.NoError(t, errOf(admin.PutGroundStop(patient(t), "squall", stop)))

	fileDetour(t, home)
	flyTrack(t, home)
	return was
}

func addIsland(t *testing.T, p *pool.Pool) {
	region, x, y := pool.Grid(3)[2], island[0], island[1]
	square := []client.LngLat{{x - 0.1, y - 0.1}, {x + 0.1, y - 0.1}, {x + 0.1, y + 0.1}, {x - 0.1, y + 0.1}, {x - 0.1, y - 0.1}}
	regions, err := json.Marshal(object{"type": "FeatureCollection", "features": []object{{
		"type": "Feature", "properties": object{"name": region.Name},
		"geometry": object{"type": "MultiPolygon", "coordinates": [][][]client.LngLat{{append(region.Polygon, region.Polygon[0])}, {square}}},
	}}})
	require.NoError(t, err)
	amend(t, []string{filepath.Join(p.Dir, p.Nodes[0].Provider), filepath.Join(p.Dir, p.Nodes[2].Provider)}, "--regions", writeFile(t, string(regions)))
}

// importEditions imports a set of geozones, and then an edition in which each has moved.
func importEditions(t *testing.T, admin *client.Client) {
	issued, err := admin.IssueCredential(patient(t), client.CredentialRequest{Operator: "caa", Authority: pool.Authority})
	require.NoError(t, err)
	options := client.ImportOptions{GroundElevationM: []float64{400, 420}}
	for _, first := range []int{planOfZones - 1, planOfZones} {
		imported, err := admin.WithToken(issued.Token).ImportGeozones(patient(t), "land", []byte(geozonesOver(archivedZones, first)), options)
		require.NoError(t, err)
		options.Replaces = imported.Edition
	}
}

func fileDetour(t *testing.T, home *client.Client) {
	require.NoError(t, errOf(home.File(patient(t), "wall", wallAt(client.LngLat{-97.195, 38.5}))))
	route := &client.Route{
		Waypoints: [][]float64{{-97.2, 38.5, 500}, {-97.19, 38.5, 500}}, Above: client.AboveEllipsoid, TakesOff: new(false), Lands: new(false),
		SpeedMS: new(15.0), Depart: departure,
	}
	request := client.FlightRequest{Route: route, Detour: &client.DetourRequest{ExtraM: 300, Take: true}, Details: []byte(`{"parcel":"round"}`)}
	flight, err := home.File(patient(t), "round", request)
	require.NoError(t, err)
	require.NotNil(t, flight.Detour)
}

func flyTrack(t *testing.T, home *client.Client) {
	at := plan(planFlown).Volumes[0].Circle.Center
	require.NoError(t, errOf(home.File(patient(t), "flown", client.FlightRequest{Volumes: aloftVolumes(at, 100, time.Now(), 10*time.Minute)})))
	require.NoError(t, errOf(home.Activate(patient(t), "flown")))
	for _, altitudeM := range []float64{410, 425, 410} {
		time.Sleep(time.Second)
		require.NoError(t, errOf(home.ReportPosition(patient(t), "flown", client.Position{Point: at, AltitudeM: altitudeM, Time: time.Now()})))
	}
	require.NoError(t, errOf(home.End(patient(t), "flown")))
}

// read fills in the answers that a node gives now. The geozones are those over plans that begin at start.
func (a *answersOf6) read(t *testing.T, n *pool.Node, start time.Time) {
	home := nodeClient(t, n)
	var err error
	a.Pads, err = home.Pads(patient(t))
	require.NoError(t, err)
	a.Outrankings, err = home.WithToken(n.Credentials().Provider).Outrankings(patient(t))
	require.NoError(t, err)
	a.Stops, err = home.GroundStops(patient(t))
	require.NoError(t, err)
	a.Mission, err = home.Mission(patient(t), "round", "geojson")
	require.NoError(t, err)
	a.Track, err = home.Track(patient(t), "flown")
	require.NoError(t, err)
	for _, number := range []int{planOfZones - 1, planOfZones, planOfZones + archivedZones - 1} {
		found, err := home.Check(patient(t), planAt(plan(number).Volumes[0].Circle.Center, start))
		require.NoError(t, err)
		for _, zone := range found.Conflicts {
			a.Geozones = append(a.Geozones, client.Reservation{ID: zone.ID, Token: zone.Token, Zone: zone.Zone})
		}
	}
}

// complete adds the answers that the release gives once it has written the records.
func (a *answersOf6) complete(t *testing.T, n *pool.Node) {
	home := nodeClient(t, n)
	for _, id := range []string{fmt.Sprint("flight-", planOutranked), fmt.Sprint("flight-", planShifted), "round"} {
		flight, err := home.Flight(patient(t), id)
		require.NoError(t, err)
		a.Flights = append(a.Flights, flight)
	}
	a.read(t, n, departure)
	require.Len(t, a.Geozones, 2)
	require.NotEmpty(t, a.Track.Legs)
}

func planAt(center client.LngLat, start time.Time) client.FlightRequest {
	return client.FlightRequest{Volumes: aloftVolumes(center, 20, start, time.Minute)}
}

// requireSameMission demands the same map and options. Only the fence's corners may have moved, by the centimetres that now mark them as Airpact's.
func requireSameMission(t *testing.T, was, now client.Route) {
	var wasMap, nowMap map[string]any
	require.NoError(t, json.Unmarshal([]byte(was.File), &wasMap))
	require.NoError(t, json.Unmarshal([]byte(now.File), &nowMap))
	wasCorners, nowCorners := fenceCorners(wasMap), fenceCorners(nowMap)
	require.NotEmpty(t, wasCorners)
	require.Len(t, nowCorners, len(wasCorners))
	for k, corner := range wasCorners {
		wasAt, nowAt := corner.([]any)[:2], nowCorners[k].([]any)[:2]
		require.InDeltaSlice(t, wasAt, nowAt, 5e-7)
		copy(wasAt, nowAt)
	}
	require.Equal(t, wasMap, nowMap)
	was.File = now.File
	require.Equal(t, was, now)
}

// fenceCorners returns the outer ring of a parsed map's fence, and not a copy.
func fenceCorners(parsed map[string]any) []any {
	for _, f := range parsed["features"].([]any) {
		if feature := f.(map[string]any); feature["properties"].(map[string]any)["kind"] == "fence" {
			return feature["geometry"].(map[string]any)["coordinates"].([]any)[0].([]any)
		}
	}
	return nil
}

func requireAnswersOf6(t *testing.T, p *pool.Pool, was *answersOf6) {
	home, rival := nodeClient(t, p.Nodes[0]), nodeClient(t, p.Nodes[1])
	start, shifted := was.Flights[0].Volumes[0].Start, was.Flights[1]
	for _, flight := range was.Flights {
		requireFlight(t, home, flight)
	}
	var now answersOf6
	now.read(t, p.Nodes[0], start)
	require.Equal(t, was.Pads.Pads, now.Pads.Pads)
	require.Equal(t, was.Outrankings, now.Outrankings)
	require.Equal(t, was.Stops, now.Stops)
	requireSameMission(t, *was.Mission.Route, *now.Mission.Route)
	require.Equal(t, was.Track.Legs, now.Track.Legs)
	require.Equal(t, was.Geozones, now.Geozones)

	repeated, err := home.Shift(patient(t), "squall", was.ShiftRequest)
	require.NoError(t, err)
	require.Equal(t, was.Shift.Done, repeated.Done, "a repeat moves nothing again")
	_, err = home.ActivateVersion(patient(t), shifted.ID, shifted.Token)
	require.ErrorContains(t, err, client.CodeGroundStop)

	_, err = rival.File(patient(t), "on-the-pad", planAt(was.Pads.Pads[0].Circle.Center, start))
	require.NotNil(t, client.Refusal(err), "%v", err)
	require.Len(t, client.Refusal(err).ClosedPads, 1)
	offshore, err := rival.File(patient(t), "on-the-island", planAt(island, start))
	require.NoError(t, err)
	require.Len(t, offshore.Legs, 1)
	require.Equal(t, p.Nodes[2].Provider, offshore.Legs[0].Region)

	for _, n := range p.Nodes {
		awaitNode(t, n, "names its zone", func(s *client.Status) bool { return s.Zone == zoneOf(n) })
	}
}
