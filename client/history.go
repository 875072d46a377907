package client

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"net/http"
	"slices"
	"time"
)

// History says who held an area at a past time. "airpact history verify" checks it offline.
type History struct {
	At       time.Time `json:"at"`
	Holdings []Holding `json:"holdings"`
	// Dropped lists the providers whose holdings of that time are left out, since they took most of the node's room for history.
	Dropped []string `json:"dropped,omitempty"`
	// Proved says that a majority of the present charter's providers have signed Proof.
	Proved bool        `json:"proved"`
	Proof  HistoryPage `json:"proof"`
	Next   string      `json:"next,omitempty"`
}

// Holding is one version of a reservation, restriction or hazard, with all its volumes.
type Holding struct {
	ID        string   `json:"id"`
	Kind      string   `json:"kind"`
	Provider  string   `json:"provider"`
	Priority  int      `json:"priority"`
	State     string   `json:"state"`
	Token     string   `json:"token"`
	Custodian string   `json:"custodian"`
	Volumes   []Volume `json:"volumes"`
	// From and Until say when it was in force, within the minute that the proof covers.
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
	// FromLatest and UntilLatest are set if that change waited out a stall of the log, or the version was too brief
	// to be dated. It then came between From and FromLatest, or went between Until and UntilLatest.
	FromLatest  time.Time `json:"from_latest,omitzero"`
	UntilLatest time.Time `json:"until_latest,omitzero"`
	// InDoubt says that the time which was asked about lies in such a span, so it may not have been in force then.
	InDoubt bool `json:"in_doubt,omitzero"`
	// Coarse is set in place of Volumes if it stands for a flight's brief plans in a burst of changes. It is then always InDoubt.
	Coarse *Bounds `json:"coarse,omitempty"`
	// Leaf and Path lead from it to the proof's Root.
	Leaf int64    `json:"leaf"`
	Path [][]byte `json:"path"`
}

// Bounds is a box in degrees, and in metres above the ellipsoid. East is less than West if it crosses the antimeridian.
type Bounds struct {
	West     float64 `json:"west"`
	South    float64 `json:"south"`
	East     float64 `json:"east"`
	North    float64 `json:"north"`
	FloorM   float64 `json:"floor_m"`
	CeilingM float64 `json:"ceiling_m"`
}

// HistoryPage is what providers signed about one minute of the whole pool's sky.
type HistoryPage struct {
	Format int       `json:"format"`
	Pool   string    `json:"pool"`
	From   time.Time `json:"from"`
	Until  time.Time `json:"until"`
	// Root is the Merkle root of that many Holdings.
	Holdings int64  `json:"holdings"`
	Root     []byte `json:"root"`
	// Incomplete lists providers that replaced so many plans in this minute that some are coarse, or before pool version 6 left out.
	Incomplete []string `json:"incomplete,omitempty"`
	// SetBacks is how often pool time had been set back after running ahead. Times can then come twice.
	SetBacks int `json:"set_backs,omitzero"`
	// Whole, BodyBytes and BodySum describe the page as nodes store it.
	Whole     bool   `json:"whole"`
	BodyBytes int64  `json:"body_bytes"`
	BodySum   []byte `json:"body_sum"`
	// CharterVersion says which charter lists the signers' keys. It is not signed.
	CharterVersion uint64      `json:"charter_version"`
	Signatures     []Signature `json:"signatures"`
}

// Signature is one node's.
type Signature struct {
	Node      string `json:"node"`
	Signature []byte `json:"signature"`
}

// History returns all that held an area at a time. The area has no times of its own.
func (c *Client) History(ctx context.Context, at time.Time, area Area) (*History, error) {
	body := struct {
		At   time.Time `json:"at"`
		Area Area      `json:"area"`
	}{at, area}
	for all := new(History); ; {
		page, err := call[History](ctx, c, Request{Method: http.MethodPost, Path: withPage("/v1/history", all.Next), Body: body})
		if err != nil {
			return nil, err
		}
		if err := all.Add(page); err != nil {
			return nil, err
		}
		if all.Next == "" {
			return all, nil
		}
	}
}

// Add takes in another answer for the same time, which may be from another node. The newer proof then stands
// for both, so it fails if they are from different records, as when a fork has undone the first.
func (h *History) Add(more *History) error {
	if h.Proof.Root != nil && !bytes.Equal(h.Proof.Root, more.Proof.Root) {
		return errors.New("the record of that time changed while it was being read; ask again")
	}
	earlier := *h
	*h = *more
	h.Holdings = slices.Concat(earlier.Holdings, more.Holdings)
	h.Dropped = slices.Compact(slices.Sorted(slices.Values(slices.Concat(earlier.Dropped, more.Dropped))))
	return nil
}

// Step is one thing that happened to a flight.
type Step struct {
	// At is the pool's time. An "unrecorded" step has none.
	At time.Time `json:"at,omitzero"`
	// AtLatest is set if the pool's clocks disagreed, its log stalled, or a flag was found late. The step was then taken between At and this.
	AtLatest time.Time `json:"at_latest,omitzero"`
	// Event is filed, changed, activated, handoff, nonconforming, contingent, recovered, flagged,
	// ended or cancelled. It is unrecorded where steps were taken that the provider has no record of.
	Event string `json:"event"`
	// State, Token, Custodian and Priority are the flight's after the step.
	State     string `json:"state,omitempty"`
	Token     string `json:"token,omitempty"`
	Custodian string `json:"custodian,omitempty"`
	Priority  int    `json:"priority,omitzero"`
	// Volumes are those of a new plan.
	Volumes []Volume `json:"volumes,omitempty"`
	// Flag is what a flagged step found in conflict.
	Flag *Flag `json:"flag,omitempty"`
}

// Timeline is a page of a flight's steps.
type Timeline struct {
	Steps []Step `json:"steps"`
	Next  string `json:"next,omitempty"`
}

// Timeline yields a flight's steps, oldest first.
func (c *Client) Timeline(ctx context.Context, flight string) iter.Seq2[Step, error] {
	return c.timeline(ctx, flightPath(flight))
}

// ReservationTimeline is Timeline for any of the provider's flights, by its reservation. It needs the provider's credential, or a regulator's.
func (c *Client) ReservationTimeline(ctx context.Context, id string) iter.Seq2[Step, error] {
	return c.timeline(ctx, reservationPath(id))
}

func (c *Client) timeline(ctx context.Context, path string) iter.Seq2[Step, error] {
	return pages(ctx, c, path+"/timeline", func(l *Timeline) ([]Step, string) { return l.Steps, l.Next })
}
