package sim

// This file is the bad neighbour: one operator of the first provider, who does
// something costly beside the peak. It may be refused or told to slow down, but
// each of its requests must be answered in time, and not with a server's error.
// Everyone else's requests must all succeed.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/sim/meter"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	// NeighbourScale is the scale of the peak beside which each case has its full size.
	NeighbourScale = 0.2
	// answerLimit is the time within which a node answers every request.
	answerLimit = 5 * time.Second

	neighbourTiming = "the neighbour's requests"
	answeredCount   = "the neighbour got "

	emergenciesPerS, emergencyPriority = 10, 100

	// The neighbour's sky is above the peak's flights, so that it blocks none of them.
	highFloorM, highCeilingM = 2000.0, 2400.0
	month                    = 30 * 24 * time.Hour
)

// neighbour makes one attempt of each request, at each of its provider's nodes in turn, and states no basis.
type neighbour struct {
	*Load
	home   *operator
	bearer string
	via    http.RoundTripper
	// pad is far from every region, where the peak's queries do not look.
	pad geo.LngLat
	// inbox is the URL at which it takes the standard's notifications.
	inbox string
	tally *statusCounts
}

// statusCounts counts the neighbour's answers by status.
type statusCounts struct {
	turn     atomic.Uint64
	mu       sync.Mutex
	statuses map[int]int
}

func setUpNeighbour(ctx context.Context, l *Load) (err error) {
	chosen, err := findCase(l.config.Case)
	if err != nil {
		return err
	}
	home := l.operators[0]
	n := &neighbour{Load: l, home: home, tally: &statusCounts{statuses: map[int]int{}}}
	// The configured credential has no limits of its own, so only the node's fairness holds it back.
	n.bearer, n.via = home.configured, newTransport(home.PoolProvider, "neighbour", l.recorder, 0)
	if chosen.limited {
		if n.bearer, err = l.issueCredential(ctx, home.PoolProvider, "airpact-neighbour"); err != nil {
			return err
		}
	}
	centre, reachM := l.metro.Circle()
	n.pad = offset(centre, 0, -reachM-50_000)
	l.findings = append(l.findings, func(m *measurement) {
		for status, count := range n.tally.statuses {
			m.addCount(fmt.Sprint(answeredCount, status), count)
		}
	})
	n.addEmergencies()
	return chosen.setUp(ctx, n)
}

// size scales one of a case's counts down for a run below NeighbourScale.
func (n *neighbour) size(full int) int {
	return int(math.Ceil(float64(full) * min(1, n.config.Scale/NeighbourScale)))
}

// addEmergencies has each provider in turn convert a route and file a flight of the highest
// priority, 4 km from the pad. Nothing that the neighbour may hold is in their way.
func (n *neighbour) addEmergencies() {
	due := n.config.arrivals("emergencies", 0, emergenciesPerS)
	n.addStream(due, func(ctx context.Context, i int, s *sample) error {
		provider := i % 2 * (i / 2 % len(n.operators)) // Every other one is at the neighbour's own.
		o, at := n.operators[provider], offset(n.pad, 0, -4000)
		s.Class, s.Provider, s.Verb = emergency, uint8(provider), filed
		start := time.Now().Add(time.Minute).Truncate(time.Second)
		if _, err := o.second.RouteVolumes(ctx, straightRoute(offset(at, 0, 30*float64(i%8)), 1000, start)); err != nil {
			return fmt.Errorf("an emergency's route: %w", err)
		}
		id := n.name(new(flight), provider, "e", i).id
		request := o.request(id, []geo.Volume{emergencySky(at, i, start)})
		request.Priority = emergencyPriority
		if _, err := o.second.File(ctx, id, request); err != nil {
			return fmt.Errorf("an emergency: %w", err)
		}
		return nil
	})
}

// emergencySky returns a second of high sky near a place, which is apart from that of the 3,199 emergencies before the ith.
func emergencySky(near geo.LngLat, i int, start time.Time) geo.Volume {
	sky := column(offset(near, 0, 30*float64(i%8)), 10, start, time.Second)
	sky.FloorM += float64(i / 8 % 400)
	sky.CeilingM = sky.FloorM + 1
	return sky
}

// unrecorded returns the same neighbour, for requests that the checker cannot follow.
func (n *neighbour) unrecorded() *neighbour {
	other := *n
	other.via = newTransport(n.home.PoolProvider, "", nil, 0)
	return &other
}

func (n *neighbour) nextNode() client.PoolNode {
	return n.home.Nodes[n.tally.turn.Add(1)%uint64(len(n.home.Nodes))]
}

func (n *neighbour) open(ctx context.Context, method, path, token string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, n.nextNode().URL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+n.bearer)
	if token != "" {
		request.Header.Set("If-Match", `"`+token+`"`)
	}
	return n.via.RoundTrip(request)
}

