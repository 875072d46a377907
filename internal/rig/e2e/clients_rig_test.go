package e2e

// This file lets one scenario drive any of the clients, through links that misbehave when it says so.
// .ci/clients installs the Python and TypeScript packages, and says where in AIRPACT_PYTHON and AIRPACT_TYPESCRIPT.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

// language has the commands of a client's driver and its example. Go needs no driver, and Python has one example.
type language struct {
	name, needs     string
	driver, example []string
}

func languages() []language {
	python, compiled := os.Getenv("AIRPACT_PYTHON"), os.Getenv("AIRPACT_TYPESCRIPT")
	const source = "../../../sdk/python/"
	return []language{
		{"Go", "", nil, []string{"go", "run", module + "client/examples/fly"}},
		{"Python", "AIRPACT_PYTHON", []string{python, source + "tests/driver.py"}, []string{python, source + "examples/fly.py"}},
		{"AsyncPython", "AIRPACT_PYTHON", []string{python, source + "tests/driver.py", "async"}, nil},
		{"TypeScript", "AIRPACT_TYPESCRIPT", []string{"node", filepath.Join(compiled, "tests/driver.js")}, []string{"node", filepath.Join(compiled, "examples/fly.js")}},
	}
}

// mischief stands between a client and a node. It may call pass, which delivers the request, at any time or never.
type mischief func(at *pool.Node, r *http.Request, pass func(context.Context) (*http.Response, error)) (*http.Response, error)

// dispatcher is an operator whose software reaches its provider's nodes through a proxy each.
type dispatcher struct {
	*testing.T
	language
	nodes []*pool.Node
	urls  []string
	token string
	// providersToken is for the scenarios that act as the provider.
	providersToken string
	// colleague is the same operator with no proxy, and emergency may outrank it.
	colleague, emergency *client.Client
	mischief             atomic.Pointer[mischief]
	// first is the number of the first plan that is this scenario's own.
	first int
	drive func(order) outcome
}

var errLost = errors.New("lost on the way")

func (d *dispatcher) proxy(at *pool.Node, address string) string {
	target, err := url.Parse(address)
	require.NoError(d, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	proxy.Transport = carrier(func(r *http.Request) (*http.Response, error) {
		var body bytes.Buffer
		if r.Body != nil {
			if _, err := body.ReadFrom(r.Body); err != nil {
				return nil, err
			}
		}
		pass := func(ctx context.Context) (*http.Response, error) {
			sent := r.Clone(ctx)
			if sent.Body != nil {
				sent.Body = io.NopCloser(bytes.NewReader(body.Bytes()))
			}
			return http.DefaultTransport.RoundTrip(sent)
		}
		if m := d.mischief.Load(); m != nil && r.URL.Path != "/healthz" {
			return (*m)(at, r, pass)
		}
		return pass(r.Context())
	})
	server := httptest.NewServer(proxy)
	d.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return server.URL
}

type carrier func(*http.Request) (*http.Response, error)

func (c carrier) RoundTrip(r *http.Request) (*http.Response, error) { return c(r) }

func (d *dispatcher) meddle(m mischief) { d.mischief.Store(&m) }

// loseAnswer loses the first success of a request whose path ends so. No such request goes on until meanwhile has returned.
func (d *dispatcher) loseAnswer(suffix string, meanwhile func(at *pool.Node)) {
	var one sync.Mutex
	var lost atomic.Bool
	d.Cleanup(func() { require.True(d, lost.Load(), "no answer was lost") })
	d.meddle(func(at *pool.Node, r *http.Request, pass func(context.Context) (*http.Response, error)) (*http.Response, error) {
		if !strings.HasSuffix(r.URL.Path, suffix) {
			return pass(r.Context())
		}
		one.Lock()
		defer one.Unlock()
		response, err := pass(r.Context())
		if err != nil || response.StatusCode >= 300 || lost.Swap(true) {
			return response, err
		}
		meanwhile(at)
		return nil, errors.Join(errLost, response.Body.Close())
	})
}

// holdTry keeps back the next write, and returns the function that delivers it.
// It lets through one that only asks for a basis, which could do no harm.
func (d *dispatcher) holdTry() (deliver func()) {
	held := make(chan func(context.Context) (*http.Response, error), 1)
	var taken atomic.Bool
	d.meddle(func(_ *pool.Node, r *http.Request, pass func(context.Context) (*http.Response, error)) (*http.Response, error) {
		if r.Header.Get(client.BasisHeader) == "0" || taken.Swap(true) {
			return pass(r.Context())
		}
		held <- pass
		return nil, errLost
	})
	return func() {
		require.Len(d, held, 1)
		pass := <-held
		eventually(d.T, "the late try is delivered", func() error {
			response, err := pass(patient(d))
			if err == nil {
				err = response.Body.Close()
			}
			return err
		})
	}
}

// command returns a program that is told of the proxies as a user tells it of the nodes.
func (d *dispatcher) command(line []string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(d.Context(), 10*patience)
	d.Cleanup(cancel)
	program := exec.CommandContext(ctx, line[0], line[1:]...)
	program.Env = append(os.Environ(), "AIRPACT_URL="+strings.Join(d.urls, ","), "AIRPACT_TOKEN="+d.token)
	program.WaitDelay = time.Second
	return program
}

type order struct {
	Do     string `json:"do"`
	ID     string `json:"id,omitempty"`
	Token  string `json:"token,omitempty"`
	Body   any    `json:"body,omitempty"`
	Binary bool   `json:"binary,omitempty"`
}

// outcome has a call's value, or the status of its error. The value of a 409 is its obstacles.
type outcome struct {
	Value   json.RawMessage `json:"value"`
	Status  int             `json:"status"`
	Unknown bool            `json:"unknown"`
}

// obtain has the client make a call, which must end with the status: 0 for a success.
func obtain[T any](d *dispatcher, status int, o order) (value T) {
	d.Helper()
	got := d.drive(o)
	require.Equal(d, outcome{Status: status}, outcome{Status: got.Status, Unknown: got.Unknown}, o.Do)
	if got.Value != nil {
		require.NoError(d, json.Unmarshal(got.Value, &value))
	}
	return value
}

func (d *dispatcher) startDriver() {
	if d.driver == nil {
		c, err := client.New(client.Config{URLs: d.urls, Token: d.token, RetryFor: patience})
		require.NoError(d, err)
		ctx, cancel := context.WithTimeout(d.Context(), 10*patience)
		d.Cleanup(cancel)
		driver := &goDriver{Client: c}
		d.drive = func(o order) outcome { return d.outcomeOf(driver.run(ctx, o)) }
		return
	}
	program := d.command(d.driver)
	program.Stderr = d.Output()
	in, err := program.StdinPipe()
	require.NoError(d, err)
	out, err := program.StdoutPipe()
	require.NoError(d, err)
	require.NoError(d, program.Start())
	d.Cleanup(func() { _ = program.Wait() }) // The test's end kills it.
	answers := json.NewDecoder(out)
	d.drive = func(o order) (got outcome) {
		require.NoError(d, json.NewEncoder(in).Encode(o))
		require.NoError(d, answers.Decode(&got), o.Do)
		return got
	}
}

func (d *dispatcher) outcomeOf(value any, err error) outcome {
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return outcome{Unknown: true}
	}
	status := client.StatusOf(err)
	if status != 0 {
		value, err = client.Refusal(err), nil
	}
	require.NoError(d, err)
	text, err := json.Marshal(value)
	require.NoError(d, err)
	return outcome{Value: text, Status: status}
}

