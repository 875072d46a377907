package client

import (
	"context"
	"net/http"
	"time"
)

// Receipt is the signed word of a majority of providers that they recorded a
// reservation. It holds nothing that rivals do not know already, and "airpact
// receipt verify" checks it offline.
type Receipt struct {
	Format      int    `json:"format"`
	Pool        string `json:"pool"`
	Reservation string `json:"reservation"`
	Kind        string `json:"kind"`
	// Provider owns the reservation.
	Provider string   `json:"provider"`
	Priority int      `json:"priority"`
	Token    string   `json:"token"`
	Volumes  []Volume `json:"volumes"`
	// Assurance is Certified or Majority. Receipts of format 1 have none.
	Assurance string `json:"assurance,omitempty"`
	// CharterVersion says which charter lists the witnesses' keys. It is not signed.
	CharterVersion uint64    `json:"charter_version"`
	Witnesses      []Witness `json:"witnesses"`
}

// Witness is one node's signature on a Receipt.
type Witness struct {
	Node string `json:"node"`
	// At is the pool time at which the node saw the reservation in force.
	At        time.Time `json:"at"`
	Signature []byte    `json:"signature"`
}

// FlightReceipt fetches a receipt for the present plan of a flight that is still open.
func (c *Client) FlightReceipt(ctx context.Context, id string) (*Receipt, error) {
	return call[Receipt](ctx, c, Request{Method: http.MethodGet, Path: flightPath(id) + "/receipt"})
}

// ReservationReceipt fetches a receipt for any live entry that the provider owns.
func (c *Client) ReservationReceipt(ctx context.Context, id string) (*Receipt, error) {
	return call[Receipt](ctx, c, Request{Method: http.MethodGet, Path: reservationPath(id) + "/receipt"})
}
