// Package f3411 serves the DSS of ASTM F3411, Remote ID, in versions 22a and 19. docs/reference/f3411.md describes the API.
//
// The versions differ only in their paths, scopes and JSON (dialect.go), so one set of handlers serves both,
// from the one state in package remoteid. Package f3548 checks tokens, relays and proposes writes, and words errors.
package f3411

import (
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/rules/standard/remoteid"
	"github.com/airpact/airpact/internal/rules/standard/tally"
	"github.com/airpact/airpact/internal/rules/standard/wire"
	"github.com/airpact/airpact/internal/serve/api"
	"github.com/airpact/airpact/internal/serve/f3548"
)

// collection is the service areas or the subscriptions, in one version.
type collection struct {
	*dialect
	dss  *f3548.Server
	kind remoteid.Kind
}

// Mount adds both versions' routes beside those of F3548.
func Mount(dss *f3548.Server) {
	for _, d := range []*dialect{&v22a, &v19} {
		collection{d, dss, remoteid.Area}.mount(d.base+"identification_service_areas", d.serviceScope)
		collection{d, dss, remoteid.Subscription}.mount(d.base+"subscriptions", d.displayScope)
		dss.HandleUnknown(d.base)
	}
}

func (l collection) mount(path, writeScope string) {
	writing := []string{writeScope}
	l.dss.Handle("GET "+path, api.Read, []string{l.displayScope}, l.search)
	l.dss.Handle("GET "+path+"/{id}", api.Read, []string{l.displayScope, l.serviceScope}, l.get)
	l.dss.Handle("PUT "+path+"/{id}", api.Write, writing, l.put)
	l.dss.Handle("PUT "+path+"/{id}/{version}", api.Write, writing, l.put)
	l.dss.Handle("DELETE "+path+"/{id}/{version}", api.Write, writing, l.remove)
	l.dss.HandleVersionless(path, writing)
}

// maySee keeps a subscription to its owner.
func maySee(c *f3548.Call, r *remoteid.Record) bool {
	return r.Kind == remoteid.Area || r.Provider == c.Subject().Provider && r.Manager == c.Subject().Subject
}

// counted adds each subscription's notification index, and leaves out one that has gone since it was read.
func (l collection) counted(records ...*remoteid.Record) (list []shown) {
	for _, r := range records {
		if r.Kind == remoteid.Area {
			list = append(list, shown{Record: r})
		} else if count, stands := l.dss.Registry.RemoteCount(r.ID); stands {
			list = append(list, shown{r, count})
		}
	}
	return list
}

func (l collection) get(ctx context.Context, c *f3548.Call) error {
	id, err := c.ID()
	if err != nil {
		return err
	} else if err := l.dss.Fresh(ctx); err != nil {
		return err
	}
	var found []shown
	if r := l.dss.Registry.Remote(l.kind, id); r != nil {
		found = l.counted(r)
	}
	switch {
	case len(found) == 0:
		return f3548.Refuse(http.StatusNotFound, "there is no %s with this id", remoteid.TermsOf[l.kind].Name)
	case !maySee(c, found[0].Record):
		return f3548.Refuse(http.StatusForbidden, "this subscription has another manager")
	}
	c.Append(http.StatusOK, func(dst []byte) []byte { return append(l.beginAnswer(dst, found[0]), '}') })
	return nil
}

// search has no limit on its results but the quotas. With one, a subject could fill a city with service areas and blind every display.
func (l collection) search(ctx context.Context, c *f3548.Call) error {
	area, err := readSearch(c)
	if err != nil {
		return err
	} else if err := l.dss.Fresh(ctx); err != nil {
		return err
	} else if err := c.Wide(area.AreaKm2(0)); err != nil {
		return err
	}
	start, end := area.Span()
	found := l.dss.Registry.SearchRemote(l.kind, area.Box(0), max(start, l.dss.Proposer.Earliest()), end)
	list := l.counted(slices.DeleteFunc(found, func(r *remoteid.Record) bool { return !maySee(c, r) })...)
	c.Append(http.StatusOK, func(dst []byte) []byte {
		return append(f3548.AppendList(append(dst, `{"`+members[l.kind]+`s":`...), list, l.appendRecord), '}')
	})
	return nil
}

