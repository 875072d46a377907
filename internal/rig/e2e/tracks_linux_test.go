package e2e

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/bucket"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

func TestARegulatorGetsATrackAndBothReportsAfterARestoreToo(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := newPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	n, dir, store := p.Node("corvid-1"), filepath.Join(p.Dir, "corvid"), t.TempDir()
	key := shipTo(t, bucket.Address{Store: store}, n)
	require.NoError(t, p.Start(patient(t)))
	token := airpact(t, "credentials", "issue", "faa", "--dir", dir, "--regulator")
	home, request := operator(t, memberOf(t, dir)), plan(1)
	volume := &request.Volumes[0]
	volume.Start, volume.End, request.Details = time.Now(), time.Now().Add(time.Hour), []byte(`{"customer":"Ada"}`)
	require.NoError(t, errOf(home.File(patient(t), "-1e5", request)))
	flight, err := home.Activate(patient(t), "-1e5")
	require.NoError(t, err)
	for _, altitudeM := range []float64{volume.FloorM + 1, volume.CeilingM + 9, volume.CeilingM + 9} {
		time.Sleep(300 * time.Millisecond) // So that each has its own date.
		require.NoError(t, errOf(home.ReportPosition(patient(t), flight.ID, client.Position{Point: volume.Circle.Center, AltitudeM: altitudeM, Time: time.Now()})))
	}
	at := time.Now()
	require.NoError(t, errOf(home.End(patient(t), flight.ID)))

	asRegulator := func(args ...string) []string {
		return append(args, "--url", n.URL, "--token-file", writeFile(t, token))
	}
	incident := asRegulator("incident", "--at", at.Format(time.RFC3339Nano), fmt.Sprintf("--near=%v,%v", volume.Circle.Center[0], volume.Circle.Center[1]), "--radius", "50")
	hour := at.Truncate(time.Hour)
	conformance := asRegulator("conformance", "--from", hour.Add(-time.Hour).Format(time.RFC3339), "--until", hour.Add(2*time.Hour).Format(time.RFC3339))
	requireAnswers := func() (legs string) {
		track := asRegulator("track", "--reservation", flight.Reservation)
		rows, err := csv.NewReader(strings.NewReader(airpact(t, append(track, "--csv")...))).ReadAll()
		require.NoError(t, err)
		require.Equal(t, []string{"'@operator", "'-1e5", flight.Reservation}, rows[1][8:11])
		line := gjson.Get(airpact(t, append(track, "--geojson")...), "features.0.geometry")
		require.Equal(t, "LineString", line.Get("type").Str)
		require.Equal(t, volume.CeilingM+9, line.Get("coordinates|@reverse|0.2").Num)

		said := airpact(t, incident...)
		require.Regexp(t, `(?s)Flight -1e5 of @operator.*Its drone was in.*filed.*activated.*nonconforming.*ended.*Every recorded report is within 5 m`, said)
		require.NotContains(t, said+airpact(t, append(incident, "--json")...), "Ada")
		require.Regexp(t, `(?s)"plan".*"track"`, airpact(t, append(incident, "--geojson")...))
		times := gjson.Get(airpact(t, append(conformance, "--json")...), "operators.0")
		require.Equal(t, "@operator", times.Get("operator").Str)
		require.Positive(t, times.Get("conforming_s").Num)
		require.Positive(t, times.Get("nonconforming_s").Num)
		return line.Raw
	}
	before := requireAnswers()

	regulator := home.WithToken(strings.TrimSpace(token))
	for _, err := range []error{
		errOf(regulator.File(patient(t), "own", plan(2))), errOf(regulator.IssueCredential(patient(t), client.CredentialRequest{Operator: "x"})),
		regulator.Backup(patient(t), io.Discard), regulator.Do(patient(t), client.Request{Method: http.MethodGet, Path: "/v1/reservations/" + flight.Reservation + "/flight"}, nil),
		errOf(home.ReservationTrack(patient(t), flight.Reservation)), errOf(home.Conformance(patient(t), hour, hour.Add(time.Hour))), errOf(home.Flown(patient(t), volume.Area())),
	} {
		require.Equal(t, http.StatusForbidden, client.StatusOf(err), "%v", err)
	}
	require.Equal(t, http.StatusNotFound, client.StatusOf(errOf(operator(t, memberOf(t, filepath.Join(p.Dir, "skyledger"))).Track(patient(t), flight.ID))))

	n.Stop() // It saves its last reports, which would otherwise wait for over a minute.
	require.NoError(t, n.Start())
	backup := filepath.Join(t.TempDir(), "book.backup")
	awaitNode(t, n, "is ready", func(s *client.Status) bool { return s.Ready })
	awaitShipped(t, n)
	n.Kill()
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(n.Dir, node.DataDir)), node.RemoveMarks(n.Dir), n.Start()))
	airpact(t, "fetch-backup", "--dir", dir, "--store", store, "--key", key, backup)
	awaitNode(t, n, "waits only for its book", func(s *client.Status) bool { return s.Index.Ready && s.Book.Waiting != "" })
	airpact(t, "charter", "found-book", "--dir", dir)
	airpact(t, "restore", "--dir", dir, backup)
	airpact(t, "credentials", "confirm", "--dir", dir, "--all")
	require.Equal(t, before, requireAnswers())
	require.Contains(t, airpact(t, conformance...), "The provider has LOST the records")
}
