package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

var clientScenarios = []struct {
	name string
	run  func(*dispatcher)
}{
	{"a flight's life", (*dispatcher).livesAFlight},
	{"a lost answer", (*dispatcher).losesAnAnswer},
	{"a late try", (*dispatcher).triesLate},
	{"a detour, and its mission", (*dispatcher).takesADetour},
	{"a proxy's own answers", (*dispatcher).hearsAProxy},
	{"nginx repeats a write", (*dispatcher).isRepeatedByNginx},
	{"nginx repeats a write at a node that is unavailable", (*dispatcher).meetsA503BehindNginx},
	{"reports in bulk", (*dispatcher).reportsInBulk},
	{"a provider's pads", (*dispatcher).registersAPad},
	{"a weather hold", (*dispatcher).shiftsFlights},
	{"reports with passes", (*dispatcher).reportsWithPasses},
	{"pages", (*dispatcher).readsPages},
	{"a flag that clears between two connections", (*dispatcher).missesNews},
	{"a frozen node", (*dispatcher).meetsAFrozenNode},
	{"a watch whose node dies", (*dispatcher).watchesADyingNode},
	{"binary events and notices", (*dispatcher).watchesInEachForm},
	{"the example, while a node is killed", (*dispatcher).runsTheExample},
}

func TestClients(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Regions: pool.Larkmoor()[:3]})
	home := p.Describe().Providers[0]
	direct, count := operator(t, home), 0
	for _, l := range languages() {
		for _, scenario := range clientScenarios {
			t.Run(l.name+"/"+scenario.name, func(t *testing.T) {
				if l.needs != "" && os.Getenv(l.needs) == "" {
					t.Skip("needs its package, which .ci/clients installs")
				}
				count++
				issued, err := direct.WithToken(home.Credentials.Provider).IssueCredential(patient(t), client.CredentialRequest{Operator: fmt.Sprint("dispatcher-", count)})
				require.NoError(t, err)
				d := &dispatcher{
					T: t, language: l, nodes: p.NodesOf(home.ID), token: issued.Token, first: 10 * count, providersToken: home.Credentials.Provider,
					colleague: direct.WithToken(issued.Token), emergency: direct.WithToken(home.Credentials.Emergency),
				}
				t.Cleanup(d.revive)
				for i, n := range d.nodes {
					d.urls = append(d.urls, d.proxy(n, home.Nodes[i].URL))
				}
				d.startDriver()
				scenario.run(d)
			})
		}
	}
}

func (d *dispatcher) revive() {
	for _, n := range d.nodes {
		if !n.Running() {
			require.NoError(d, n.Start())
		}
		n.Resume()
		eventually(d.T, "the node is back", func() error {
			status, err := n.Status(context.Background())
			if err == nil && !status.Ready {
				err = errors.New("it is not ready")
			}
			return err
		})
	}
}

// plan returns one of ten plans that begin now, and meet no other scenario's.
func (d *dispatcher) plan(number int) client.FlightRequest {
	p := plan(d.first + number)
	p.Volumes[0].Start, p.Volumes[0].End = departure.Add(-time.Hour), departure.Add(time.Hour)
	return p
}

func (d *dispatcher) area(number int) client.Area {
	return client.Area{Circle: d.plan(number).Volumes[0].Circle}
}

func (d *dispatcher) flight(o order) client.Flight {
	d.Helper()
	return obtain[client.Flight](d, 0, o)
}

// did takes the outcome of a colleague's call, on any goroutine.
func (d *dispatcher) did(flight *client.Flight, err error) client.Flight {
	d.Helper()
	if !assert.NoError(d, err) {
		return client.Flight{}
	}
	return *flight
}

