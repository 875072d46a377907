package sim

// This file is the Remote ID software of each provider. It keeps every answer, for remote_id_judge.go.

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/rig/sim/traffic"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

const (
	serviceAreasPath        = "/rid/v2/dss/identification_service_areas"
	remoteSubscriptionsPath = "/rid/v2/dss/subscriptions"

	serviceAreas, remoteSubscriptions, remoteSearchesPerS = 3000, 300, 300
	// Each record is written about once in remoteWriteEvery. One write of a service area in writesPerFlight ends it, and begins another.
	remoteWriteEvery, writesPerFlight = time.Minute, 10
)

// remotePlace has a subscription, or one service area after another. Its writes go one at a time.
type remotePlace struct {
	traffic.Patch
	path   string
	number int

	mu     sync.Mutex
	life   uint16 // counts its deletions, and goes into its id
	writes []remoteCall
}

// remoteCall is a request with its retries.
type remoteCall struct {
	sent, done time.Time
	answer     []byte // nil if it failed
	version    string // that a write left; empty for a deletion
}

type remoteSearch struct {
	traffic.Patch
	remoteCall
}

type remoteLoad struct {
	*Load
	usses                []*uss
	areas, subscriptions []remotePlace
	searches             []remoteSearch
}

func setUpRemoteID(ctx context.Context, l *Load) (err error) {
	r, scale := &remoteLoad{Load: l}, max(0.1, l.config.Scale)
	if r.usses, err = l.newUSSes(token.RemoteService + " " + token.RemoteDisplay); err != nil {
		return err
	}
	areas := int(serviceAreas * scale)
	places := make([]remotePlace, areas+int(remoteSubscriptions*scale))
	r.areas, r.subscriptions = places[:areas], places[areas:]
	for i := range places {
		places[i].Patch, places[i].number, places[i].path = l.metro.Patch(traffic.Rand(l.config.Seed, "remote place", i), 1000, 5000), i, serviceAreasPath
		if i >= areas {
			places[i].path = remoteSubscriptionsPath
		}
		l.undo = append(l.undo, func(ctx context.Context) error { return r.write(ctx, &places[i], http.MethodDelete) })
	}
	l.fire(l.config.arrivals("remote writes", 0, float64(len(places))/remoteWriteEvery.Seconds()), func(ctx context.Context, i int, due time.Time) {
		p := &places[traffic.Rand(l.config.Seed, "remote write", i).IntN(len(places))]
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.path == serviceAreasPath && i%writesPerFlight == 0 {
			l.timeFired("remote id: a deletion", due, p.number%len(r.usses), r.write(ctx, p, http.MethodDelete))
			due = time.Now()
		}
		l.timeFired("remote id: a write", due, p.number%len(r.usses), r.write(ctx, p, http.MethodPut))
	})
	due := l.config.arrivals("remote searches", 0, remoteSearchesPerS*scale)
	r.searches = make([]remoteSearch, len(due))
	l.fire(due, r.search)
	l.findings = append(l.findings, r.judge)
	return inParallel(ctx, len(places), func(ctx context.Context, i int) error { return r.write(ctx, &places[i], http.MethodPut) })
}

// call repeats a request for as long as a node says that it has done nothing.
func (r *remoteLoad) call(ctx context.Context, provider int, method, path string, body []byte) (c remoteCall, err error) {
	c.sent = time.Now()
	for {
		again := false
		err = r.usses[provider].call(ctx, method, path, body, func(status int, answer []byte) error {
			if status != http.StatusOK {
				again = status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests
				return unexpected(status, answer)
			}
			c.answer = bytes.Clone(answer)
			return nil
		})
		if c.done = time.Now(); !again || c.done.Sub(c.sent) > giveUpAfter || !pause(ctx, 100*time.Millisecond) {
			return c, err
		}
	}
}

// write puts or deletes a place's record. After one write has failed, its version is unknown, so it gets no more.
func (r *remoteLoad) write(ctx context.Context, p *remotePlace, method string) error {
	provider, path := p.number%len(r.usses), p.path+"/"+r.standardID(p.number, p.life)
	if len(p.writes) > 0 {
		last := p.writes[len(p.writes)-1]
		if last.answer == nil {
			return fmt.Errorf("the last write of %s failed", path)
		}
		path = strings.TrimSuffix(path+"/"+last.version, "/")
	}
	var body []byte
	if method == http.MethodPut {
		body = fmt.Appendf(nil, `{"uss_base_url":%q,"extents":{"volume":{"outline_polygon":{"vertices":[%s]}},"time_end":{"format":"RFC3339","value":%q}}}`,
			r.usses[provider].baseURL, joinCorners(p.Patch, `{"lat":%f,"lng":%f}`), time.Now().Add(time.Hour).UTC().Format(time.RFC3339))
	}
	c, err := r.call(ctx, provider, method, path, body)
	if method == http.MethodPut {
		c.version = string(quotedAfter(c.answer, `"version":"`))
	} else {
		p.life++
	}
	p.writes = append(p.writes, c)
	return err
}

// search looks at as much as a display may show at once, which is 7 km from corner to corner.
func (r *remoteLoad) search(ctx context.Context, i int, due time.Time) {
	var err error
	s, provider := &r.searches[i], i%len(r.usses)
	s.Patch = r.metro.Patch(traffic.Rand(r.config.Seed, "remote search", i), 1000, 4900)
	s.remoteCall, err = r.call(ctx, provider, http.MethodGet, serviceAreasPath+"?area="+joinCorners(s.Patch, "%f,%f"), nil)
	r.timeFired("remote id: a search", due, provider, err)
}

func joinCorners(p traffic.Patch, latLngFormat string) string {
	var corners []string
	for _, at := range p.Corners {
		corners = append(corners, fmt.Sprintf(latLngFormat, at.Lat, at.Lng))
	}
	return strings.Join(corners, ",")
}
