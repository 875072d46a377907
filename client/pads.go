package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// CodePadClosed is the code of a refusal by a registered pad.
const CodePadClosed = "pad_closed"

// PadRequest describes a pad: a cylinder of up to 50 m in radius and 60 m in height, in its provider's region.
// Every provider sees all of it.
type PadRequest struct {
	Circle   Circle  `json:"circle"`
	FloorM   float64 `json:"floor_m"`
	CeilingM float64 `json:"ceiling_m"`
	// Guests are the ids of the other providers that may use it.
	Guests []string `json:"guests,omitempty"`
	// Group, unless it is 0, keeps out those of the provider's own operators whose PadGroups lack it.
	Group int `json:"group,omitzero"`
	// Datum is as in a Volume.
	*Datum
}

// Pad is a registered pad. Others' plans of priority 0 stay out of it.
type Pad struct {
	ID       string `json:"id"`
	Provider string `json:"provider"`
	PadRequest
	// Assurance is Certified or Majority in the answer to its registration.
	Assurance string `json:"assurance,omitempty"`
}

// PadList holds every provider's pads, the oldest first.
type PadList struct {
	Pads []Pad `json:"pads"`
	// Undone lists the ids of this provider's pads whose last registration or removal the pool has undone.
	Undone []string `json:"undone,omitempty"`
}

// Outranking counts what the plans of the provider By have outranked of the provider Of.
type Outranking struct {
	By string `json:"by"`
	Of string `json:"of"`
	// Plans counts the filings and changes that did it, and Flights and Pads what they outranked.
	Plans   int64 `json:"plans"`
	Flights int64 `json:"flights"`
	Pads    int64 `json:"pads"`
	// Latest is the reservation that did it last.
	Latest     string    `json:"latest"`
	LatestTime time.Time `json:"latest_time"`
}

// OutrankingList has an entry for each pair of providers of which one has outranked the other.
type OutrankingList struct {
	Outrankings []Outranking `json:"outrankings"`
}

func padPath(id string) string { return "/v1/pads/" + url.PathEscape(id) }

// Pads returns every provider's pads.
func (c *Client) Pads(ctx context.Context) (*PadList, error) {
	return call[PadList](ctx, c, Request{Method: http.MethodGet, Path: "/v1/pads"})
}

// PutPad registers or replaces a pad under a UUID. This and the calls below need the provider's own credential.
func (c *Client) PutPad(ctx context.Context, id string, pad PadRequest) (*Pad, error) {
	return call[Pad](ctx, c, Request{Method: http.MethodPut, Path: padPath(id), Body: &pad})
}

// DeletePad removes a pad, if the provider has it.
func (c *Client) DeletePad(ctx context.Context, id string) error { return c.remove(ctx, padPath(id)) }

// Outrankings says how often each provider has outranked each.
func (c *Client) Outrankings(ctx context.Context) (*OutrankingList, error) {
	return call[OutrankingList](ctx, c, Request{Method: http.MethodGet, Path: "/v1/outrankings"})
}
