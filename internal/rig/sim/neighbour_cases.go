package sim

// This file lists what the bad neighbour does. Every request is within the API's documented limits.

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

// Case is one way to be a bad neighbour.
type Case struct {
	Name, About string
	setUp       func(context.Context, *neighbour) error
	// limited gives the neighbour an issued credential, with an operator's default limits.
	limited bool
}

// In these cases one provider's node is a rogue, and that provider gets no ordinary traffic.
const dishonest, dishonestLeader = "dishonest", "dishonest-leader"

// Cases lists what the scenario neighbours runs.
func Cases() []Case {
	layers := wedge{vertices: 4, layers: 4000, slots: 10_000, sideM: 60, gapM: 3, slot: 4 * time.Minute}
	border := wedge{vertices: 600, layers: 31, slots: 250, sideM: 3000, gapM: 3, slot: time.Minute}
	return []Case{
		{"none", "nothing, for comparison", func(context.Context, *neighbour) error { return nil }, false},
		{"layers", "4,000 month-long layers, 3 m from a pad with 10,000 bookings", layers.setUp, false},
		{"standard-layers", "the same, as a standard intent", layers.setUpStandard, false},
		{"border", "31 layers along a border of 600 vertices, beside 250 slots", border.setUp, false},
		{"shapes", "such a shape, drawn from the seed", randomWedge, false},
		{"flood", "the plans that cost most to decode or search for, on 500 connections", flood, false},
		{dishonest, "the same and the longest key, from a provider's node that skips all its checks", floodDishonestly, false},
		{dishonestLeader, "the same, while that node leads", floodDishonestly, false},
		{"window", "a metro-wide circle with a day's window each second, over 20,000 flights", wideWindows, false},
		{"dry-runs", "100 metro-wide dry runs at once, over 20,000 flights", wideDryRuns, false},
		{"routes", "long routes on 180 connections", longRoutes, false},
		{"plan-files", "four 4 MB mission files of zeros at once", planFiles, false},
		{"repeats", "1,500 repeats of refused plans a second, with no basis", repeatRefusals, false},
		{"wide-subscriptions", "2,000 metro-wide subscriptions on 100 streams", watching{2000, 100}.setUp, false},
		{"many-subscriptions", "50,000 metro-wide subscriptions on one stream", watching{50_000, 1}.setUp, false},
		{"standard-subscriptions", "1,000 standard subscriptions, each with its own URL", standardSubscriptions, false},
		{"uploads", "four stalled 4 MiB uploads and 150 small ones, at each node", stallUploads, false},
		{"headers", "3,000 unfinished headers of 250 kB, with no credential", stallHeaders, false},
		{"region", "books all regions for a month, which must be refused", bookRegions, true},
		{"ocean", "books all that it may in mid-Atlantic", bookOcean, true},
		{"hazard", "declares a hazard of 4.9 km for a flight of 10 m", declareHazard, true},
	}
}

func findCase(name string) (Case, error) {
	var names []string
	for _, c := range Cases() {
		if c.Name == name {
			return c, nil
		}
		names = append(names, c.Name)
	}
	return Case{}, fmt.Errorf("neighbours has no case %q: choose from %s", name, strings.Join(names, ", "))
}

func (n *neighbour) overMetro(length time.Duration) geo.Volume {
	centre, reachM := n.metro.Circle()
	return column(centre, reachM, n.terms.First, length)
}

func wideWindows(ctx context.Context, n *neighbour) error {
	wide := n.overMetro(24 * time.Hour)
	wide.FloorM = 0 // The crowd fills the whole window, so it is never cleared.
	body := planBody(24*time.Hour-time.Minute, wide)
	n.keepUp(1, time.Second, func(ctx context.Context, _, round int) { n.put(ctx, fmt.Sprint("wide-", round), "", body) })
	return n.bookCrowd(ctx)
}

func wideDryRuns(ctx context.Context, n *neighbour) error {
	body := planBody(0, n.overMetro(24*time.Hour))
	n.keepUp(n.size(100), 100*time.Millisecond, func(ctx context.Context, _, _ int) { n.send(ctx, http.MethodPost, "/v1/check", "", body) })
	return n.bookCrowd(ctx)
}