func (d *dispatcher) livesAFlight() {
	wanted := d.plan(0)
	wanted.Details = []byte(`{"note":"für <Ward> 4","parcel":null}`)
	filed := d.flight(order{Do: "file", ID: "f", Body: wanted})
	require.Equal(d, wanted.Volumes, filed.Volumes)
	require.JSONEq(d, string(wanted.Details), string(d.flight(order{Do: "flight", ID: "f"}).Details))
	require.Equal(d, filed.Reservation, obtain[client.Obstacles](d, 409, order{Do: "file", ID: "g", Body: wanted}).Conflicts[0].ID)
	changed := d.flight(order{Do: "change", ID: "f", Token: filed.Token, Body: d.plan(1)})
	obtain[any](d, 412, order{Do: "change", ID: "f", Token: filed.Token, Body: d.plan(2)})
	require.Empty(d, obtain[client.Obstacles](d, 0, order{Do: "check", Body: wanted}).Conflicts)
	require.Equal(d, changed.Token, obtain[client.QueryResult](d, 0, order{Do: "query", Body: d.area(1)}).Reservations[0].Token)
	require.Equal(d, client.StateActivated, d.flight(order{Do: "activate", ID: "f"}).State)
	require.Equal(d, client.StateEnded, d.flight(order{Do: "end", ID: "f"}).State)
	obtain[any](d, 404, order{Do: "cancel", ID: "g"})
}

func (d *dispatcher) losesAnAnswer() {
	alarm := func(*pool.Node) {
		d.did(d.colleague.Declare(patient(d), "f", client.Declaration{State: client.StateContingent}))
	}
	d.loseAnswer("/f", func(*pool.Node) { d.did(d.colleague.Change(patient(d), "f", "*", d.plan(0))) })
	require.Equal(d, d.plan(1).Volumes, d.flight(order{Do: "file", ID: "f", Body: d.plan(1)}).Volumes)
	require.Equal(d, d.plan(0).Volumes, d.flight(order{Do: "activate", ID: "f"}).Volumes)
	alarm(nil)
	d.loseAnswer("/declare", alarm)
	d.flight(order{Do: "declare", ID: "f", Body: client.Declaration{State: client.StateActivated}})
	require.Equal(d, client.StateContingent, d.flight(order{Do: "flight", ID: "f"}).State, "the repeat undid a colleague's alarm")
	d.flight(order{Do: "end", ID: "f"})
}

func (d *dispatcher) triesLate() {
	d.did(d.colleague.File(patient(d), "in-the-way", d.plan(0)))
	deliver := d.holdTry()
	obtain[any](d, 409, order{Do: "file", ID: "f", Body: d.plan(0)})
	d.did(d.colleague.Cancel(patient(d), "in-the-way"))
	deliver()
	obtain[any](d, 404, order{Do: "flight", ID: "f"})
}

func answerOf(status int, body string) *http.Response {
	return &http.Response{StatusCode: status, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(body))}
}

func (d *dispatcher) hearsAProxy() {
	var asked atomic.Bool
	d.meddle(func(*pool.Node, *http.Request, func(context.Context) (*http.Response, error)) (*http.Response, error) {
		if asked.Swap(true) {
			return answerOf(404, `{"error": "no such route"}`), nil
		}
		return answerOf(503, "upstream connection lost"), nil
	})
	require.True(d, d.drive(order{Do: "cancel", ID: "f"}).Unknown)
}

