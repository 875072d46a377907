package api

// These tests change a provider's own rules at one node, while a write that another has checked is on its way to the log.

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/pads"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/provider/stops"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

var theProvider = provider.Caller{Operator: "@provider", Provider: true}

// bylaw is a change that a provider makes at a node.
type bylaw func(context.Context, *providertest.Node) error

func stopFor(id string, lasts time.Duration) bylaw {
	return func(ctx context.Context, n *providertest.Node) error {
		return errOf(n.Stops.Put(ctx, theProvider, stops.Stop{ID: id, Period: geo.Period{Start: geo.Always, End: time.Now().Add(lasts).UnixMicro()}}))
	}
}

func settingsOf(operator string, settings client.OperatorSettings) bylaw {
	return func(ctx context.Context, n *providertest.Node) error {
		return errOf(n.EditOperator(ctx, theProvider, operator, client.OperatorChange{
			Suspended: &settings.Suspended, PadGroups: &settings.PadGroups, Limits: client.LimitsChange{Flights: &settings.Limits.Flights},
		}))
	}
}

func keepPad(number int) bylaw {
	return func(ctx context.Context, n *providertest.Node) error {
		at := pad(number).Circle.Center
		space, err := geo.NewPlan([]geo.Volume{{Center: geo.LngLat{Lng: at[0], Lat: at[1]}, RadiusM: 30, FloorM: 200, CeilingM: 260, End: 1}})
		if err != nil {
			return err
		}
		registrar := pads.Registrar{Index: n.Index, Fresh: n.Fresh, Writer: n.Writes}
		return errOf(registrar.Put(ctx, theProvider, index.Pad{ID: index.ID{1}, Space: space, Group: 7}))
	}
}

func TestNothingThatABylawForbidsLandsAfterItsAnswer(t *testing.T) {
	const flight, other, shift = "PUT /v1/flights/f", "PUT /v1/flights/g", "PUT /v1/shifts/s"
	const activation = "POST /v1/flights/f/activate"
	suspension, inGroup := settingsOf("@operator", client.OperatorSettings{Suspended: true}), settingsOf("@operator", client.OperatorSettings{PadGroups: []int{7}})
	for name, test := range map[string]struct {
		before []bylaw
		write  string
		change bylaw
		// code is what the write comes to, if it is repeated as a client would.
		code string
	}{
		"a stop holds an activation":       {nil, activation, stopFor("squall", 3*time.Hour), client.CodeGroundStop},
		"a suspension holds an activation": {nil, activation, suspension, "suspended"},
		"a suspension holds a filing":      {nil, other, suspension, "suspended"},
		"a suspension holds a shift":       {nil, shift, suspension, "forbidden"},
		"a limit holds a filing":           {nil, other, settingsOf("@operator", client.OperatorSettings{Limits: client.Limits{Flights: 1}}), "over_quota"},
		"a new pad holds a filing":         {nil, other, keepPad(1), client.CodePadClosed},
		"a new pad holds a shift":          {nil, shift, keepPad(0), "forbidden"},
		"leaving a group holds a filing":   {[]bylaw{keepPad(1), inGroup}, other, settingsOf("@operator", client.OperatorSettings{PadGroups: []int{}}), client.CodePadClosed},
		"another's suspension holds none":  {nil, other, settingsOf("acme", client.OperatorSettings{Suspended: true}), ""},
		"a stop holds no shift":            {nil, shift, stopFor("squall", 3*time.Hour), ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pool := providertest.New(t, providertest.Options{Nodes: 2})
				n, do := directAt(t, pool)
				sibling, ctx := pool.Node("alpha-2"), attempts.AsDuty(t.Context())
				later := func(number int) client.FlightRequest {
					v := pad(number)
					v.Start, v.End = time.Now().Add(time.Hour), time.Now().Add(70*time.Minute)
					return plan(v)
				}
				bodies := map[string]any{flight: later(0), other: later(1), shift: client.ShiftRequest{Flights: []string{"f"}, ByS: 1200}, activation: struct{}{}}
				write := func(line string) (status int, text string) {
					var method, path string
					require.NoError(t, errOf(fmt.Sscan(line, &method, &path)))
					answer := do(method, path, http.Header{}, bodies[line])
					return answer.Code, answer.Body.String()
				}
				status, text := write(flight)
				require.Equal(t, http.StatusCreated, status, text)
				for _, step := range test.before {
					require.NoError(t, step(ctx, sibling))
				}

				var answeredAt uint64
				n.IndexLog.Intercept(func(data []byte) providertest.Fate {
					switch command, _ := index.Decode(data, false, nil); command.(type) {
					case *index.Commit, *index.Activate, *index.Shift:
						n.IndexLog.Intercept(nil)
						n.BookLog.Lag(true)
						require.NoError(t, test.change(ctx, sibling))
						answeredAt = sibling.Index.Cursor()
					}
					return providertest.Deliver
				})
				status, text = write(test.write)
				if test.code == "" {
					require.Less(t, status, 300, text)
					require.Greater(t, sibling.Index.Cursor(), answeredAt)
					return
				}
				if status >= http.StatusServiceUnavailable {
					_, text = write(test.write)
				}
				require.Contains(t, text, `"code":"`+test.code+`"`)
				require.Equal(t, answeredAt, sibling.Index.Cursor())
			})
		})
	}
}

