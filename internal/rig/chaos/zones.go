package chaos

// This file imports editions of a set of geozones, two at a time at different nodes. The older of the two
// may be a lift, and may be held up on its way, cut short, or repeated after the newer.
// The checker judges what a rival's queries show meanwhile.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/check"
)

const (
	zoneLane, zoneCells, zoneNames = 20, 4, 6
	// One edition in largeOneIn has moreZones, and so is written in instalments.
	largeOneIn, moreZones = 6, 210
	// The second import starts up to importsApart after the first, and queries come lookAtZonesEvery.
	importsApart, lookAtZonesEvery = 40 * time.Millisecond, 5 * time.Millisecond
)

// edition closes the same cells as every other, under other names. Its number tells it from the rest.
func (s *street) edition(number int) check.Edition {
	e := check.Edition{fmt.Sprint("N", number): s.away(zoneLane, 0).Polygon[0]}
	for cell, name := range rand.Perm(zoneNames)[:zoneCells] {
		e[fmt.Sprint("Z", name)] = s.away(float64(zoneLane+cell), 0).Polygon[0]
	}
	if rand.N(largeOneIn) == 0 {
		for name := range moreZones {
			e[fmt.Sprint("M", name)] = s.away(float64(zoneLane+rand.N(zoneCells)), 0).Polygon[0]
		}
	}
	return e
}

func fileOf(e check.Edition) []byte {
	var features []string
	for name, at := range e {
		features = append(features, fmt.Sprintf(`{"properties": {"identifier": %q, "country": "XXX", "type": "PROHIBITED"},
			"geometry": {"type": "Point", "coordinates": [%v, %v], "extent": {"radius": 20}}}`, name, at[0], at[1]))
	}
	return []byte(`{"features": [` + strings.Join(features, ",") + `]}`)
}

// reimport races imports until stop is closed.
func (s *street) reimport(ctx context.Context, stop <-chan struct{}, j *journal) {
	sets := 0
	often(stop, lookEvery, 1, func() {
		sets++
		set := fmt.Sprint("set", sets)
		if err := s.raceImports(ctx, set, j); err != nil {
			j.fail("geozones", "%s, by %s: %v", set, time.Now().UTC().Format(timeLayout), err)
		}
		c := s.providers[0].unrecorded
		tried, err := c.LiftGeozones(ctx, set, client.ImportOptions{DryRun: true})
		if err != nil {
			return
		}
		from := time.Now()
		if lifted, err := c.LiftGeozones(ctx, set, client.ImportOptions{Replaces: tried.Edition}); err == nil && len(lifted.Zones) > 0 {
			j.noteTier("a lift of geozones", lifted.Assurance, from)
		}
	})
}

// holdKey marks the context of an import that is to be held up. Its value is called just before the file is sent.
type holdKey struct{}

// holding is a link that does that, and loses the answers that deaf asks it to.
type holding struct{ http.RoundTripper }

func (h holding) RoundTrip(r *http.Request) (*http.Response, error) {
	if hold, ok := r.Context().Value(holdKey{}).(func()); ok && strings.HasPrefix(r.URL.Path, "/v1/geozones/") && r.Header.Get(client.BasisHeader) != "0" {
		hold()
	}
	answer, err := h.RoundTripper.RoundTrip(r)
	// In a call's context the client also asks for a basis, and for signs of life. Their answers are not the call's.
	if basis := r.Header.Get(client.BasisHeader); err != nil || basis == "" || basis == "0" {
		return answer, err
	}
	if unheard, ok := r.Context().Value(deafKey{}).(*int); ok && answer.StatusCode != http.StatusTooEarly {
		*unheard = answer.StatusCode
		return nil, errors.Join(errors.New("the answer was lost"), answer.Body.Close())
	}
	return answer, err
}

// mishaps are what happens to an import on its way.
type mishaps struct {
	// hold, unless it is nil, runs once the first try has its basis, and before it is sent.
	hold func()
	// repeatAfter, unless it is nil, makes that try lose its answer. The call is repeated once it is closed.
	repeatAfter <-chan struct{}
}

