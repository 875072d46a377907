package api

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/client"
)

func TestEachOfManyReportsGetsItsOwnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, do := direct(t)
		for i, id := range []string{"true", "astray", "giving", "ended", "waiting"} {
			require.Equal(t, 201, do("PUT", "/v1/flights/"+id, http.Header{}, fromNow(20*i)).Code)
			if id != "waiting" {
				require.Equal(t, 200, do("POST", "/v1/flights/"+id+"/activate", http.Header{}, nil).Code)
			}
		}
		require.Equal(t, 200, do("POST", "/v1/flights/ended/end", http.Header{}, nil).Code)
		at := func(id string, number int) client.Report {
			return client.Report{Flight: id, Position: client.Position{Point: pad(number).Circle.Center, AltitudeM: 220, Time: time.Now(), GiveBack: id == "giving"}}
		}
		send := func(status int, reports any) gjson.Result {
			w := do("POST", "/v1/positions", http.Header{}, map[string]any{"reports": reports})
			require.Equal(t, status, w.Code, w.Body.String())
			return gjson.Parse(w.Body.String())
		}
		got := send(200, []any{
			at("true", 0), at("astray", 23), at("giving", 40), at("ended", 60), at("waiting", 80), at("unknown", 0),
			at("", 0), map[string]any{"flight": "true", "speed": 1}, 7,
		})
		require.JSONEq(t, `[200,200,200,410,409,404,400,400,400]`, got.Get("results.#.status").Raw)
		require.JSONEq(t, `["activated","nonconforming","activated"]`, got.Get("results.#.conformance.state").Raw)
		require.JSONEq(t, `["flight","speed","body"]`, got.Get("results.#.error.field").Raw)
		require.NotEmpty(t, got.Get("results.2.conformance.token").Str)

		seq, barriers := n.Index.Seq(), n.IndexLog.Barriers()
		got = send(200, slices.Repeat([]client.Report{at("true", 0)}, client.MaxReports))
		require.Len(t, got.Get("results.#(status==200)#").Array(), client.MaxReports)
		require.Equal(t, []any{seq, barriers + 1}, []any{n.Index.Seq(), n.IndexLog.Barriers()}, "they change nothing, and share one barrier")

		for _, bad := range []any{nil, "text", slices.Repeat([]client.Report{at("true", 5)}, client.MaxReports+1)} {
			require.Equal(t, "reports", send(400, bad).Get("error.field").Str)
		}
		require.Equal(t, seq, n.Index.Seq())
		n.IndexLog.Cut(true)
		send(503, []any{at("true", 0)})
	})
}

// aloft activates so many flights, and returns a report from inside each.
func aloft(t testing.TB, c *client.Client, count int) (reports []client.Report) {
	for i := range count {
		id := fmt.Sprint("drone-", i)
		file(t, c, id, fromNow(i))
		require.NoError(t, errOf(c.Activate(t.Context(), id)))
		reports = append(reports, client.Report{Flight: id, Position: client.Position{Point: pad(i).Circle.Center, AltitudeM: 220}})
	}
	return reports
}

func TestEachOfManyReportsCountsAgainstItsOperatorsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, do := direct(t)
		own := http.Header{"Authorization": {"Bearer " + n.Credentials.Provider}}
		require.Equal(t, 200, do("PUT", "/v1/operators/@operator", own, client.OperatorSettings{Limits: client.Limits{RequestsPerSecond: 5}}).Code)
		report := client.Report{Flight: "unknown", Position: client.Position{Point: pad(0).Circle.Center, Time: time.Now()}}
		got := do("POST", "/v1/positions", http.Header{}, map[string]any{"reports": slices.Repeat([]client.Report{report}, 30)})
		require.Len(t, gjson.Get(got.Body.String(), "results.#(status==429)#").Array(), 21, "ten are saved up, and the request takes one")
	})
}

func BenchmarkReports(b *testing.B) {
	n := serveOne(b)
	c, err := client.New(client.Config{URLs: []string{n.web.URL}, Token: n.Credentials.Operator})
	require.NoError(b, err)
	reports := aloft(b, c, client.MaxReports)
	require.NoError(b, errOf(c.ReportPositions(b.Context(), reports)))
	b.Run("alone", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, errOf(c.ReportPosition(b.Context(), reports[0].Flight, reports[0].Position)))
		}
	})
	for _, count := range []int{10, 100, client.MaxReports} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				results, err := c.ReportPositions(b.Context(), reports[:count])
				require.NoError(b, err)
				require.False(b, slices.ContainsFunc(results, func(r client.ReportResult) bool { return r.Error != nil }))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/report")
		})
	}
}