// stoppedOnAFork makes a stop on a branch that is then undone. If isHidden, the other branch has an activation of "f" that was on its way.
// It returns the answer to an activation after that.
func stoppedOnAFork(t *testing.T, isHidden bool) string {
	pool := providertest.New(t, providertest.Options{Nodes: 2})
	n, do := directAt(t, pool)
	v := pad(0)
	v.Start, v.End = time.Now().Add(time.Hour), time.Now().Add(70*time.Minute)
	require.Equal(t, http.StatusCreated, do(http.MethodPut, "/v1/flights/f", http.Header{}, plan(v)).Code)
	activate := func() *httptest.ResponseRecorder {
		return do(http.MethodPost, "/v1/flights/f/activate", http.Header{}, struct{}{})
	}
	pool.Weaken()
	if isHidden {
		n.IndexLog.Intercept(func([]byte) providertest.Fate { return providertest.LoseAnswer })
		require.Equal(t, http.StatusGatewayTimeout, activate().Code)
		n.IndexLog.Intercept(nil)
	}
	back := pool.Branch()
	pool.Weaken()
	time.Sleep(2 * time.Second)
	require.NoError(t, stopFor("squall", 3*time.Hour)(attempts.AsDuty(t.Context()), pool.Node("alpha-2")))
	back()
	time.Sleep(2 * time.Second)
	require.Zero(t, n.Index.Enacted("alpha"))
	return activate().Body.String()
}

func TestAStopOutlastsAForkThatUndoesItsEnactment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { require.Contains(t, stoppedOnAFork(t, false), client.CodeGroundStop) })
}

func TestKnownIssueAForkHidesAnActivationFromAGroundStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer := stoppedOnAFork(t, true)
		known.Issue(t, strings.Contains(answer, client.CodeGroundStop) || strings.Contains(answer, "undone"), "its repeat is told to take off, and nothing is flagged")
	})
}

func TestABurstOfBylawsSharesItsEnactments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := providertest.New(t, providertest.Options{}).Node("alpha-1")
		n.IndexLog.SlowCommands(20 * time.Millisecond)
		enactments := make(chan struct{}, 50)
		n.IndexLog.Intercept(func(data []byte) providertest.Fate {
			command, _ := index.Decode(data, false, nil)
			if _, enacts := command.(*index.Enact); enacts {
				enactments <- struct{}{}
			}
			return providertest.Deliver
		})
		errs := inParallel(t, n, cap(enactments), func(i int) bylaw { return settingsOf(fmt.Sprint("operator-", i), client.OperatorSettings{}) })
		require.Empty(t, errs)
		require.Len(t, enactments, 2, "all but the first came too late for the first")
	})
}

func TestParallelGroundStopsKeepToTheirLimitAndCanBeExtended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := providertest.New(t, providertest.Options{}).Node("alpha-1")
		n.BookLog.SlowCommands(10 * time.Millisecond)
		refusals := inParallel(t, n, stops.MaxStops+6, func(i int) bylaw { return stopFor(fmt.Sprint(i), time.Hour) })
		require.Len(t, refusals, 6)
		made, err := n.Stops.Local()
		require.NoError(t, err)
		require.Len(t, made, stops.MaxStops)
		require.NoError(t, stopFor(made[0].ID, 2*time.Hour)(attempts.AsDuty(t.Context()), n))
	})
}

// inParallel makes so many changes at once, and returns their errors.
func inParallel(t *testing.T, n *providertest.Node, count int, change func(int) bylaw) (errs []error) {
	var all sync.WaitGroup
	var mu sync.Mutex
	for i := range count {
		all.Go(func() {
			if err := change(i)(attempts.AsDuty(t.Context()), n); err != nil {
				mu.Lock()
				defer mu.Unlock()
				errs = append(errs, err)
			}
		})
	}
	all.Wait()
	return errs
}
