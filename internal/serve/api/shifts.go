package api

// This file reads a shift.

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/shifts"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/rules/index"
)

type flightNamesInput []string

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (list *flightNamesInput) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	return readList(in, (*[]string)(list), client.MaxShifted)
}

type shiftInput struct {
	Operator string           `json:"operator"`
	Flights  flightNamesInput `json:"flights"`
	Area     *volumeInput     `json:"area"`
	Start    instant          `json:"start"`
	End      instant          `json:"end"`
	ByS      number           `json:"by_s"`
	Cancel   bool             `json:"cancel"`

	DelayUpToS    number `json:"delay_up_to_s"`
	CancelBlocked bool   `json:"cancel_blocked"`
	Preview       string `json:"preview"`
}

func (s *Server) putShift(ctx context.Context, c *Call) error {
	var in shiftInput
	if err := c.Decode(&in); err != nil {
		return err
	}
	request, err := in.request(c)
	isDry, badFlag := c.flag("dry_run")
	if err := cmp.Or(err, badFlag); err != nil {
		return err
	}
	if err := c.Costly(); err != nil {
		return err
	}
	if isDry {
		return c.answer(s.shifts.Preview(ctx, c.Caller, c.id(), request))
	}
	return c.answer(s.shifts.Shift(ctx, writes.CallOf(ctx), c.Caller, c.id(), request))
}

func (in *shiftInput) request(c *Call) (r shifts.Request, err error) {
	r = shifts.Request{Operator: in.Operator, Flights: in.Flights, ByUS: int64(math.Round(in.ByS.value * 1e6)), CancelBlocked: in.CancelBlocked, Preview: in.Preview}
	if r.Filter, err = c.whereAndWhen(in.Area, in.Start, in.End); err != nil {
		return r, err
	}
	switch {
	case in.Flights == nil && r.Filter.Area == nil && r.Filter.During == nil:
		return r, invalid("flights", "is missing; choose the flights by their ids, or by area, start or end")
	case in.Cancel && (in.ByS.given || in.CancelBlocked || in.DelayUpToS.given):
		return r, invalid("cancel", "cannot stand beside by_s, delay_up_to_s or cancel_blocked")
	case math.Abs(in.ByS.value) > float64(index.MaxShiftBy/1e6):
		return r, invalid("by_s", fmt.Sprintf("must be within %d seconds either way", index.MaxShiftBy/1e6))
	case !in.Cancel && r.ByUS == 0:
		return r, invalid("by_s", "must be a number of seconds other than 0, unless cancel is true")
	case in.DelayUpToS.value < 0, in.DelayUpToS.value > float64(index.MaxWindow/1e6):
		return r, invalid("delay_up_to_s", fmt.Sprintf("must be between 0 and %d", index.MaxWindow/1e6))
	case in.CancelBlocked && in.DelayUpToS.given:
		return r, invalid("cancel_blocked", "cannot stand beside delay_up_to_s; give one of them")
	}
	r.WindowUS = int64(math.Round(in.DelayUpToS.value * 1e6))
	return r, nil
}