// readSearch reads a search's outline, which is latitudes and longitudes joined by commas, and its times.
func readSearch(c *f3548.Call) (_ *geo.Plan, err error) {
	var vertices []f3548.Point
	for pair := range slices.Chunk(strings.Split(c.Query.Get("area"), ","), 2) {
		var degrees [2]float64
		for i, text := range pair {
			if degrees[i], err = strconv.ParseFloat(strings.TrimSpace(text), 64); err != nil || len(pair) < 2 {
				return nil, f3548.Refuse(http.StatusBadRequest, "area: must be a polygon's vertices, as lat,lng,lat,lng,lat,lng")
			}
		}
		vertices = append(vertices, f3548.Point{Lat: &degrees[0], Lng: &degrees[1]})
	}
	v := geo.Volume{FloorM: math.Inf(-1), CeilingM: math.Inf(1)}
	if v.Start, err = c.QueryTime("earliest_time", geo.Always); err != nil {
		return nil, err
	}
	if v.End, err = c.QueryTime("latest_time", geo.Forever); err != nil {
		return nil, err
	}
	area, err := f3548.ReadPolygon("area", vertices, v, http.StatusRequestEntityTooLarge)
	return area, reworded(err, searchNames)
}

func (l collection) put(ctx context.Context, c *f3548.Call) error {
	tooLarge := http.StatusRequestEntityTooLarge
	if l.kind == remoteid.Subscription { // The standard gives this call no 413.
		tooLarge = http.StatusBadRequest
	}
	area, url, err := l.readPut(c, l.kind, tooLarge)
	if err != nil {
		return err
	} else if err := f3548.CheckURL(l.urlNames[l.kind], url); err != nil {
		return err
	}
	box := area.Box(0)
	x := &wire.Extent{West: box.West, Width: box.Width, South: box.South, North: box.North}
	x.Start, x.End = area.Span()
	return l.write(ctx, c, &wire.WriteRemote{Kind: l.kind, Extent: x, Url: url})
}

func (l collection) remove(ctx context.Context, c *f3548.Call) error {
	return l.write(ctx, c, &wire.WriteRemote{Kind: l.kind})
}

func (l collection) write(ctx context.Context, c *f3548.Call, write *wire.WriteRemote) error {
	id, err := c.ID()
	if err != nil {
		return err
	}
	command := &wire.Command{Now: l.dss.Proposer.Time(), Action: &wire.Command_WriteRemote{WriteRemote: write}}
	result, err := l.dss.Decide(ctx, c, id, command, registry.RemoteWork)
	if err != nil {
		return err
	}
	written, notices, machine := shown{Record: result.Remote}, result.Audience.Notices(), l.dss.Registry
	var rest []byte
	switch {
	case l.kind == remoteid.Area:
		notices = slices.DeleteFunc(notices, func(n tally.Notice) bool { return !machine.IsMember(n.Provider) })
		rest = f3548.AppendSubscribers([]byte(`,"subscribers":`), "url", notices)
	case write.Extent == nil:
		for _, last := range notices {
			written.count = last.Count
		}
	default: // The search comes after the write and the count, so whatever it misses is notified with a higher index.
		written.count, _ = machine.RemoteCount(id) // Only its owner can have deleted it since, and then it counts nothing.
		areas := machine.SearchRemote(remoteid.Area, write.Extent.Box(), l.dss.Proposer.Earliest(), geo.Forever)
		rest = f3548.AppendList([]byte(`,"service_areas":`), l.counted(areas...), l.appendRecord)
	}
	c.Append(http.StatusOK, func(dst []byte) []byte { return append(append(l.beginAnswer(dst, written), rest...), '}') })
	return nil
}
