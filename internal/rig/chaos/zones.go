package chaos

// This file imports editions of a set of geozones, two at a time at different nodes. Every
// edition closes the same cells, each under other names, so no query may find a cell open.

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/airpact/airpact/client"
)

const (
	zoneLane, zoneCells, zoneNames = 20, 4, 6
	// The second import starts up to importsApart after the first, and queries come lookAtZonesEvery.
	importsApart, lookAtZonesEvery = 40 * time.Millisecond, 5 * time.Millisecond
)

// edition has the centre of each zone, by its name.
type edition map[string]client.LngLat

func (s *street) edition() edition {
	e := edition{}
	for cell, name := range rand.Perm(zoneNames)[:zoneCells] {
		e[fmt.Sprint("Z", name)] = s.away(float64(zoneLane+cell), 0).Polygon[0]
	}
	return e
}

func (e edition) file() []byte {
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
		from := time.Now()
		if lifted, err := s.providers[0].unrecorded.LiftGeozones(ctx, set); err == nil && len(lifted.Zones) > 0 {
			j.noteTier("a lift of geozones", lifted.Assurance, from)
		}
	})
}

func (s *street) raceImports(ctx context.Context, set string, j *journal) error {
	home, rival := s.providers[0], s.providers[rand.N(len(s.providers))]
	first := rand.N(len(home.Nodes))
	send := func(node int, e edition) (*client.Imported, error) {
		return home.once.WithToken(home.Credentials.Provider).At(node%len(home.Nodes)).ImportGeozones(ctx, set, e.file(), client.ImportOptions{})
	}
	from := time.Now()
	imported, err := send(first, s.edition())
	if err != nil {
		return nil
	}
	j.noteTier("an import", imported.Assurance, from)
	editions, results, done := []edition{s.edition(), s.edition()}, make([]error, 2), make(chan struct{})
	var imports sync.WaitGroup
	for i, e := range editions {
		imports.Go(func() {
			pause(ctx, time.Duration(i)*rand.N(importsApart))
			results[i] = errOf(send(first+i, e))
		})
	}
	go func() { imports.Wait(); close(done) }()
	defer imports.Wait()

	for over := false; ; {
		select {
		case <-done:
			over = true
		case <-time.After(lookAtZonesEvery):
		}
		shown, zones, cells, err := s.zonesOf(ctx, rival.unrecorded, set)
		if err != nil {
			return nil
		}
		j.locked(func() { j.zoneAnswers++ })
		if cells != zoneCells {
			return fmt.Errorf("a query showed %d of %d cells closed: %v", cells, zoneCells, shown)
		}
		if !over {
			continue
		}
		if !answered(results[0]) || !answered(results[1]) {
			return nil
		}
		for i, e := range editions {
			if results[i] == nil && zones == zoneCells && maps.Equal(shown, e) {
				return nil
			}
		}
		return fmt.Errorf("the set is no file that was imported: it has %d zones, %v, after %v got %v", zones, shown, editions, results)
	}
}

// zonesOf returns what one query shows of a set, with the numbers of its zones and of the cells that they close.
func (s *street) zonesOf(ctx context.Context, c *client.Client, set string) (shown edition, zones, cells int, err error) {
	west, east := s.away(zoneLane-1, 0).Polygon, s.away(zoneLane+zoneCells, 0).Polygon
	area := client.Area{Polygon: []client.LngLat{west[0], east[1], east[2], west[3]}}
	var found struct{ Reservations []client.Reservation } // In JSON, a centre is exactly what the file gave.
	err = c.Do(ctx, client.Request{Method: http.MethodPost, Path: "/v1/query", Body: client.QueryRequest{Area: area}}, &found)
	shown, closed := edition{}, map[client.LngLat]bool{}
	for _, r := range found.Reservations {
		if name, ours := strings.CutPrefix(r.Zone, set+"/XXX/"); ours {
			shown[name], closed[r.Volumes[0].Circle.Center] = r.Volumes[0].Circle.Center, true
			zones++
		}
	}
	return shown, zones, len(closed), err
}