func (n *neighbour) convertRoutes(loops int, route *client.Route) error {
	body := jsonOf(client.RouteRequest{Route: route})
	n = n.unrecorded()
	n.keepUp(loops, 10*time.Millisecond, func(ctx context.Context, _, _ int) { n.send(ctx, http.MethodPost, "/v1/route", "", body) })
	return nil
}

func longRoutes(_ context.Context, n *neighbour) error {
	route := straightRoute(n.pad, 400_000, n.terms.First)
	route.SliceS = new(15.0)
	return n.convertRoutes(n.size(180), route)
}

func planFiles(_ context.Context, n *neighbour) error {
	file := `{"fileType":"Plan","version":1,"mission":{"items":[` + strings.Repeat("0,", n.size(2_000_000)) + `0]}}`
	return n.convertRoutes(4, &client.Route{File: file, Depart: n.terms.First, SpeedMS: new(15.0)})
}

func repeatRefusals(ctx context.Context, n *neighbour) error {
	taken := column(n.pad, 10, n.terms.First, time.Minute)
	body := planBody(0, taken)
	n.keepUp(n.size(1500), time.Second, func(ctx context.Context, loop, _ int) {
		n.put(ctx, fmt.Sprint("again-", loop), "", body)
	})
	return n.bookAround(ctx, "taken", 1, func(int) geo.Volume { return taken })
}

// watching makes as many of its subscriptions as the pool allows, and reads them all on each of
// its streams. Those are too much to judge, so one more stream has ten of them, and is judged.
type watching struct{ subscriptions, streams int }

func (w watching) setUp(ctx context.Context, n *neighbour) error {
	owner, err := client.New(client.Config{URLs: n.home.URLs(), Token: n.bearer, RetryFor: giveUpAfter, Transport: n.via})
	if err != nil {
		return err
	}
	request := client.SubscriptionRequest{Area: wireArea(n.overMetro(month))}
	var made atomic.Int64
	subscribe := func(ctx context.Context, i int) error {
		_, err := owner.Subscribe(ctx, fmt.Sprint("n", i), request)
		if err == nil {
			made.Add(1)
		}
		return err
	}
	var judged []string
	for i := range 10 {
		if err := subscribe(ctx, i); err != nil {
			return err
		}
		judged = append(judged, fmt.Sprint("n", i))
	}
	err = inParallel(ctx, n.size(w.subscriptions)-len(judged), func(ctx context.Context, i int) error { return subscribe(ctx, len(judged)+i) })
	if status := client.StatusOf(err); err != nil && (status == 0 || status >= http.StatusInternalServerError) {
		return fmt.Errorf("the neighbour's subscriptions: %w", err)
	}
	n.config.sayf("the neighbour was allowed %d subscriptions", made.Load())
	plain := n.unrecorded()
	n.keepUp(n.size(w.streams), time.Second, func(ctx context.Context, _, _ int) {
		ctx, cancel := context.WithDeadline(ctx, n.ends)
		defer cancel()
		if response, err := plain.open(ctx, http.MethodGet, "/v1/events", "", nil); err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
			_ = response.Body.Close()
		}
	})
	return n.listen(new(reader), owner, judged)
}

// standard returns the neighbour as its provider's software for the ASTM F3548 API.
func (n *neighbour) standard(ctx context.Context) (*neighbour, error) {
	usses, err := n.newUSSes()
	if err != nil {
		return nil, err
	}
	node, err := url.Parse(n.home.Nodes[0].URL)
	if err != nil {
		return nil, err
	}
	owner, err := client.New(client.Config{URLs: n.home.URLs(), Token: n.home.Credentials.Provider, RetryFor: giveUpAfter})
	if err != nil {
		return nil, err
	}
	defer owner.Close()
	if err := LiftLimits(ctx, owner, "f3548:neighbour"); err != nil {
		return nil, err
	}
	other := n.unrecorded()
	if other.bearer, err = usses[0].signer.Mint("neighbour", node.Hostname(), token.StrategicCoordination, time.Now().Add(token.MaxLife/2)); err != nil {
		return nil, err
	}
	other.inbox, err = n.openInbox()
	return other, err
}

