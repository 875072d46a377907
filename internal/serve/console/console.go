// Package console serves the web page from which a dispatcher watches the sky,
// files flights and sees the pool's health.
//
// The page holds no secret and gets none from the node: its user brings a
// credential, and it calls the public API as any operator does. The few routes
// here exist for drawing, and are private to the page of the same binary.
//
// The page's source is in web. The built form in dist is committed, so that
// installing needs Go alone.
package console

//go:generate npm --prefix web ci
//go:generate npm --prefix web run build

import (
	"context"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/history"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/serve/api"
	"github.com/airpact/airpact/internal/serve/console/health"
)

//go:embed dist
var dist embed.FS

// Config is what the console reads.
type Config struct {
	Provider *provider.Provider
	Index    *index.Index
	Book     *book.Book
	History  *history.History
	// Now is the node's clock.
	Now func() time.Time
	// Streets is nil if the provider names no street map.
	Streets *Streets
	// Path finds a file that the node's configuration names.
	Path func(name string) string
}

type console struct {
	Config
	server *api.Server
	recent recent
}

// Mount adds the page, at the root, and its routes to a server.
func Mount(server *api.Server, config Config) error {
	policy, err := config.Streets.policy()
	if err != nil {
		return err
	}
	c := &console{Config: config, server: server}
	if config.Streets != nil && config.Streets.File != "" {
		tiles := tileFile(config.Path(config.Streets.File))
		if err := tiles.check(); err != nil {
			return fmt.Errorf("street_map.file: %w", err)
		}
		server.Handle("POST /console/streets", api.Route{Serve: tiles.serve})
	}
	c.recent.index = config.Index
	config.Index.Observe(&c.recent)
	files, _ := fs.Sub(dist, "dist") // The name is valid.
	page := guarded(http.FileServerFS(files), policy)
	server.Mount("GET /{$}", page)
	server.Mount("GET /console/", http.StripPrefix("/console", page))
	server.Handle("GET /console/health", api.Route{Serve: c.health, Access: api.Public})
	server.Handle("GET /console/session", api.Route{Serve: c.session})
	server.Handle("GET /console/flight/{reservation}", api.Route{Serve: c.flight})
	server.Handle("GET /console/grant/{flight}", api.Route{Serve: c.grant})
	server.Handle("GET /console/custody", api.Route{Serve: c.custody})
	server.Handle("POST /console/sketch", api.Route{Serve: sketchFile})
	server.Handle("POST /console/gaps", api.Route{Serve: routeGaps})
	server.Handle("POST /console/drone/{flight}", api.Route{Serve: c.drone})
	server.Handle("POST /console/stopped", api.Route{Serve: c.stopped})
	server.Handle("POST /console/sea", api.Route{Serve: seaLevel})
	server.Handle("POST /console/sky", api.Route{Serve: c.sky})
	server.Handle("POST /console/held", api.Route{Serve: c.held})
	return nil
}

func guarded(files http.Handler, policy string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", policy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cache-Control", "no-cache")
		files.ServeHTTP(w, r)
	})
}

// health needs no credential, as /v1/status needs none: it must answer while the book is down.
func (c *console) health(_ context.Context, call *api.Call) error {
	status := c.server.FullStatus()
	return call.JSON(http.StatusOK, struct {
		Status client.Status `json:"status"`
		Pool   health.Pool   `json:"pool"`
		NowMS  int64         `json:"now_ms"`
	}{status, health.Judge(status), c.Now().UnixMilli()})
}

type member struct {
	ID       string         `json:"id"`
	Name     string         `json:"name"`
	Polygons [][][2]float64 `json:"polygons,omitempty"`
	Volumes  int64          `json:"volumes"`
}

// session says who the caller is, what needs its attention, and who is in the pool.
// Unlike /v1/charter, it needs no majority.
func (c *console) session(_ context.Context, call *api.Call) error {
	var members []member
	for _, p := range c.Index.Charter().Providers {
		members = append(members, member{p.ID, p.Name, p.Polygons(), c.Index.Usage(p.ID).Volumes})
	}
	who := call.Caller
	return call.JSON(http.StatusOK, struct {
		Operator    string   `json:"operator"`
		Provider    bool     `json:"provider"`
		Custody     bool     `json:"custody"`
		ReadOnly    bool     `json:"read_only"`
		MaxPriority int      `json:"max_priority"`
		Providers   []member `json:"providers"`
		Changes     uint64   `json:"changes"`
		Troubles    troubles `json:"troubles"`
		Streets     *Streets `json:"streets,omitempty"`
	}{who.Operator, who.Provider, who.Provider || who.Custody, who.ReadOnly, who.MaxPriority, members, c.Index.Cursor(), c.troubles(who), c.Streets.shown()})
}

// flight gives the caller's own id for a reservation. For anyone else's it gives "".
func (c *console) flight(_ context.Context, call *api.Call) error {
	id, err := index.ParseID(call.Request.PathValue("reservation"))
	if err != nil {
		return api.Fail(http.StatusBadRequest, "invalid", "reservation: %v", err)
	}
	record, err := records.Store{Book: c.Book}.Any(id)
	if err != nil {
		return err
	}
	own := ""
	if record != nil && record.Operator == call.Caller.Operator {
		own = record.Flight
	}
	return call.JSON(http.StatusOK, map[string]string{"id": own})
}

// sky draws this node's copy of the index as it is, so that a node that is cut off still shows the last that it knew.
func (c *console) sky(ctx context.Context, call *api.Call) error {
	var v view
	if err := call.Decode(&v); err != nil {
		return err
	}
	if err := v.check(); err != nil {
		return api.Fail(http.StatusBadRequest, "invalid", "%v", err)
	}
	if err := call.Costly(); err != nil {
		return err
	}
	entries, record, err := c.entriesFor(ctx, &v.filter)
	if err != nil {
		return err
	}
	drawn := draw(entries, c.Index.Charter(), c.Index.Regions, &v)
	drawn.Record = record
	return call.JSON(http.StatusOK, drawn)
}
