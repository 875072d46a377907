package api

// This file answers what overlaps an area. A query never enters the log: it waits for a round, and
// searches this node's copy of the index. compact.go reads and writes its other encoding.

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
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

func (in *queryInput) decode(body []byte) error {
	if in.Area = skimQuery(body); in.Area != nil {
		return nil
	}
	var decoded queryInput // Only this one goes on the heap.
	err := decodeJSON(body, &decoded)
	*in = decoded
	return err
}

// query is what a request asks, in either encoding.
type query struct {
	// areas share one page of the answer, unless they are separate. One that is handed back is then nil.
	areas    []*geo.Plan
	separate bool
	// asked is the areas as they were sent, if their heights may need it.
	asked   []volumeInput
	page    queryPage
	atLeast string

	room [1]*geo.Plan // for areas
}

func (s *Server) query(ctx context.Context, c *Call) error {
	q := new(query)
	q.areas, q.separate = q.room[:0], c.namesCompact("Content-Type")
	read := q.readJSON
	if q.separate {
		read = q.readCompact
	}
	if err := read(c); err != nil {
		return err
	}
	switch fresh, err := q.isFreshEnough(s); {
	case err != nil:
		return err
	case !fresh:
		return c.AfterRound(ctx, q.answer)
	}
	if err := c.ticket.Work(); err != nil {
		return err
	}
	return q.answer(ctx, c)
}

func (q *query) readJSON(c *Call) error {
	var in queryInput
	if err := c.Body(in.decode); err != nil {
		return err
	}
	if in.More != nil || in.Area != nil && in.Area.Datum != nil { // Heights may take a search of the terrain.
		if err := c.ticket.Work(); err != nil {
			return err
		}
	}
	area, err := in.Area.area(c.server.config.Terrain)
	if err != nil {
		return err
	}
	more, err := in.More.areas(c.server.config.Terrain)
	if err != nil {
		return err
	}
	if q.page, err = parseQueryPage(cmp.Or(in.Page, c.Query.Get("page"))); err != nil {
		return err
	}
	q.areas, q.atLeast = append(append(q.areas, more...), area), in.AtLeast
	if more != nil || in.Area.Datum != nil {
		q.asked = slices.Concat(in.More, areasInput{*in.Area})
	}
	if !q.page.isFirst() || more != nil || isCostly(area) {
		return c.Costly()
	}
	return nil
}

// isFreshEnough reports whether a query needs no round of the pool. A round always does
// for a cursor, since the local index then shows all that has been acknowledged.
func (q *query) isFreshEnough(s *Server) (bool, error) {
	if q.atLeast == "" {
		return !slices.ContainsFunc(q.areas, func(area *geo.Plan) bool { return area != nil }), nil
	}
	cursor, err := feed.ParseCursor(q.atLeast)
	if err != nil {
		return false, invalid("at_least", "must be the cursor of a query, or the id of an event")
	}
	reached := s.config.IndexLog.Available() == nil && s.config.Feed.Reached(cursor)
	return reached && (q.page.isFirst() || s.config.Feed.Reached(q.page.cursor)), nil // A later page bears the first one's cursor.
}

func (q *query) answer(ctx context.Context, c *Call) error {
	found := foundPages.Get().(*index.Page)
	defer returnPage(found)
	if q.separate {
		q.answerEach(ctx, c, found)
		return nil
	}
	cursor, err := q.search(ctx, c, q.areas, found)
	switch {
	case err != nil:
		return fail.ErrTooLong
	case c.view == nil && c.namesCompact("Accept"):
		c.beginCompact()
		c.writeCompactPage(q.page, cursor, found)
	default:
		c.writeMatches(q.page, cursor, found)
	}
	return nil
}

// search fills a page, and returns the cursor that it bears. It fails only if time runs out.
func (q *query) search(ctx context.Context, c *Call, areas []*geo.Plan, found *index.Page) (_ feed.Cursor, err error) {
	config := &c.server.config
	if len(areas) == 1 && q.page.since == 0 {
		err = config.Index.QueryInto(ctx, found, areas[0], q.page.after, pageVolumes)
	} else {
		err = config.Index.ScanInto(ctx, found, index.Scan{Areas: areas, After: q.page.after, RestrictedSince: q.page.since}, pageVolumes)
	}
	if err == nil {
		err = keepAtHeights(ctx, found, q.asked, areas, config.Terrain)
	}
	if err != nil || !q.page.isFirst() {
		return q.page.cursor, err
	}
	return config.Feed.AfterQuery(c.Caller.Subscriber(), found.Position), nil
}

func isCostly(area *geo.Plan) bool {
	return area.AreaKm2(0) > smallAreaKm2 || area.Vertices() > smallAreaVertices
}

func (c *Call) writeMatches(page queryPage, cursor feed.Cursor, found *index.Page) {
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
	c.closePage(page.next(c.server.config.Index, cursor, found))
}