func standardSubscriptions(ctx context.Context, n *neighbour) error {
	n, err := n.standard(ctx)
	if err != nil {
		return err
	}
	area := n.busiestHub()
	area.Start, area.End = 0, 0 // for the next 24 hours
	for i := range n.size(1000) {
		body := fmt.Appendf(appendStandardVolume([]byte(`{"extents":`), area), `,"uss_base_url":"%s/%d","notify_for_operational_intents":true}`, n.inbox, i)
		n.send(ctx, http.MethodPut, "/dss/v1/subscriptions/"+n.standardID(i, 0), "", body)
	}
	return nil
}

// stall keeps connections on which a request has begun and never ends. It opens each again when the node closes it.
func (n *neighbour) stall(connections int, beginning string) {
	text := []byte(beginning)
	n.keepUp(connections, time.Second, func(ctx context.Context, loop, _ int) {
		address := strings.TrimPrefix(n.home.Nodes[loop%len(n.home.Nodes)].URL, "http://")
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return
		}
		defer conn.Close()
		_ = conn.SetDeadline(n.ends)
		if _, err := conn.Write(text); err == nil {
			_, _ = conn.Read(make([]byte, 1)) // Any answer, or a close, ends this try.
		}
	})
}

func stallUploads(_ context.Context, n *neighbour) error {
	upload := func(size int) string {
		const head = "PUT /v1/flights/stalled HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
		return fmt.Sprintf(head, n.bearer, size) + strings.Repeat(" ", size/2)
	}
	n.stall(4*len(n.home.Nodes), upload(4<<20))
	n.stall(n.size(150)*len(n.home.Nodes), upload(1000))
	return nil
}

func stallHeaders(_ context.Context, n *neighbour) error {
	n.stall(n.size(3000), "GET /v1/status HTTP/1.1\r\nHost: node\r\nPadding: "+strings.Repeat("x", 250_000))
	return nil
}

// bookRegions asks for the days after the peak's flights, so that only a limit can refuse it.
func bookRegions(ctx context.Context, n *neighbour) error {
	for i, o := range n.operators {
		v := column(geo.LngLat{}, 0, n.terms.First.Add(24*time.Hour), month-24*time.Hour)
		v.FloorM, v.CeilingM = 0, 3000
		for _, corner := range o.Region {
			v.Polygon = append(v.Polygon, geo.LngLat{Lng: corner[0], Lat: corner[1]})
		}
		if status, _ := n.put(ctx, fmt.Sprint("region-", i), "", planBody(0, v)); status == http.StatusCreated {
			n.fail(fmt.Errorf("it was cleared for the whole region of %s, for a month", o.ID))
		}
	}
	return nil
}

// bookOcean shrinks its bookings each time that one is refused, until it holds all that it may.
// It does so again and again, to take whatever others free.
func bookOcean(_ context.Context, n *neighbour) error {
	booked := 0
	n.keepUp(1, 100*time.Millisecond, func(ctx context.Context, _, _ int) {
		for radiusM, length := 200_000.0, month-24*time.Hour; length > time.Second && booked < 1000; {
			v := column(geo.LngLat{Lng: -35, Lat: 30}, radiusM, n.terms.First, length)
			v.FloorM, v.CeilingM = 10*float64(booked), 10*float64(booked+1)
			if status, _ := n.put(ctx, fmt.Sprint("ocean-", booked), "", planBody(0, v)); status == http.StatusCreated {
				booked++
			} else {
				radiusM, length = radiusM*0.7, (length / 2).Truncate(time.Second)
			}
		}
	})
	return nil
}

// declareHazard covers the emergencies' place, which no drone can reach from the pad so soon.
func declareHazard(ctx context.Context, n *neighbour) error {
	const id = "small"
	now := time.Now().Truncate(time.Second)
	n.put(ctx, id, "", planBody(0, column(n.pad, 10, now, 10*time.Minute)))
	n.send(ctx, http.MethodPost, "/v1/flights/"+id+"/activate", "", nil)
	word := client.Declaration{State: client.StateNonconforming, Volumes: wireVolumes([]geo.Volume{column(n.pad, 4900, now, 9*time.Minute)})}
	n.unrecorded().send(ctx, http.MethodPost, "/v1/flights/"+id+"/declare", "", jsonOf(word))
	return nil
}
