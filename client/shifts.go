package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// MaxShifted is the most flights in one shift.
const MaxShifted = 5000

// ShiftRequest moves a set of the caller's flights by the same time, or cancels it.
// The set is the live flights that meet all that is given of Flights, Area, Start and End.
type ShiftRequest struct {
	Flights []string `json:"flights,omitzero"`
	// A flight must have a volume that is in Area at some time from Start until End.
	Area  *Area     `json:"area,omitempty"`
	Start time.Time `json:"start,omitzero"`
	End   time.Time `json:"end,omitzero"`
	// Give either ByS, which is negative to bring the flights forward, or Cancel.
	ByS    float64 `json:"by_s,omitzero"`
	Cancel bool    `json:"cancel,omitzero"`
}

// Shift says what became of each flight of a set. Both lists are in order of id.
type Shift struct {
	ID string `json:"id"`
	// Assurance is Certified or Majority.
	Assurance string `json:"assurance"`
	// Done were moved or cancelled, and Kept have the plans that they had.
	Done []ShiftedFlight `json:"done"`
	Kept []KeptFlight    `json:"kept"`
	// Unnamed has the reservations of live flights that meet the request, but whose names the provider has lost.
	// They may be the caller's, and were left alone. A shift that gives their ids moves them.
	Unnamed []string `json:"unnamed,omitempty"`
}

// ShiftedFlight is a flight as a shift left it.
type ShiftedFlight struct {
	ID          string `json:"id"`
	Reservation string `json:"reservation"`
	// Replaced is the token that the flight had. A cancellation leaves Token the same.
	Replaced string `json:"replaced"`
	Token    string `json:"token"`
	// Start is when its plan begins, and DelayS how much later that is than its own request asked.
	Start  time.Time `json:"start"`
	DelayS float64   `json:"delay_s"`
}

// KeptFlight is a flight that a shift could not move or cancel.
type KeptFlight struct {
	ID    string  `json:"id"`
	Error Problem `json:"error"`
	// BlockedBy is a reservation, restriction or hazard in its way. Behind is its id, if that is one of the caller's flights.
	BlockedBy string `json:"blocked_by,omitempty"`
	Behind    string `json:"behind,omitempty"`
}

// Shift moves or cancels many flights at once. The id is the caller's own name for this
// shift: however often it is sent under that name, no flight moves twice.
func (c *Client) Shift(ctx context.Context, id string, shift ShiftRequest) (*Shift, error) {
	return call[Shift](ctx, c, Request{Method: http.MethodPut, Path: "/v1/shifts/" + url.PathEscape(id) + c.demand, Body: &shift})
}
