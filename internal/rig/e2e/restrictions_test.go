package e2e

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

// geozonesOver is an ED-269 file whose zone i is over the plan with the number i+shift. Each is closed for an hour a day.
func geozonesOver(count, shift int) string {
	zones := make([]string, count)
	for i := range zones {
		center := plan(i + shift).Volumes[0].Circle.Center
		zones[i] = fmt.Sprintf(`{"identifier": "Z%d", "country": "USA", "restriction": "REQ_AUTHORISATION", "name": "School", "reason": ["POPULATION"],
			"applicability": [{"permanent": "NO", "schedule": [{"day": ["ANY"], "startTime": %q, "endTime": %q}]}],
			"geometry": [{"uomDimensions": "FT", "lowerLimit": 0, "lowerVerticalReference": "AGL", "upperLimit": 400, "upperVerticalReference": "AGL",
				"horizontalProjection": {"type": "Circle", "center": [%v, %v], "radius": 200}}]}`,
			i, departure.Format("15:04:05Z"), departure.Add(time.Hour).Format("15:04:05Z"), center[0], center[1])
	}
	return `{"features": [` + strings.Join(zones, ",") + `]}`
}

func TestAnAuthorityAtWork(t *testing.T) {
	t.Parallel()
	const zones = 400
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Grid(3)})
	home, rival := p.Nodes[0], oneTry(t, p.Nodes[1], p.Nodes[1].Credentials().Operator)
	issued, err := oneTry(t, home, home.Credentials().Provider).IssueCredential(patient(t), client.CredentialRequest{Operator: "caa", Authority: pool.Authority})
	require.NoError(t, err)
	authority := func(args ...string) []string {
		return append([]string{"restrictions", "--url", home.URL, "--token-file", saved(t, issued.Token)}, args...)
	}
	blockers := func(plan client.FlightRequest) []client.Reservation {
		found, err := rival.Check(patient(t), plan)
		require.NoError(t, err)
		return found.Conflicts
	}

	// A fire is closed for good, and admits the one flight that a rival's refusal names.
	fire := decoded[client.Reservation](t, authority("publish", "--near=-97.04,38.5", "--permanent", "--reason=Barn fire")...)
	engine := crossing("fly", "--id=engine", "--dir", p.Dir, "--provider=provider2")
	refused(t, "is closed by "+pool.Authority+". Barn fire", engine...)
	var dry client.Obstacles
	require.NoError(t, rival.Do(patient(t), client.Request{Method: http.MethodPost, Path: "/v1/check?flight=engine", Body: plan(0)}, &dry))
	refused(t, "as the reservation "+dry.Reservation, engine...)
	airpact(t, authority("admit", fire.ID, dry.Reservation)...)
	airpact(t, engine...)
	require.NoError(t, errOf(rival.Activate(patient(t), "engine")))

	// Zones close their own heights and times.
	load := func(shift int) []string {
		return authority("import", "land", saved(t, geozonesOver(zones, shift)), "--ground-elevation=400,420")
	}
	require.Contains(t, airpact(t, load(0)...), "400 added, 0 changed, 0 lifted, 0 unchanged")
	require.Contains(t, airpact(t, load(0)...), "0 added, 0 changed, 0 lifted, 400 unchanged")
	school := blockers(plan(7))[0]
	require.Equal(t, [2]string{"land/USA/Z7", "Needs authorisation: School. Reason: POPULATION."}, [2]string{school.Zone, school.Reason})
	above, later, tomorrow := plan(7), plan(7), plan(7)
	above.Volumes[0].FloorM, above.Volumes[0].CeilingM = 530, 540
	for v, by := range map[*client.Volume]time.Duration{&later.Volumes[0]: time.Hour, &tomorrow.Volumes[0]: 24 * time.Hour} {
		v.Start, v.End = v.Start.Add(by), v.End.Add(by)
	}
	require.Equal(t, []int{0, 0, 1}, []int{len(blockers(above)), len(blockers(later)), len(blockers(tomorrow))})

	// The standard's API shows a zone as a constraint, and holds intents to it.
	signer, err := pool.Signer(p.Dir, "provider2")
	require.NoError(t, err)
	uss := &standardUSS{t: t, dss: p.Nodes[1]}
	bearer, err := signer.Mint("uss", "127.0.0.1", token.StrategicCoordination+" "+token.ConstraintProcessing, time.Now().Add(time.Minute))
	require.NoError(t, err)
	_, details := uss.call(bearer, http.MethodGet, "/uss/v1/constraints/"+school.ID, nil)
	require.Equal(t, school.Reason, details.Get("constraint.details.reason").Str, details.Raw)
	intent := uuid.NewString()
	for _, want := range []int{http.StatusConflict, http.StatusCreated} {
		status, answer := uss.call(bearer, http.MethodPut, "/dss/v1/operational_intent_references/"+intent,
			object{"extents": []object{extentOf(plan(7))}, "state": "Accepted", "uss_base_url": "https://uss.example"})
		require.Equal(t, want, status, answer.Raw)
		airpact(t, authority("admit", school.ID, intent)...)
	}

	// Every zone moves to its neighbour's place, and the importing node dies as soon as that shows.
	refused(t, "no edition is named; this would change or lift 400", load(1)...)
	inForce := decoded[client.Imported](t, append(load(1), "--dry-run")...).Edition
	options := client.ImportOptions{GroundElevationM: []float64{400, 420}, Replaces: inForce}
	importer, stopped := oneTry(t, home, issued.Token), make(chan error)
	go func() {
		stopped <- errOf(importer.ImportGeozones(patient(t), "land", []byte(geozonesOver(zones, 1)), options))
	}()
	for len(blockers(plan(1))) == 1 && len(blockers(plan(zones))) == 0 {
		time.Sleep(time.Millisecond)
	}
	home.Kill()
	t.Log("the import that was cut short:", <-stopped)
	for number := 1; number < zones; number++ {
		eventually(t, "the place stays closed", func() error {
			found, err := rival.Check(patient(t), plan(number))
			require.True(t, err != nil || len(found.Conflicts) > 0, number)
			return err
		})
	}
	require.NoError(t, home.Start())
	eventually(t, "the import is finished", func() error {
		return errOf(importer.ImportGeozones(patient(t), "land", []byte(geozonesOver(zones, 1)), options))
	})
	require.Equal(t, []int{0, 1, 1}, []int{len(blockers(plan(0))), len(blockers(plan(1))), len(blockers(plan(zones)))})
	refused(t, "the edition that is named is not in force", authority("lift", "--set", "land", "--if-match", inForce)...)
	_, inForce, _ = strings.Cut(airpact(t, authority("lift", "--set", "land", "--dry-run")...), "--if-match ")
	require.Contains(t, airpact(t, authority("lift", "--set", "land", "--if-match", strings.TrimSpace(inForce))...), "400 lifted")
	require.Empty(t, blockers(plan(1)))
}