func (d *dispatcher) reportsWithPasses() {
	var reports []client.PassReport
	for i, id := range []string{"passed", "strayed"} {
		d.flight(order{Do: "file", ID: id, Body: d.plan(5 * i)})
		f := d.flight(order{Do: "activate", ID: id})
		defer func() { d.did(d.colleague.End(patient(d), id)) }()
		at := client.Position{Point: d.area(5 * i).Circle.Center, AltitudeM: float64(420 + 180*i), Time: time.Now()}
		reports = append(reports, client.PassReport{Reservation: f.Reservation, Pass: f.Pass, Position: at})
	}
	unknown := reports[0]
	unknown.Reservation = "11111111-1111-4111-8111-111111111111"
	var taken atomic.Int32
	d.meddle(func(_ *pool.Node, r *http.Request, pass func(context.Context) (*http.Response, error)) (*http.Response, error) {
		assert.NotContains(d, r.Header.Get("Authorization"), reports[0].Pass, "a rival is not shown a pass")
		response, err := pass(r.Context())
		if err != nil || response.StatusCode != http.StatusOK {
			return response, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		const conforming = `{"status":200,"conformance":{"conforming":true,`
		taken.Add(int32(strings.Count(string(body), conforming)))
		body = []byte(strings.Replace(string(body), conforming, `{"status":429,"error":{"code":"shed","message":"busy"},"conformance":{"conforming":true,`, 1))
		edited := answerOf(200, string(body))
		edited.Header = response.Header
		edited.Header.Del("Content-Length")
		return edited, err
	})
	results := obtain[[]client.ReportResult](d, 0, order{Do: "reportWithPasses", Body: append([]client.PassReport{unknown}, reports...)})
	require.Equal(d, http.StatusGone, results[0].Status, "it was no bearer, and the next was tried")
	require.Equal(d, client.CodeShed, results[1].Error.Code)
	require.EqualValues(d, 1, taken.Load(), "a report that was shed is not sent again")
	require.NotNil(d, results[2].Conformance)
	require.False(d, results[2].Conformance.Conforming)
}

func (d *dispatcher) reportsInBulk() {
	at := func(id string, number int, altitudeM float64) client.Report {
		return client.Report{Flight: id, Position: client.Position{Point: d.area(number).Circle.Center, AltitudeM: altitudeM, Time: time.Now()}}
	}
	for i, id := range []string{"true", "astray"} {
		d.flight(order{Do: "file", ID: id, Body: d.plan(5 * i)})
		d.flight(order{Do: "activate", ID: id})
		defer func() { d.did(d.colleague.End(patient(d), id)) }()
	}
	var requests, taken atomic.Int32
	d.meddle(func(_ *pool.Node, r *http.Request, pass func(context.Context) (*http.Response, error)) (*http.Response, error) {
		requests.Add(1)
		response, err := pass(r.Context())
		if err != nil || response.StatusCode != http.StatusOK {
			return response, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		const success = `"status":200`
		shown := success
		if strings.Contains(string(body), success) { // The first two reports that are taken seem to be turned away.
			shown = cmp.Or(map[int32]string{1: `"status":425`, 2: `"status":503`}[taken.Add(1)], success)
		}
		edited := answerOf(200, strings.ReplaceAll(string(body), success, shown))
		edited.Header = response.Header
		return edited, err
	})
	const unknown = client.MaxReports - 1 // So each drone is in another request, and each of those is made twice.
	var results []client.ReportResult
	eventually(d.T, "no node turns a report away", func() error {
		taken.Store(0)
		reports := append(slices.Repeat([]client.Report{at("unknown", 0, 420)}, unknown), at("true", 0, 420), at("astray", 5, 600))
		results = obtain[[]client.ReportResult](d, 0, order{Do: "reportAll", Body: reports})
		if made := requests.Swap(0); made > 4 {
			time.Sleep(2 * time.Second) // The operator saves up its rate again.
			return fmt.Errorf("it took %d requests", made)
		}
		return nil
	})
	var statuses []int
	for _, result := range results {
		statuses = append(statuses, result.Status)
	}
	require.Equal(d, append(slices.Repeat([]int{404}, unknown), 200, 200), statuses)
	require.True(d, results[unknown].Conformance.Conforming)
	require.False(d, results[unknown+1].Conformance.Conforming)
}

func (d *dispatcher) readsPages() {
	const flights, volumes = 9, 4000 // A page has about 4 MiB.
	column := d.plan(0)
	for i := range flights {
		var layer client.FlightRequest
		for k := range volumes {
			v := column.Volumes[0]
			v.FloorM, v.CeilingM, v.End = 400+float64(i), 401+float64(i), v.End.Add(-time.Duration(k)*time.Second)
			v.Start = v.End.Add(-time.Second)
			layer.Volumes = append(layer.Volumes, v)
		}
		d.did(d.colleague.File(patient(d), fmt.Sprint(i), layer))
		defer func() { d.did(d.colleague.Cancel(patient(d), fmt.Sprint(i))) }()
	}
	var paged sync.Map
	d.meddle(func(_ *pool.Node, r *http.Request, pass func(context.Context) (*http.Response, error)) (*http.Response, error) {
		query := r.URL.Query()
		if query.Has("page") {
			paged.Store(r.URL.Path, true)
		}
		if r.URL.Path == "/v1/flights" {
			query.Set("limit", "4")
			r.URL.RawQuery = query.Encode()
		}
		return pass(r.Context())
	})
	require.Len(d, obtain[[]client.Flight](d, 0, order{Do: "flights"}), flights)
	require.Len(d, obtain[client.QueryResult](d, 0, order{Do: "query", Body: d.area(0)}).Reservations, flights)
	require.Len(d, obtain[client.Obstacles](d, 0, order{Do: "check", Body: column}).Conflicts, flights)
	require.Len(d, obtain[client.Obstacles](d, 409, order{Do: "file", ID: "f", Body: column}).Conflicts, flights)
	for _, path := range []string{"/v1/flights", "/v1/query", "/v1/check", "/v1/flights/f"} {
		_, was := paged.Load(path)
		require.True(d, was || path == "/v1/query" && d.driver == nil, "%s fitted on a page", path) // Go's queries are compact.
	}
}

func (d *dispatcher) missesNews() {
	d.flight(order{Do: "file", ID: "f", Body: d.plan(0)})
	urgent, id := d.plan(0), fmt.Sprint("urgent-", d.first)
	urgent.Priority = 50
	d.did(d.emergency.File(patient(d), id, urgent))
	before, cut := context.WithCancel(d.Context())
	cleared, release := context.WithCancel(d.Context())
	d.meddle(func(_ *pool.Node, r *http.Request, pass func(context.Context) (*http.Response, error)) (*http.Response, error) {
		if before.Err() == nil {
			return pass(before)
		}
		<-cleared.Done()
		return pass(r.Context())
	})
	news := obtain[client.FlightNews](d, 0, order{Do: "watchFlights"})
	require.Len(d, news.Flags, 1)
	cut()
	d.did(d.emergency.Cancel(patient(d), id))
	for i := range d.nodes {
		require.Empty(d, d.did(d.colleague.At(i).Flight(patient(d), "f")).Flags)
	}
	release()
	for len(news.Flags) > 0 { // A node may still open with the flag.
		news = obtain[client.FlightNews](d, 0, order{Do: "next"})
	}
	require.Equal(d, []string{"f", client.StateAccepted}, []string{news.ID, news.State})
}

func (d *dispatcher) meetsAFrozenNode() {
	var first sync.Once
	d.meddle(func(at *pool.Node, r *http.Request, pass func(context.Context) (*http.Response, error)) (*http.Response, error) {
		first.Do(at.Pause)
		return pass(r.Context())
	})
	require.Equal(d, client.StateAccepted, d.flight(order{Do: "file", ID: "f", Body: d.plan(0)}).State)
}

func (d *dispatcher) watchesADyingNode() {
	var serving atomic.Pointer[pool.Node]
	var away sync.Mutex
	d.meddle(func(at *pool.Node, r *http.Request, pass func(context.Context) (*http.Response, error)) (*http.Response, error) {
		away.Lock()
		serving.Store(at)
		away.Unlock()
		return pass(r.Context())
	})
	hear := func(change string, of client.Flight) {
		heard := obtain[client.Change](d, 0, order{Do: "next"})
		require.Equal(d, []string{change, of.Reservation}, []string{heard.Change, heard.Reservation.ID})
	}
	first := d.did(d.colleague.File(patient(d), "first", d.plan(0)))
	require.Len(d, obtain[client.QueryResult](d, 0, order{Do: "watch", Body: d.area(0)}).Reservations, 1)
	d.did(d.colleague.Cancel(patient(d), "first"))
	hear(client.ChangeRemoved, first)
	away.Lock()
	serving.Load().Kill()
	second := d.did(d.colleague.File(patient(d), "second", d.plan(0)))
	away.Unlock()
	hear(client.ChangePut, second)
}

func (d *dispatcher) watchesInEachForm() {
	for i, watch := range []order{{Do: "watch", Binary: true}, {Do: "watchNotices", Binary: true}, {Do: "watchNotices"}} {
		plan, id := d.plan(i), fmt.Sprint("heard-", i)
		square := plan.Volumes[0]
		x, y := square.Circle.Center[0], square.Circle.Center[1]
		square.Circle, square.Polygon = nil, []client.LngLat{{x, y}, {x + 1e-4, y}, {x + 1e-4, y + 1e-4/3}, {x - 1e-4, y + 1e-4}}
		square.FloorM, square.End = square.FloorM+1.0/3, square.End.Add(-123456*time.Microsecond)
		plan.Volumes = append(plan.Volumes, square)
		watch.Body = d.area(i)
		require.Empty(d, obtain[client.QueryResult](d, 0, watch).Reservations)

		f := d.did(d.colleague.File(patient(d), id, plan))
		whole, err := d.colleague.Reservation(patient(d), f.Reservation)
		require.NoError(d, err)
		want := *whole
		if want.Assurance = ""; watch.Do == "watchNotices" {
			want = client.Reservation{ID: f.Reservation, Token: f.Token, State: f.State}
		}
		put := obtain[client.Change](d, 0, order{Do: "next"})
		require.Equal(d, []any{client.ChangePut, want, 1}, []any{put.Change, put.Reservation, len(put.Subscriptions)})

		d.did(d.colleague.Cancel(patient(d), id))
		removal := obtain[client.Change](d, 0, order{Do: "next"})
		require.Equal(d, []string{client.ChangeRemoved, f.Reservation, client.StateCancelled}, []string{removal.Change, removal.Reservation.ID, removal.Reservation.State})
		require.Empty(d, removal.Reservation.Volumes)
	}
}

func (d *dispatcher) runsTheExample() {
	if d.example == nil {
		d.Skip("the example is for the plain form")
	}
	overPad, id := d.plan(0), fmt.Sprint("urgent-", d.first)
	overPad.Priority, overPad.Volumes[0].Circle = 50, &client.Circle{Center: client.LngLat{-97.178, 38.655}, RadiusM: 20}
	d.loseAnswer("/positions", func(at *pool.Node) {
		d.did(d.emergency.File(patient(d), id, overPad))
		at.Kill()
	})
	output, err := d.command(d.example).CombinedOutput()
	d.Logf("%s", output)
	require.NoError(d, err)
	var flown []client.Flight
	for flight, err := range d.colleague.Flights(patient(d)) {
		flown = append(flown, d.did(&flight, err))
	}
	require.Len(d, flown, 1)
	require.Equal(d, client.StateEnded, flown[0].State)
	require.Len(d, flown[0].Legs, 2, "it crosses a border")
	clearOfPad, err := d.colleague.Check(patient(d), client.FlightRequest{Volumes: shiftedToNow(flown[0].Volumes)})
	require.NoError(d, err)
	require.Empty(d, clearOfPad.Conflicts, "it has moved out of the emergency's way")
	d.did(d.emergency.Cancel(patient(d), id))
}

func shiftedToNow(volumes []client.Volume) []client.Volume {
	for i := range volumes {
		volumes[i].Start, volumes[i].End = time.Now(), time.Now().Add(10*time.Minute)
	}
	return volumes
}

func TestTheGuideHasTheExamplesThatAreRun(t *testing.T) {
	guide, err := os.ReadFile("../../../docs/guides/connect.md")
	require.NoError(t, err)
	for _, path := range []string{"client/examples/fly/main.go", "sdk/python/examples/fly.py", "sdk/typescript/examples/fly.ts"} {
		example, err := os.ReadFile("../../../" + path)
		require.NoError(t, err)
		require.Contains(t, string(guide), string(example))
		require.Less(t, strings.Count(string(example), "\n"), 40, path)
	}
}
