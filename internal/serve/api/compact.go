package api

// This file reads and answers queries, and shows events' reservations, in the compact encoding,
// which docs/reference/compact.md describes.
//
// A compact request holds several areas. They share one check of the credential, one
// round of the pool and one answer, but each counts against its operator's rate and
// takes a turn of its own. An area that needs anything more than that is handed back,
// and its client asks for it alone, as JSON. So every error has one path and one text.

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"net/http"
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/base/compact"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

var (
	contentCompact = []string{compact.MediaType}

	errNotCompact = invalid("body", "is not a list of areas in the compact encoding; see docs/reference/compact.md for its form and limits")
)

// namesCompact reports whether a header of the request lists the compact encoding.
func (c *Call) namesCompact(header string) bool {
	return slices.ContainsFunc(c.Request.Header[header], func(value string) bool { return strings.Contains(value, compact.MediaType) })
}

func (c *Call) beginCompact() {
	c.begin(http.StatusOK)
	c.out, c.isCompact = append(c.out, compact.Format), true
}

func (q *query) readCompact(c *Call) error {
	if len(c.Request.URL.RawQuery) > 0 {
		return invalid("query string", "cannot go with a compact body")
	}
	return c.Body(func(body []byte) error {
		in := compact.Open(body)
		for len(in.Rest) > 0 && len(q.areas) < compact.MaxAreas {
			area, err := geo.ReadCompactArea(&in)
			if len(q.areas) > 0 && c.ticket.Repeat() != nil || err != nil || isCostly(area) {
				area = nil
			}
			q.areas = append(q.areas, area)
		}
		if in.Err() != nil || len(in.Rest) > 0 || len(q.areas) == 0 {
			return errNotCompact
		}
		return nil
	})
}

// answerEach gives each area a page of its own, or hands it back.
func (q *query) answerEach(ctx context.Context, c *Call, found *index.Page) {
	c.beginCompact()
	for i, area := range q.areas {
		if area != nil && c.written() < spillBytes {
			c.ticket.Yield()
			if cursor, err := q.search(ctx, c, q.areas[i:i+1], found); err == nil {
				c.writeCompactPage(q.page, cursor, found)
				continue
			}
		}
		c.out = compact.AppendText(c.out, "")
	}
}

func (c *Call) writeCompactPage(page queryPage, cursor feed.Cursor, found *index.Page) {
	var room [64]byte
	c.out = compact.AppendText(c.out, string(cursor.Append(room[:0])))
	for i, match := range found.Matches {
		if i > 0 && c.written() >= listBytes {
			found.Next = found.Matches[i-1].Entry.ID
			break
		}
		c.spill()
		start := len(c.out)
		c.out = appendCompact(append(c.out, 0, 0, 0, 0), match.Entry, match.Volumes)
		binary.LittleEndian.PutUint32(c.out[start:], uint32(len(c.out)-start-4))
	}
	c.out = compact.AppendText(append(c.out, 0, 0, 0, 0), page.next(c.server.config.Index, cursor, found))
}

// appendCompact appends a reservation with the listed volumes, or with all if the list is nil.
func appendCompact(dst []byte, e *index.Entry, volumes []int) []byte {
	dst = appendCompactHead(dst, e)
	var pen compact.Pen
	for _, i := range volumes {
		dst = e.Plan.AppendVolumeCompact(dst, i, &pen)
	}
	for i := 0; volumes == nil && i < e.Plan.Len(); i++ {
		dst = e.Plan.AppendVolumeCompact(dst, i, &pen)
	}
	return dst
}

// appendCompactHead appends all of a reservation but its volumes.
func appendCompactHead(dst []byte, e *index.Entry) []byte {
	dst = append(append(append(dst, e.ID[:]...), e.Token[:]...), byte(e.Kind), byte(e.State))
	dst = compact.AppendText(binary.AppendUvarint(dst, uint64(e.Priority)), e.Owner)
	if e.Custodian == e.Owner {
		dst = append(dst, 0)
	} else {
		dst = compact.AppendText(append(dst, 1), e.Custodian)
	}
	if e.Kind == index.Hazard {
		dst = append(dst, e.Flight[:]...)
	}
	return appendCompactNotice(dst, e)
}

// appendCompactString appends a whole reservation as a server-sent event carries it: in base64, as a JSON string.
func appendCompactString(dst []byte, e *index.Entry) []byte {
	buffer := takeBuffer()
	record := appendCompact(*buffer, e, nil)
	defer returnBuffer(buffer, record)
	return append(base64.StdEncoding.AppendEncode(append(dst, '"'), record), '"')
}