// country is an ED-318 file of polygons north of Larkmoor. Most have a few dozen vertices, a few have
// thousands, and one in ten has daily times. Its first zones reach higher in each edition.
func country(zones, changed, edition int) []byte {
	r, file := rand.New(rand.NewPCG(uint64(zones), 0)), []byte(`{"features": [`)
	for i := range zones {
		lng, lat, radius, upper, times := -100+6*r.Float64(), 40+4*r.Float64(), 0.001*math.Pow(200, math.Pow(r.Float64(), 6)), 500, ""
		if i < changed {
			upper += edition
		}
		if i%10 == 9 {
			times = `{"schedule": [{"day": ["MON", "TUE", "WED", "THU", "FRI"], "startTime": "08:00:00Z", "endEvent": "SS"}]}`
		}
		file = fmt.Appendf(file, `{"properties": {"identifier": "Z%d", "country": "USA", "type": "PROHIBITED", "limitedApplicability": [%s]},
			"geometry": {"type": "Polygon", "layer": {"upper": %d, "upperReference": "AMSL"}, "coordinates": [[`, i, times, upper)
		for k, vertices := 0, 8+int(radius*1e4); k < vertices; k++ {
			sin, cos := math.Sincos(2 * math.Pi * float64(k) / float64(vertices))
			file = fmt.Appendf(file, "[%.7f,%.7f],", lng+radius*cos, lat+radius*sin)
		}
		file = append(file[:len(file)-1], "]]}},"...)
	}
	return append(file[:len(file)-1], "]}"...)
}

// BenchmarkImport times editions of a file in five providers' pool, and a rival's clearances meanwhile.
func BenchmarkImport(b *testing.B) {
	p, err := pool.CreateBy(b.Context(), binary(b), pool.Options{Dir: filepath.Join(b.TempDir(), "pool"), Nodes: 1})
	require.NoError(b, err)
	adopt(b, p, binary(b))
	require.NoError(b, p.Start(patient(b)))
	authority, err := p.Nodes[0].Client(p.Nodes[0].Credentials().Provider)
	require.NoError(b, err)
	rival, err := p.Nodes[1].Client(p.Nodes[1].Credentials().Operator)
	require.NoError(b, err)
	flights := 0
	during := func(name string, work func() error) {
		began, done, took := time.Now(), make(chan error, 1), []time.Duration{}
		var lasted time.Duration
		go func() {
			err := work()
			lasted = time.Since(began)
			done <- err
		}()
		for ; len(done) == 0 || len(took) == 0; flights++ {
			sent, request := time.Now(), plan(flights%10_000)
			request.Volumes[0].FloorM, request.Volumes[0].CeilingM = float64(flights/10_000), float64(flights/10_000+1)
			require.NoError(b, errOf(rival.File(patient(b), fmt.Sprint(flights), request)))
			took = append(took, time.Since(sent))
		}
		require.NoError(b, <-done)
		slices.Sort(took)
		fmt.Printf("%-34s %8.3f s; clearances p50 %v, p99 %v, worst %v\n", name, lasted.Seconds(), took[len(took)/2], took[len(took)*99/100], took[len(took)-1])
	}
	idle := func() error { time.Sleep(2 * time.Second); return nil }
	during("no zones", idle)
	last := new(client.Imported)
	for _, zones := range []int{10, 1000, 50_000} {
		set := fmt.Sprint(zones)
		for edition, step := range []struct {
			name    string
			changed int
		}{{"new", 0}, {"the same", 0}, {"1% changed", (zones + 99) / 100}, {"all changed", zones}} {
			file := country(zones, step.changed, edition)
			during(fmt.Sprintf("%d zones, %.1f MB, %s", zones, float64(len(file))/1e6, step.name), func() error {
				last, err = authority.ImportGeozones(b.Context(), set, file, client.ImportOptions{Replaces: last.Edition})
				return err
			})
		}
	}
	during("all zones in force", idle)
	during("lifting 50000", func() error {
		return errOf(authority.LiftGeozones(b.Context(), "50000", client.ImportOptions{Replaces: last.Edition}))
	})
}
