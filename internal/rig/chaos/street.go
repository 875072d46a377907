package chaos

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/check"
)

const (
	streetCells = 8
	cellDegrees = 0.002
	// The street is above the scenarios' traffic, and the probes are above the street.
	streetFloorM = 3000.0
	probeFloorM  = 3100.0
	slot         = 2 * time.Second

	contendEvery = 5 * time.Millisecond

	// These keep one flight's history small enough to search every order of it.
	callsPerFlight = 24
	callsAtOnce    = 4
)

// street is a few cells across a regional boundary. A few flights of each
// provider contend for them, and each flight gets racing requests at different nodes.
type street struct {
	providers []*provider
	seed      uint64
	name      string // keeps ids apart from those of other runs
	centre    client.LngLat
	lonely    time.Time // when the flights that meet no other begin; apart from those of other runs
	places    []*place
}

// place holds one hot flight after another, or one raw reservation after another.
type place struct {
	*provider
	raw    bool
	caller *client.Client

	mu  sync.Mutex
	hot *hot
}

// hot is what clients remember of a flight. The place's mu guards all but id and busy.
type hot struct {
	id          string
	busy        chan struct{}
	calls       int
	token, old  string // the latest that an answer showed, and the one before
	key         []string
	again       request // the latest write
	closedCalls int
}

// request is one call, which can be sent again at any node.
type request func(context.Context, *client.Client) error

func newStreet(providers []*provider, seed uint64) *street {
	a, b := providers[0].Region[0], providers[0].Region[1]
	s := &street{providers: providers, seed: seed, name: rand.Text()[:6], centre: client.LngLat{(a[0] + b[0]) / 2, (a[1] + b[1]) / 2}}
	s.lonely = time.Now().Add(48*time.Hour + mathrand.N(20*24*time.Hour))
	for _, p := range providers {
		for i, caller := range []*client.Client{p.own, p.emergency, p.street, p.street} {
			s.places = append(s.places, &place{provider: p, raw: i == 0, caller: caller})
		}
	}
	return s
}

func (s *street) box(west, east float64) []client.LngLat {
	x0, x1 := s.centre[0]+(west-streetCells/2)*cellDegrees, s.centre[0]+(east-streetCells/2)*cellDegrees
	y0, y1 := s.centre[1]-cellDegrees/2, s.centre[1]+cellDegrees/2
	return []client.LngLat{{x0, y0}, {x1, y0}, {x1, y1}, {x0, y1}}
}

// area is some cells, at the street's altitudes.
func (s *street) area(west, east float64) client.Area {
	return client.Area{Polygon: s.box(west, east), FloorM: new(streetFloorM), CeilingM: new(probeFloorM)}
}

// volumes draws a trip along the street. Some start now, to be handed off and to expire.
func (s *street) volumes(random *mathrand.Rand) (list []client.Volume) {
	start := time.Now().Truncate(slot).Add(oneOf(random, 0, 20*time.Minute, 20*time.Minute) + time.Duration(random.IntN(4))*slot)
	cell, step, floor := random.IntN(streetCells), oneOf(random, 1, -1), streetFloorM+30*float64(random.IntN(2))
	for n := 1 + random.IntN(4); n > 0 && 0 <= cell && cell < streetCells; n-- {
		list = append(list, client.Volume{
			Polygon: s.box(float64(cell)+0.05, float64(cell)+0.95), FloorM: floor, CeilingM: floor + 30, Start: start, End: start.Add(slot),
		})
		cell, start = cell+step, start.Add(slot)
	}
	// Few requests are so late that their flight is wholly in the past.
	list[len(list)-1].End = start.Add(6 * slot)
	return list
}

func ending(ctx context.Context, volumes []client.Volume) context.Context {
	return context.WithValue(ctx, planEnd{}, volumes[len(volumes)-1].End)
}

func (s *street) details(p *provider, number uint64) []byte {
	return fmt.Appendf(nil, `{"payload":"%s%d"}`, check.Marker(p.ID), number)
}

// contend sends requests, open loop, until stop is closed.
func (s *street) contend(ctx context.Context, stop <-chan struct{}) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ticker := time.NewTicker(contendEvery)
	defer ticker.Stop()
	for n := uint64(0); ; n++ {
		select {
		case <-stop:
			return
		case <-ticker.C:
		}
		random := mathrand.New(mathrand.NewPCG(s.seed, 1<<32+n))
		p := oneOf(random, s.places...)
		// Often several requests set off together, to race.
		for range oneOf(random, 0, 0, 1, 1, 2, 3) {
			random := mathrand.New(mathrand.NewPCG(random.Uint64(), n))
			calls.Go(func() { s.act(ctx, p, random) })
		}
	}
}

