package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
)

// hovering is a provider whose drones "a" and "b" have each reported from their pads.
type hovering struct {
	t *testing.T
	*providertest.Node
	server *Server
	pool   *providertest.Pool
	// bearer, if it is set, replaces the operator's credential.
	bearer string
}

func (h hovering) at(node string) hovering {
	n := h.pool.Node(node)
	h.Node, h.server = n, New(Config{Provider: n.Provider, Index: n.Index, Book: n.Book, Feed: feed.New(feed.Config{}), IndexLog: n.IndexLog, BookLog: n.BookLog, Logger: slog.New(slog.DiscardHandler)})
	h.server.scheduler = admission.New(4) // An overload must not depend on the machine.
	return h
}

func hover(t *testing.T) hovering { return hoverIn(t, providertest.Options{Nodes: 2}) }

func hoverIn(t *testing.T, options providertest.Options) hovering {
	h := hovering{t: t, pool: providertest.New(t, options)}.at("alpha-1")
	for i, id := range []string{"a", "b"} {
		h.do(201, "PUT", "/v1/flights/"+id, fromNow(20*i))
		h.do(200, "POST", "/v1/flights/"+id+"/activate", nil)
	}
	require.JSONEq(t, "[200,200]", h.report(over("a", 0), over("b", 20)).Get("#.status").Raw)
	return h
}

func (h hovering) do(status int, method, path string, body any) gjson.Result {
	text, err := json.Marshal(body)
	require.NoError(h.t, err)
	r, w := httptest.NewRequest(method, path, bytes.NewReader(text)), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+cmp.Or(h.bearer, h.Credentials.Operator))
	if _, isSetting := body.(client.OperatorSettings); isSetting {
		r.Header.Set("Authorization", "Bearer "+h.Credentials.Provider)
	}
	h.server.ServeHTTP(w, r)
	require.Equal(h.t, status, w.Code, w.Body.String())
	return gjson.Parse(w.Body.String())
}

func (h hovering) report(reports ...client.Report) gjson.Result {
	return h.do(200, "POST", "/v1/positions", map[string]any{"reports": reports}).Get("results")
}

func over(id string, number int) client.Report {
	return client.Report{Flight: id, Position: client.Position{Point: pad(number).Circle.Center, AltitudeM: 220, Time: time.Now()}}
}

// overload has forty operators keep every turn taken for about a second, from when a barrier has begun.
func (h hovering) overload() (wait func()) {
	h.IndexLog.SlowBarriers(50 * time.Millisecond)
	var all sync.WaitGroup
	until := time.Now().Add(900 * time.Millisecond)
	for i := range 40 {
		all.Go(func() {
			for time.Sleep(10 * time.Millisecond); time.Now().Before(until); {
				ticket := &admission.Ticket{Context: h.t.Context()}
				if ticket.Enter(h.server.scheduler, admission.Caller{Name: fmt.Sprint(i)}, Read) == nil && ticket.Work() == nil {
					time.Sleep(20 * time.Millisecond)
				}
				ticket.Leave()
			}
		})
	}
	return all.Wait
}

func TestABusyNodeShedsOnlyTheReportsThatWouldChangeNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := hover(t)
		time.Sleep(time.Second)
		defer h.overload()()
		began := time.Now()
		got := h.report(over("a", 0), over("b", 23))
		require.Equal(t, client.CodeShed, got.Get("0.error.code").Str)
		require.Equal(t, "nonconforming", got.Get("1.conformance.state").Str)
		require.Less(t, time.Since(began), time.Second, "a gateway's next request is not held up")
	})
}

func TestADroneWhoseEveryRoutineReportIsShedIsNotMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, shed := hover(t), 0
		for began := time.Now(); time.Since(began) < 90*time.Second; {
			wait := h.overload()
			if got := h.report(over("a", 0)); got.Get("0.error.code").Str == client.CodeShed {
				shed++
			} else {
				require.EqualValues(t, 200, got.Get("0.status").Int())
			}
			wait()
			require.Equal(t, "activated", h.do(200, "GET", "/v1/flights/a", nil).Get("state").Str)
		}
		require.Greater(t, shed, 70)
		require.NotEqual(t, "activated", h.do(200, "GET", "/v1/flights/b", nil).Get("state").Str, "one that was silent for as long is")
	})
}

func TestRoutineReportsCannotUseUpTheRateOfThoseThatMatter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := hover(t)
		h.do(200, "PUT", "/v1/operators/@operator", client.OperatorSettings{Limits: client.Limits{RequestsPerSecond: 5}})
		time.Sleep(time.Second)
		got := h.report(append(slices.Repeat([]client.Report{over("a", 0)}, 30), over("b", 23))...)
		require.Len(t, got.Get("#(status==429)#").Array(), 20)
		require.Equal(t, "nonconforming", got.Get("30.conformance.state").Str)
		h.do(429, "POST", "/v1/flights/a/positions", over("a", 0).Position)
		require.Equal(t, "nonconforming", h.do(200, "POST", "/v1/flights/a/positions", over("a", 3).Position).Get("state").Str)
	})
}

