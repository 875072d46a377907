package index

import (
	"context"

	"github.com/airpact/airpact/internal/rules/geo"
)

// Query is QueryInto with a new page and no deadline.
func (x *Index) Query(area *geo.Plan, after ID, maxVolumes int) (page Page) {
	_ = x.QueryInto(context.Background(), &page, area, after, maxVolumes) // It has no deadline to miss.
	return page
}

// Standing is a Reader's, with no deadline.
func (x *Index) Standing(e *Entry) Standing {
	st, _ := x.Reader(context.Background()).Standing(e)
	return st
}