type goDriver struct {
	*client.Client
	stream *client.Stream
}

func (g *goDriver) run(ctx context.Context, o order) (any, error) {
	switch body := o.Body.(type) {
	case client.FlightRequest:
		if o.Do == "check" {
			return g.Check(ctx, body)
		}
		return g.Change(ctx, o.ID, o.Token, body)
	case client.Declaration:
		return g.Declare(ctx, o.ID, body)
	case []client.Report:
		return g.ReportPositions(ctx, body)
	case client.ShiftRequest:
		if o.Do == "checkShift" {
			return g.CheckShift(ctx, body)
		}
		return g.Shift(ctx, o.ID, body)
	case client.PadRequest:
		return g.PutPad(ctx, o.ID, body)
	case client.GroundStop:
		return g.PutGroundStop(ctx, o.ID, body)
	case *client.Circle:
		return g.list(ctx, client.FlightFilter{States: []string{client.StateAccepted}, Circle: body})
	case []client.PassReport:
		return g.ReportPositionsWithPasses(ctx, body)
	case client.Area:
		if o.Do == "watch" || o.Do == "watchNotices" {
			return g.watch(ctx, body, client.EventOptions{Binary: o.Binary, Notices: o.Do == "watchNotices"})
		}
		return g.Query(ctx, body)
	}
	switch o.Do {
	case "flights":
		return g.list(ctx, client.FlightFilter{})
	case "deletePad":
		return nil, g.DeletePad(ctx, o.ID)
	case "pads":
		list, err := g.Pads(ctx)
		return cmp.Or(list, new(client.PadList)).Pads, err
	case "outrankings":
		list, err := g.Outrankings(ctx)
		return cmp.Or(list, new(client.OutrankingList)).Outrankings, err
	case "liftGroundStop":
		return nil, g.LiftGroundStop(ctx, o.ID)
	case "groundStops":
		list, err := g.GroundStops(ctx)
		if err != nil {
			return nil, err
		}
		return list.GroundStops, nil
	case "mission":
		return g.Mission(ctx, o.ID, client.FormatPlan)
	case "watchFlights", "next":
		return g.next(ctx)
	}
	byID := map[string]func(context.Context, string) (*client.Flight, error){"activate": g.Activate, "end": g.End, "cancel": g.Cancel, "flight": g.Flight}
	return byID[o.Do](ctx, o.ID)
}

func (g *goDriver) watch(ctx context.Context, area client.Area, options client.EventOptions) (whole *client.QueryResult, err error) {
	if _, err = g.Subscribe(ctx, "watch", client.SubscriptionRequest{Area: area}); err == nil {
		whole, err = g.Query(ctx, area)
	}
	if err == nil {
		options.After = whole.Cursor
		g.stream, err = g.Events(ctx, options)
	}
	return whole, err
}

func (g *goDriver) next(ctx context.Context) (_ any, err error) {
	if g.stream == nil {
		if g.stream, err = g.Events(ctx, client.EventOptions{Flights: true}); err != nil {
			return nil, err
		}
	}
	event, err := g.stream.Next()
	if event.Change != nil {
		return event.Change, err
	}
	return json.RawMessage(event.Data), err
}