func TestAReportThatSeemsRoutineAtALaggingNodeIsJudgedAfresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := hover(t)
		lagging := h.at("alpha-2")
		time.Sleep(time.Second)
		lagging.IndexLog.Lag(true)
		h.do(200, "POST", "/v1/flights/a/end", nil)
		lagging.do(410, "POST", "/v1/flights/a/positions", over("a", 0).Position)
		h.do(200, "POST", "/v1/flights/b/end", nil)
		require.JSONEq(t, "[410]", lagging.report(over("b", 20)).Get("#.status").Raw)
	})
}

func TestAReportThatMovesAPlaceIsNotShedWithOrdinaryWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := hover(t)
		time.Sleep(14*time.Second + 77*time.Millisecond) // Its place has just stopped standing for reports, and nobody waits for that yet.
		synctest.Wait()
		var once sync.Once
		h.IndexLog.Intercept(func([]byte) (fate providertest.Fate) {
			once.Do(func() { fate = providertest.Shed })
			return fate
		})
		seq := h.Index.Seq()
		h.do(200, "POST", "/v1/flights/a/positions", over("a", 0).Position)
		require.Equal(t, seq+1, h.Index.Seq())
	})
}

func TestNoReportIsShedThatANodeMayYetNeed(t *testing.T) {
	shedsOnlyB := func(h hovering) {
		time.Sleep(time.Second)
		defer h.overload()()
		got := h.report(over("a", 0), over("b", 20))
		require.JSONEq(h.t, "[200,429]", got.Get("#.status").Raw)
	}
	t.Run("a closure has come over the drone", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			h := hover(t)
			authority := h
			authority.bearer = h.Credentials.Provider
			authority.do(201, "PUT", "/v1/restrictions/"+lateUUID, client.RestrictionRequest{Volumes: fromNow(0).Volumes})
			shedsOnlyB(h)
		})
	})
	t.Run("a closure has come over the drone unknown to the node", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			authority := hover(t)
			lagging := authority.at("alpha-2")
			time.Sleep(time.Second)
			lagging.IndexLog.Lag(true)
			authority.bearer = authority.Credentials.Provider
			authority.do(201, "PUT", "/v1/restrictions/"+lateUUID, client.RestrictionRequest{Volumes: fromNow(0).Volumes})
			defer lagging.overload()()
			require.JSONEq(t, "[200,429]", lagging.report(over("a", 0), over("b", 20)).Get("#.status").Raw)
		})
	})
	t.Run("version 5 may log it as the drone's last word", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			h := hoverIn(t, providertest.Options{Nodes: 2, Charter: func(c *charter.Charter) { c.SetInForce(5) }})
			time.Sleep(time.Second)
			defer h.overload()()
			require.JSONEq(t, "[200]", h.report(over("a", 0)).Get("#.status").Raw)
		})
	})
	t.Run("its flight has changed unknown to the node", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			h := hover(t)
			lagging := h.at("alpha-2")
			time.Sleep(time.Second)
			lagging.IndexLog.Lag(true)
			h.do(200, "DELETE", "/v1/flights/a", nil)
			defer lagging.overload()()
			require.JSONEq(t, "[410,429]", lagging.report(over("a", 0), over("b", 20)).Get("#.status").Raw)
		})
	})
}

func TestAGatewayReportsInBulkAtARivalWithPasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := hover(t)
		withPass := func(id string, number int) client.PassReport {
			f := h.do(200, "GET", "/v1/flights/"+id, nil)
			return client.PassReport{Reservation: f.Get("reservation").Str, Pass: f.Get("pass").Str, Position: over(id, number).Position}
		}
		time.Sleep(time.Second)
		a, b, rival := withPass("a", 0), withPass("b", 23), h.at("bravo-1")
		send := func(status int, bearer string, reports ...client.PassReport) gjson.Result {
			rival.bearer = bearer
			return rival.do(status, "POST", "/v1/positions/passes", map[string]any{"reports": reports}).Get("results")
		}
		stolen, giving := a, a
		stolen.Pass, giving.GiveBack = b.Pass, true
		send(401, a.Pass, b)
		send(401, a.Reservation+"."+b.Pass, b)
		send(401, rival.Credentials.Provider, b)
		require.Equal(t, "activated", h.do(200, "GET", "/v1/flights/b", nil).Get("state").Str)

		got := send(200, a.Reservation+"."+a.Pass, a, b, stolen, giving, client.PassReport{Position: a.Position})
		require.JSONEq(t, "[200,200,401,400,400]", got.Get("#.status").Raw)
		require.JSONEq(t, `["activated","nonconforming"]`, got.Get("#.conformance.state").Raw)
		time.Sleep(time.Second)
		heard := h.do(200, "GET", "/v1/flights/a/positions", nil).Get("time").Time()
		require.WithinDuration(t, a.Time, heard, 0, "its home is told of a routine report too")

		h.do(200, "DELETE", "/v1/flights/a", nil)
		time.Sleep(10 * time.Second)
		a.Position = over("a", 2).Position
		require.JSONEq(t, "[410]", send(200, a.Reservation+"."+a.Pass, a).Get("#.status").Raw, "a cancelled drone still moves its hazard")
	})
}
