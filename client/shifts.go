package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// MaxShifted is the most flights in one shift.
const MaxShifted = 5000

// AllOperators is the Operator of a provider's shift that covers them all.
const AllOperators = "*"

// ShiftRequest moves a set of flights by the same time, or cancels it.
// The set is the live flights that meet all that is given of Flights, Area, Start and End.
type ShiftRequest struct {
	// Operator is for the provider's own credential, and says whose flights they are.
	Operator string   `json:"operator,omitempty"`
	Flights  []string `json:"flights,omitzero"`
	// A flight must have a volume that is in Area at some time from Start until End.
	Area  *Area     `json:"area,omitempty"`
	Start time.Time `json:"start,omitzero"`
	End   time.Time `json:"end,omitzero"`
	// Give either ByS, which is negative to bring the flights forward, or Cancel.
	ByS    float64 `json:"by_s,omitzero"`
	Cancel bool    `json:"cancel,omitzero"`
	// A flight that cannot move by exactly ByS keeps its plan, unless one of these is given. It then
	// takes the first clear slot up to DelayUpToS later still, or is cancelled.
	DelayUpToS    float64 `json:"delay_up_to_s,omitzero"`
	CancelBlocked bool    `json:"cancel_blocked,omitzero"`
	// Preview is that of a dry run of the same request. The shift then does no more than that showed.
	Preview string `json:"preview,omitempty"`
}

// Shift says what became of each flight of a set. Both lists are in order of operator and id.
type Shift struct {
	ID string `json:"id"`
	// Assurance is Certified or Majority, except in a dry run.
	Assurance string `json:"assurance,omitempty"`
	// DryRun says that nothing has changed. Repeated says that an earlier request with this id did all of this, and that nothing has moved since.
	DryRun   bool `json:"dry_run,omitzero"`
	Repeated bool `json:"repeated,omitzero"`
	// Preview is given by a dry run, for ShiftRequest.Preview.
	Preview string `json:"preview,omitempty"`
	// Done were moved or cancelled, and Kept have the plans that they had.
	Done []ShiftedFlight `json:"done"`
	Kept []KeptFlight    `json:"kept"`
	// Unnamed has the reservations of live flights that meet the request, but whose names the provider has lost.
	// They may be the caller's, and were left alone. A shift that gives their ids moves them.
	Unnamed []string `json:"unnamed,omitempty"`
}

// ShiftedFlight is a flight as a shift left it.
type ShiftedFlight struct {
	// Operator is set if the request has one.
	Operator    string `json:"operator,omitempty"`
	ID          string `json:"id"`
	Reservation string `json:"reservation"`
	// Replaced is the token that the flight had. A cancellation leaves Token the same, and so does a dry run.
	Replaced  string `json:"replaced"`
	Token     string `json:"token"`
	Cancelled bool   `json:"cancelled,omitzero"`
	// Start is when its plan begins. MovedS is how far this shift has moved it, and DelayS how much later it is than its own request asked.
	Start  time.Time `json:"start"`
	MovedS float64   `json:"moved_s"`
	DelayS float64   `json:"delay_s"`
	// Outranks are the reservations of lower priority that its new plan overlaps.
	Outranks []string `json:"outranks,omitempty"`
}

// KeptFlight is a flight that a shift could not move or cancel.
type KeptFlight struct {
	// Operator is set if the request has one.
	Operator string  `json:"operator,omitempty"`
	ID       string  `json:"id"`
	Error    Problem `json:"error"`
	// BlockedBy is a reservation, restriction or hazard in its way. Behind is its id, if that is a flight of the same operator.
	BlockedBy string `json:"blocked_by,omitempty"`
	Behind    string `json:"behind,omitempty"`
	// MayMove says, in a dry run, that the shift would look for a slot within DelayUpToS for it.
	MayMove bool `json:"may_move,omitzero"`
}

// Shift moves or cancels many flights at once. The id is the caller's own name for this shift: however
// often it is sent under that name, no flight moves twice. A flight that has moved needs ActivateVersion.
func (c *Client) Shift(ctx context.Context, id string, shift ShiftRequest) (*Shift, error) {
	return call[Shift](ctx, c, Request{Method: http.MethodPut, Path: "/v1/shifts/" + url.PathEscape(id), Body: &shift})
}

// CheckShift is a dry run of Shift. It looks for no later slots: see KeptFlight.MayMove.
func (c *Client) CheckShift(ctx context.Context, shift ShiftRequest) (*Shift, error) {
	return call[Shift](ctx, c, Request{Method: http.MethodPut, Path: "/v1/shifts/check?dry_run=true", Body: &shift})
}
