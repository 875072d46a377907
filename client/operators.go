package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"strconv"
)

// Limits bound what one operator may take. In an answer, 0 means no limit. In a
// request, 0 leaves that limit at its default.
type Limits struct {
	// HeldKm2Hours limits area times duration, summed over its live flights.
	HeldKm2Hours int `json:"held_km2_hours,omitempty"`
	// VolumeKm2 limits the area of any one volume of a flight.
	VolumeKm2 int `json:"volume_km2,omitempty"`
	// Flights limits its live flights.
	Flights       int `json:"flights,omitempty"`
	Subscriptions int `json:"subscriptions,omitempty"`
	// StoredMiB limits the size of its live flights' plans.
	StoredMiB int `json:"stored_mib,omitempty"`
	// FiledMiBPerDay limits the plans and details that it files, which are kept after a flight closes.
	FiledMiBPerDay int `json:"filed_mib_per_day,omitempty"`
	// Streams and RequestsPerSecond are counted at each node.
	Streams           int `json:"streams,omitempty"`
	RequestsPerSecond int `json:"requests_per_second,omitempty"`
}

// Unbounded returns the highest limits that a provider can set, for an operator that stands for many.
func Unbounded() Limits {
	return Limits{MaxLimit, MaxLimit, MaxLimit, MaxLimit, MaxLimit, MaxLimit, MaxLimit, MaxLimit}
}

// MaxLimit is the highest value of any limit.
const MaxLimit = 1_000_000_000

// OperatorSettings are what a provider decides about one of its operators.
type OperatorSettings struct {
	Limits Limits `json:"limits"`
	// Suspended stops it from filing, changing and activating flights on the ground.
	Suspended bool `json:"suspended"`
	// PadGroups are the groups of the provider's pads that it may use. If this is nil, they stay as they are.
	PadGroups []int `json:"pad_groups,omitempty"`
}

// OperatorChange has those of an operator's settings that are to change.
type OperatorChange struct {
	Limits    LimitsChange `json:"limits"`
	Suspended *bool        `json:"suspended,omitzero"`
	PadGroups *[]int       `json:"pad_groups,omitzero"`
}

// LimitsChange is Limits in which nil leaves a limit as it is.
type LimitsChange struct {
	HeldKm2Hours      *int `json:"held_km2_hours,omitzero"`
	VolumeKm2         *int `json:"volume_km2,omitzero"`
	Flights           *int `json:"flights,omitzero"`
	Subscriptions     *int `json:"subscriptions,omitzero"`
	StoredMiB         *int `json:"stored_mib,omitzero"`
	FiledMiBPerDay    *int `json:"filed_mib_per_day,omitzero"`
	Streams           *int `json:"streams,omitzero"`
	RequestsPerSecond *int `json:"requests_per_second,omitzero"`
}

// Usage is what an operator's live flights count for against its limits.
type Usage struct {
	Flights      int     `json:"flights"`
	HeldKm2Hours float64 `json:"held_km2_hours"`
	StoredMiB    float64 `json:"stored_mib"`
}

// Operator is one of a provider's operators, as that provider sees it.
type Operator struct {
	Name string `json:"name"`
	// Limits are those in force, and Chosen those of them that the provider has set.
	Limits    Limits `json:"limits"`
	Chosen    Limits `json:"chosen"`
	Suspended bool   `json:"suspended"`
	PadGroups []int  `json:"pad_groups,omitempty"`
	Usage     Usage  `json:"usage"`
}

// OperatorList is one page of a provider's operators.
type OperatorList struct {
	Operators []Operator `json:"operators"`
	Next      string     `json:"next,omitempty"`
}

// Ownership says whose flight a reservation is. Operator and the flight's ID
// are empty if the provider's book has lost them.
type Ownership struct {
	Operator string `json:"operator"`
	Flight   Flight `json:"flight"`
}

func operatorPath(name string) string { return "/v1/operators/" + url.PathEscape(name) }

// Operators yields the provider's operators, by name. This and the calls below need the provider's own credential.
func (c *Client) Operators(ctx context.Context) iter.Seq2[Operator, error] {
	return pages(ctx, c, "/v1/operators", func(l *OperatorList) ([]Operator, string) { return l.Operators, l.Next })
}

// Operator reads one operator's limits and usage. An operator may read its own.
func (c *Client) Operator(ctx context.Context, name string) (*Operator, error) {
	return call[Operator](ctx, c, Request{Method: http.MethodGet, Path: operatorPath(name)})
}

// SetOperator replaces an operator's settings, at every node of the provider.
func (c *Client) SetOperator(ctx context.Context, name string, settings OperatorSettings) (*Operator, error) {
	type limits struct {
		Limits
		// A node keeps these two as they were if they are left out.
		StoredMiB      int `json:"stored_mib"`
		FiledMiBPerDay int `json:"filed_mib_per_day"`
	}
	body := struct {
		Limits    limits `json:"limits"`
		Suspended bool   `json:"suspended"`
		PadGroups []int  `json:"pad_groups,omitzero"`
	}{limits{settings.Limits, settings.Limits.StoredMiB, settings.Limits.FiledMiBPerDay}, settings.Suspended, settings.PadGroups}
	return call[Operator](ctx, c, Request{Method: http.MethodPut, Path: operatorPath(name), Body: &body})
}

// ChangeOperator changes some of an operator's settings, and undoes no colleague's change to the others.
func (c *Client) ChangeOperator(ctx context.Context, name string, change OperatorChange) (*Operator, error) {
	return call[Operator](ctx, c, Request{Method: http.MethodPatch, Path: operatorPath(name), Body: &change})
}

// OperatorFlights yields an operator's flights, or only the live ones.
func (c *Client) OperatorFlights(ctx context.Context, name string, live bool) iter.Seq2[Flight, error] {
	return pages(ctx, c, operatorPath(name)+"/flights?live="+strconv.FormatBool(live), flightsOf)
}

// Whose says which of the provider's flights holds, or held, a reservation.
func (c *Client) Whose(ctx context.Context, reservation string) (*Ownership, error) {
	return call[Ownership](ctx, c, Request{Method: http.MethodGet, Path: reservationPath(reservation) + "/flight"})
}

// CancelFlightOf cancels whichever of the provider's flights holds a reservation.
// One that may be in the air is cancelled only if token is its current one.
func (c *Client) CancelFlightOf(ctx context.Context, reservation, token string) (*Ownership, error) {
	return call[Ownership](ctx, c, Request{Method: http.MethodDelete, Path: reservationPath(reservation) + "/flight", IfMatch: token})
}