func (s *street) act(ctx context.Context, p *place, random *mathrand.Rand) {
	somewhere := func() *client.Client { return p.caller.At(random.IntN(len(p.Nodes))) }
	switch west := float64(random.IntN(streetCells)); random.IntN(10) {
	case 0, 1:
		area := s.area(west, west+3)
		area.Start = time.Now().Add(oneOf(random, -slot, 20*time.Minute))
		area.End = area.Start.Add(time.Minute)
		_, _ = somewhere().Query(ctx, area)
		return
	case 2:
		volumes := s.volumes(random)
		_, _ = somewhere().Check(ending(ctx, volumes), client.FlightRequest{Volumes: volumes})
		return
	}
	h, send := s.draw(p, random)
	if send == nil {
		return
	}
	defer func() { <-h.busy }()
	// One client in four states no basis, and one has only a key. One in ten hangs up early, and half of those
	// requests that state one arrive later. Most who get no verdict try again elsewhere.
	kind := random.IntN(4)
	plain, hasty, patience := kind == 0, random.IntN(10) == 0, time.Minute
	if plain {
		ctx = plainly(ctx)
	} else if kind == 1 {
		ctx = keyed(ctx)
	}
	if hasty {
		patience = time.Duration(random.Int64N(int64(10 * time.Millisecond)))
	}
	first, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if hasty && !plain && random.IntN(2) == 0 {
		first = late(first, time.Duration(random.Int64N(int64(time.Second))))
	}
	err := send(first, somewhere())
	for try := 0; try < 2 && !answered(err) && random.IntN(4) > 0; try++ {
		err = send(ctx, somewhere())
	}
}

// draw picks the place's next request, or none if it has enough under way.
func (s *street) draw(p *place, random *mathrand.Rand) (*hot, request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hot == nil || p.hot.calls >= callsPerFlight || p.hot.closedCalls > 2 {
		p.hot = &hot{id: fmt.Sprintf("%s%s-%x", check.Marker(p.ID), s.name, random.Uint64()), busy: make(chan struct{}, callsAtOnce)}
		if p.raw {
			p.hot.id = uuid.NewString()
		}
	}
	h := p.hot
	select {
	case h.busy <- struct{}{}:
	default:
		return nil, nil
	}
	h.calls++
	switch roll := random.IntN(20); {
	case roll < 3 && h.again != nil:
	case roll < 7 && !p.raw:
		return h, p.onFlight(h, (*client.Client).Flight)
	case roll == 7 && !p.raw:
		h.again = p.onFlight(h, (*client.Client).Activate)
	case roll == 8 && !p.raw && h.calls > callsPerFlight/2:
		h.again = p.onFlight(h, (*client.Client).End)
	case roll == 9 || h.calls > callsPerFlight-2:
		h.again = p.cancel(h)
	default:
		h.again = s.put(p, h, random)
	}
	return h, h.again
}

func (s *street) put(p *place, h *hot, random *mathrand.Rand) request {
	token := oneOf(random, h.token, h.token, h.token, h.token, h.token, h.token, h.old, "")
	volumes, priority := s.volumes(random), oneOf(random, 0, 0, 0, 0, 50, 100)
	if p.raw {
		commit := client.ReservationRequest{Volumes: volumes, Priority: priority, Key: h.key}
		return func(ctx context.Context, c *client.Client) error {
			return p.commit(ending(ctx, volumes), c, h, token, commit)
		}
	}
	plan := client.FlightRequest{
		Volumes: volumes, Priority: priority, DelayUpToS: oneOf(random, 0, 0, 0, 20.0), Details: s.details(p.provider, random.Uint64()),
	}
	return p.onFlight(h, func(c *client.Client, ctx context.Context, id string) (*client.Flight, error) {
		return c.Change(ending(ctx, volumes), id, token, plan)
	})
}

// commit makes a raw commit and, if only tokens were missed, tries once more with them.
func (p *place) commit(ctx context.Context, c *client.Client, h *hot, token string, commit client.ReservationRequest) error {
	made, err := c.PutReservation(ctx, h.id, token, commit)
	if refusal := client.Refusal(err); refusal != nil && len(refusal.Conflicts) == 0 {
		commit.Key = nil
		for _, missed := range refusal.Missed {
			commit.Key = append(commit.Key, missed.Token)
		}
		made, err = c.PutReservation(ctx, h.id, token, commit)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if h.key = commit.Key; err == nil {
		h.learn(made.Token)
	}
	return err
}

func (p *place) cancel(h *hot) request {
	if !p.raw {
		return p.onFlight(h, (*client.Client).Cancel)
	}
	return func(ctx context.Context, c *client.Client) error {
		err := c.DeleteReservation(ctx, h.id)
		p.mu.Lock()
		defer p.mu.Unlock()
		if err == nil {
			h.learn("")
		}
		return err
	}
}

func (p *place) onFlight(h *hot, call func(*client.Client, context.Context, string) (*client.Flight, error)) request {
	return func(ctx context.Context, c *client.Client) error {
		f, err := call(c, ctx, h.id)
		p.mu.Lock()
		defer p.mu.Unlock()
		if err == nil {
			h.learn(f.Token)
		} else if client.StatusOf(err) == http.StatusGone {
			h.closedCalls++
		}
		return err
	}
}

func (h *hot) learn(token string) {
	if token != h.token {
		h.old, h.token = h.token, token
	}
}