// importInto sends m to a node, and also returns the set's new edition.
func (s *street) importInto(ctx context.Context, set string, node int, m check.Import, j *journal, way mishaps) (_ check.Import, edition string) {
	home, options := s.providers[0], client.ImportOptions{Replaces: m.Replaces}
	file := fileOf(m.Edition)
	send := func(ctx context.Context, c *client.Client) (*client.Imported, error) {
		if len(m.Edition) == 0 {
			return c.LiftGeozones(ctx, set, options)
		}
		return c.ImportGeozones(ctx, set, file, options)
	}
	first := context.WithValue(ctx, holdKey{}, sync.OnceFunc(func() {
		if m.Begun = time.Now(); way.hold != nil {
			way.hold()
		}
	}))
	if way.repeatAfter != nil {
		first = deaf(first, &m.Unheard)
	}
	m.Sent = time.Now()
	done, err := send(first, home.once.WithToken(home.Credentials.Provider).At(node%len(home.Nodes)))
	if way.repeatAfter != nil && m.Unheard != 0 {
		<-way.repeatAfter
		if done, err = send(client.SameCall(ctx, err), home.unrecorded); errors.Is(err, client.ErrOutcomeUnknown) {
			err = client.ErrOutcomeUnknown // The last try's status says nothing of the first.
		}
	}
	m.Done, m.Status = time.Now(), client.StatusOf(err)
	if m.Begun = cmp.Or(m.Begun, m.Done); err == nil {
		m.Status, m.Certified, edition = http.StatusOK, done.Assurance == client.Certified, done.Edition
		j.noteTier("an import", done.Assurance, m.Sent)
	}
	return m, edition
}

// race sends two more editions, each to replace the first. The older goes freely, waits until the newer has ended,
// or is cut short. It may also lose its answer, and is then repeated after the newer.
func (s *street) race(ctx context.Context, set, first string, node int, j *journal) (older, newer check.Import) {
	older, newer = check.Import{Edition: s.edition(1), Replaces: first}, check.Import{Edition: s.edition(2), Replaces: first}
	if rand.N(4) == 0 {
		older.Edition = nil
	}
	olderCtx, cut := context.WithCancel(ctx)
	defer cut()
	begun, newerDone := make(chan struct{}), make(chan struct{})
	noteBegun := sync.OnceFunc(func() { close(begun) })
	go func() {
		defer close(newerDone)
		<-begun
		pause(ctx, rand.N(importsApart))
		newer, _ = s.importInto(ctx, set, node+1, newer, j, mishaps{})
	}()
	way := mishaps{hold: noteBegun}
	switch rand.N(3) {
	case 1:
		way.hold = func() { noteBegun(); <-newerDone }
	case 2:
		way.hold = func() { noteBegun(); time.AfterFunc(rand.N(importsApart), cut) }
	}
	if rand.N(2) == 0 {
		way.repeatAfter = newerDone
	}
	older, _ = s.importInto(olderCtx, set, node, older, j, way)
	noteBegun()
	<-newerDone
	return older, newer
}

func (s *street) raceImports(ctx context.Context, set string, j *journal) error {
	rival, node := s.providers[rand.N(len(s.providers))], rand.N(len(s.providers[0].Nodes))
	imports, done := make([]check.Import, 0, 3), make(chan struct{})
	go func() {
		defer close(done)
		first, edition := s.importInto(ctx, set, node, check.Import{Edition: s.edition(0)}, j, mishaps{})
		if imports = append(imports, first); first.Status == http.StatusOK {
			older, newer := s.race(ctx, set, edition, node, j)
			imports = append(imports, older, newer)
		}
	}()
	var looks []check.Look
	for over := false; !over; {
		select {
		case <-done:
			over = true
		case <-time.After(lookAtZonesEvery):
		}
		sent := time.Now()
		if shown, err := s.zonesOf(ctx, rival.unrecorded, set); err == nil {
			looks = append(looks, check.Look{Edition: shown, Sent: sent, Done: time.Now()})
			j.locked(func() { j.zoneAnswers++ })
		}
	}
	if broken := check.JudgeEditions(imports, looks); broken != nil {
		return fmt.Errorf("%s: %s", broken.Rule, broken.Message)
	}
	refused := func(m check.Import) bool {
		return m.Status == http.StatusPreconditionFailed || m.Status == http.StatusPreconditionRequired
	}
	switch {
	case refused(imports[0]):
		return fmt.Errorf("the first import got %d", imports[0].Status)
	case len(imports) > 1 && refused(imports[1]) && refused(imports[2]):
		return fmt.Errorf("two imports named the edition in force, and got %d and %d", imports[1].Status, imports[2].Status)
	}
	return nil
}

// zonesOf returns what one query shows of a set.
func (s *street) zonesOf(ctx context.Context, c *client.Client, set string) (check.Edition, error) {
	west, east := s.away(zoneLane-1, 0).Polygon, s.away(zoneLane+zoneCells, 0).Polygon
	area := client.Area{Polygon: []client.LngLat{west[0], east[1], east[2], west[3]}}
	var found struct{ Reservations []client.Reservation } // In JSON, a centre is exactly what the file gave.
	err := c.Do(ctx, client.Request{Method: http.MethodPost, Path: "/v1/query", Body: client.QueryRequest{Area: area}}, &found)
	shown := check.Edition{}
	for _, r := range found.Reservations {
		if name, ours := strings.CutPrefix(r.Zone, set+"/XXX/"); ours {
			shown[name] = r.Volumes[0].Circle.Center
		}
	}
	return shown, err
}
