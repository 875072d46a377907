package api

// This file takes a query from one page to the next.
//
// Each page is of its own moment, and in the order of ids. Say that an edition of geozones gives the same places other ids
// between two pages. A new zone with a low id is then on neither, and nor is the old one with a high id, so closed sky would
// read as open. So if restrictions have been written since a pass over the ids began, another pass lists just those.
// A pass that fits on one page is of one moment, and is the last.

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/rules/index"
)

// queryPage says where a page begins. It is zero for the first.
type queryPage struct {
	// cursor is the first page's, since a stream from there makes up for whatever changes while the later pages are read.
	cursor feed.Cursor
	after  index.ID
	// since is the index's cursor at which the pass before began, and began that of this pass. Both are 0 in the first pass.
	since, began uint64
}

func (p queryPage) isFirst() bool { return p == queryPage{} }

func parseQueryPage(text string) (page queryPage, err error) {
	if text == "" {
		return page, nil
	}
	parts := strings.Split(text, ".")
	if len(parts) != 2 && len(parts) != 4 {
		return page, errBadPage
	}
	page.cursor, err = feed.ParseCursor(parts[0])
	if beginsPass := len(parts) == 4 && parts[1] == "0"; err == nil && !beginsPass {
		page.after, err = index.ParseID(parts[1])
	}
	if err == nil && len(parts) == 4 {
		if page.since, err = strconv.ParseUint(parts[2], 16, 64); err == nil {
			page.began, err = strconv.ParseUint(parts[3], 16, 64)
		}
	}
	if err != nil || len(parts) == 4 && page.since == 0 {
		return page, errBadPage
	}
	return page, nil
}

// next returns what asks for the page after found, or "". cursor is the one that found bears.
func (p queryPage) next(x *index.Index, cursor feed.Cursor, found *index.Page) string {
	beginsPass, endsPass := p.after == index.ID{}, found.Next == index.ID{}
	began := p.began
	if p.since == 0 {
		began = cursor.Changes()
	} else if beginsPass {
		began = found.Cursor
	}
	switch {
	case !endsPass && p.since == 0:
		return string(cursor.Append(nil)) + "." + found.Next.String()
	case !endsPass:
		return fmt.Sprintf("%s.%s.%x.%x", cursor.Append(nil), found.Next, p.since, began)
	case beginsPass, !x.MayHaveRestrictedSince(began):
		return ""
	}
	return fmt.Sprintf("%s.0.%x.0", cursor.Append(nil), began)
}