// send times one request, and returns its status and the start of its answer. The status is 0 if no answer came.
func (n *neighbour) send(ctx context.Context, method, path, token string, body []byte) (status int, head []byte) {
	ctx, cancel := context.WithTimeout(ctx, 6*answerLimit)
	defer cancel()
	began := time.Now()
	response, err := n.open(ctx, method, path, token, body)
	took := time.Since(began)
	if err == nil {
		status = response.StatusCode
		head, _ = io.ReadAll(io.LimitReader(response.Body, 1024))
		_, err = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
	}
	n.notes.wait(neighbourTiming, meter.WaitOf(took))
	n.tally.mu.Lock()
	n.tally.statuses[status]++
	n.tally.mu.Unlock()
	if err != nil || took > answerLimit || status >= http.StatusInternalServerError {
		n.fail(fmt.Errorf("%s %.60s, after %v: %w", method, path, took.Round(time.Millisecond), cmp.Or(err, unexpected(status, head))))
	}
	return status, head
}

func (n *neighbour) fail(err error) {
	n.notes.time("the neighbour's failures", time.Now(), "the neighbour", err)
}

// put files the neighbour's flight of that id or, given its token, changes it.
func (n *neighbour) put(ctx context.Context, id, token string, body []byte) (status int, head []byte) {
	return n.send(ctx, http.MethodPut, "/v1/flights/"+id, token, body)
}

// keepUp runs some loops side by side for as long as the load is timed. Each starts a step at most so often.
func (n *neighbour) keepUp(loops int, every time.Duration, step func(ctx context.Context, loop, round int)) {
	n.tasks = append(n.tasks, func(ctx context.Context, start time.Time) {
		var all sync.WaitGroup
		defer all.Wait()
		for loop := range loops {
			all.Go(func() {
				next := start.Add(every * time.Duration(loop) / time.Duration(loops))
				for round := 0; pause(ctx, time.Until(next)) && time.Since(start) < n.config.Duration; round++ {
					next = time.Now().Add(every)
					step(ctx, loop, round)
				}
			})
		}
	})
}

// bookAround has the ordinary operators file flights of one volume, which must all be cleared.
func (n *neighbour) bookAround(ctx context.Context, kind string, count int, draw func(i int) geo.Volume) error {
	flights := n.newFlights(count)
	return inParallel(ctx, 32, func(ctx context.Context, first int) error {
		for i := first; i < count; i += 32 {
			var s sample
			f := n.name(&flights[i], i%len(n.operators), kind, i)
			if err := n.Load.put(ctx, f, []geo.Volume{draw(i)}, 0, &s); err != nil {
				return fmt.Errorf("an ordinary flight beside the neighbour: %w", err)
			} else if s.Refused {
				return fmt.Errorf("ordinary flight %s was refused, though it meets nothing", f.id)
			}
		}
		return nil
	})
}

// bookCrowd scatters 20,000 small flights over the metro and a day, each at its own time.
func (n *neighbour) bookCrowd(ctx context.Context) error {
	count := n.size(20_000)
	slot := (24 * time.Hour / time.Duration(count)).Truncate(time.Millisecond)
	return n.bookAround(ctx, "crowd", count, func(i int) geo.Volume {
		at := n.metro.NewSite(traffic.Rand(n.config.Seed, "crowd", i)).Area().Polygon[0]
		return column(at, 50, n.terms.First.Add(time.Duration(i)*slot), slot)
	})
}

func column(centre geo.LngLat, radiusM float64, start time.Time, length time.Duration) geo.Volume {
	return geo.Volume{
		Center: centre, RadiusM: radiusM, FloorM: highFloorM, CeilingM: highCeilingM, Start: start.UnixMicro(), End: start.Add(length).UnixMicro(),
	}
}

func offset(from geo.LngLat, eastM, northM float64) geo.LngLat {
	const metresPerDegree = 111_195
	return geo.LngLat{Lng: from.Lng + eastM/metresPerDegree/math.Cos(from.Lat*math.Pi/180), Lat: from.Lat + northM/metresPerDegree}
}

func straightRoute(from geo.LngLat, lengthM float64, depart time.Time) *client.Route {
	to := offset(from, lengthM, 0)
	return &client.Route{
		Waypoints: [][]float64{{from.Lng, from.Lat, highFloorM}, {to.Lng, to.Lat, highFloorM}}, Above: client.AboveEllipsoid,
		GroundM: []float64{highFloorM - 150, highFloorM - 150}, SpeedMS: new(15.0), Depart: depart,
	}
}

func planBody(window time.Duration, volumes ...geo.Volume) []byte {
	return jsonOf(client.FlightRequest{Volumes: wireVolumes(volumes), DelayUpToS: window.Seconds()})
}

func jsonOf(request any) []byte {
	body, _ := json.Marshal(request) // The wire types always encode.
	return body
}
