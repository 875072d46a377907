package api

// This file answers what overlaps an area. A query never enters the log: it takes a barrier, and
// searches this node's copy of the index. compact.go answers several at once.

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/index"
)

// pageVolumes is the most volumes that are gathered for one page of a query.
const pageVolumes = 20_000

var foundPages = sync.Pool{New: func() any { return new(index.Page) }}

func returnPage(found *index.Page) {
	found.Clear()
	foundPages.Put(found)
}

// queryPage carries the first page's cursor, since a stream from there makes up
// for whatever changes while the later pages are read.
type queryPage struct {
	cursor feed.Cursor
	after  index.ID
}

func parseQueryPage(text string) (page queryPage, err error) {
	if text == "" {
		return page, nil
	}
	cursor, id, _ := strings.Cut(text, ".")
	page.cursor, err = feed.ParseCursor(cursor)
	if err == nil {
		page.after, err = index.ParseID(id)
	}
	if err != nil {
		return page, errBadPage
	}
	return page, nil
}

// maxMoreAreas is the most areas that a query may have beside its first.
const maxMoreAreas = 199

type areasInput []volumeInput

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (list *areasInput) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	return readList(in, (*[]volumeInput)(list), maxMoreAreas)
}

func (list areasInput) areas(terrain *heights.Terrain) (areas []*geo.Plan, _ error) {
	for i := range list {
		area, err := list[i].area(terrain)
		if err != nil {
			return nil, invalid(fmt.Sprintf("more_areas[%d]", i), err.Error())
		}
		areas = append(areas, area)
	}
	return areas, nil
}

type queryInput struct {
	Area    *volumeInput `json:"area"`
	More    areasInput   `json:"more_areas"`
	AtLeast string       `json:"at_least"`
	Page    string       `json:"page"`
}

func (c *Call) readQuery() (in queryInput, err error) {
	err = c.Body(func(body []byte) error {
		if in.Area = skimQuery(body); in.Area != nil {
			return nil
		}
		var decoded queryInput // Only this one goes on the heap.
		err := decodeJSON(body, &decoded)
		in = decoded
		return err
	})
	return in, err
}

func (s *Server) query(ctx context.Context, c *Call) error {
	if c.namesCompact("Content-Type") {
		return s.queryMany(ctx, c)
	}
	in, err := c.readQuery()
	if err != nil {
		return err
	}
	area, err := in.Area.area(c.server.config.Terrain)
	if err != nil {
		return err
	}
	more, err := in.More.areas(c.server.config.Terrain)
	if err != nil {
		return err
	}
	page, err := parseQueryPage(cmp.Or(in.Page, c.Query.Get("page")))
	if err != nil {
		return err
	}
	first := page.after == index.ID{}
	if !first || more != nil || isCostly(area) {
		if err := c.Costly(); err != nil {
			return err
		}
	}
	if err := s.catchUp(ctx, in.AtLeast); err != nil {
		return err
	}
	if !first && in.AtLeast != "" { // The page will bear the first one's cursor.
		if err := s.reach(ctx, page.cursor); err != nil {
			return err
		}
	}
	found := foundPages.Get().(*index.Page)
	defer returnPage(found)
	if more == nil {
		err = s.config.Index.QueryInto(ctx, found, area, page.after, pageVolumes)
	} else {
		err = s.config.Index.QueryAreasInto(ctx, found, append(more, area), page.after, pageVolumes)
	}
	if err != nil {
		return fail.ErrTooLong
	}
	if err := keepAtHeights(ctx, found, append(in.More, *in.Area), append(more, area), c.server.config.Terrain); err != nil {
		return fail.ErrTooLong
	}
	if first {
		page.cursor = s.config.Feed.AfterQuery(c.Caller.Subscriber(), found.Position)
	}
	if c.view == nil && c.namesCompact("Accept") {
		c.beginCompact()
		c.writeCompactPage(page.cursor, found)
	} else {
		c.writeMatches(page.cursor, found)
	}
	return nil
}

func isCostly(area *geo.Plan) bool {
	return area.AreaKm2(0) > smallAreaKm2 || area.Vertices() > smallAreaVertices
}

// catchUp returns once the local index shows all up to a cursor or, with none, all that
// has been acknowledged. The second always does for the first, but takes a round of the pool.
func (s *Server) catchUp(ctx context.Context, atLeast string) error {
	if atLeast == "" {
		return s.provider.Fresh(ctx)
	}
	cursor, err := feed.ParseCursor(atLeast)
	if err != nil {
		return invalid("at_least", "must be the cursor of a query, or the id of an event")
	}
	return s.reach(ctx, cursor)
}

func (s *Server) reach(ctx context.Context, cursor feed.Cursor) error {
	if s.config.IndexLog.Available() == nil && s.config.Feed.Reached(cursor) {
		return nil
	}
	return s.provider.Fresh(ctx)
}

// nextPage returns what asks for the page after found, or "".
func nextPage(cursor feed.Cursor, found *index.Page) string {
	if found.Next == (index.ID{}) {
		return ""
	}
	return string(cursor.Append(nil)) + "." + found.Next.String()
}

func (c *Call) writeMatches(cursor feed.Cursor, found *index.Page) {
	c.begin(http.StatusOK)
	c.out = append(cursor.Append(append(c.out, `{"cursor":"`...)), `","reservations":[`...)
	for i, match := range found.Matches {
		if c.written() >= listBytes {
			found.Next = found.Matches[i-1].Entry.ID
			break
		}
		c.item(i)
		c.out = appendReservation(c.out, match.Entry, match.Volumes)
	}
	c.closePage(nextPage(cursor, found))
}
