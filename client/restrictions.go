package client

// This file holds an authority's calls.

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"strings"
)

// RestrictionRequest closes volumes to new flights. Only an authority named in
// the charter may send one. Every provider sees all of it.
type RestrictionRequest struct {
	Volumes []Volume `json:"volumes"`
	Reason  string   `json:"reason,omitempty"`
	// Permanent makes each volume that has no End last until the restriction is lifted.
	Permanent bool `json:"permanent,omitzero"`
	// Admits are the reservations that it lets in. Obstacles.Reservation names a flight's before it is cleared.
	Admits []string `json:"admits,omitempty"`
}

func restrictionPath(id string) string { return "/v1/restrictions/" + url.PathEscape(id) }

// PutRestriction publishes a restriction under a UUID. token is "" for a new
// restriction, and its current token for a change.
func (c *Client) PutRestriction(ctx context.Context, id, token string, closed RestrictionRequest) (*Reservation, error) {
	return call[Reservation](ctx, c, Request{Method: http.MethodPut, Path: restrictionPath(id) + c.demand, IfMatch: token, Body: &closed})
}

// DeleteRestriction lifts a restriction.
func (c *Client) DeleteRestriction(ctx context.Context, id string) error {
	return c.remove(ctx, restrictionPath(id)+c.demand)
}

// LiftRestriction is DeleteRestriction for a caller that wants the last version, with the Assurance of its lifting.
func (c *Client) LiftRestriction(ctx context.Context, id string) (*Reservation, error) {
	return call[Reservation](ctx, c, Request{Method: http.MethodDelete, Path: restrictionPath(id) + c.demand})
}

// Admit lets a reservation into a restriction or, if admitted is false, no longer does.
func (c *Client) Admit(ctx context.Context, restriction, reservation string, admitted bool) (*Reservation, error) {
	request := Request{Method: http.MethodDelete, Path: restrictionPath(restriction) + "/admits/" + url.PathEscape(reservation) + c.demand}
	if admitted {
		request.Method = http.MethodPut
	}
	return call[Reservation](ctx, c, request)
}

// What an import does with a zone.
const (
	ZoneAdded     = "added"
	ZoneChanged   = "changed"
	ZoneUnchanged = "unchanged"
	ZoneLifted    = "lifted"
	// ZoneSkipped is a zone of the file that closes nothing.
	ZoneSkipped = "skipped"
)

// Imported lists, by name, every zone of a file and every zone that it lifted.
type Imported struct {
	Zones []ImportedZone `json:"zones"`
	// Assurance is Certified or Majority. A dry run has none.
	Assurance string `json:"assurance,omitempty"`
}

// ImportedZone is what became of one zone.
type ImportedZone struct {
	Zone        string `json:"zone"`
	Restriction string `json:"restriction,omitempty"`
	Change      string `json:"change"`
	// Notes say why it was skipped, or why more is closed than the file says.
	Notes []string `json:"notes,omitempty"`
}

// ImportOptions may all be left out.
type ImportOptions struct {
	// DryRun changes nothing.
	DryRun bool
	// GroundElevationM and GeoidM are as in Datum, and hold for every zone.
	GroundElevationM []float64
	GeoidM           *float64
}

// ImportGeozones makes an ED-318 or ED-269 file the whole of a named set of the
// authority's zones. It may take as long as the node keeps answering.
func (c *Client) ImportGeozones(ctx context.Context, set string, file []byte, options ImportOptions) (*Imported, error) {
	query := url.Values{"dry_run": {fmt.Sprint(options.DryRun)}}
	if ground := options.GroundElevationM; len(ground) == 2 {
		query.Set("ground_elevation_m", fmt.Sprintf("%v,%v", ground[0], ground[1]))
	} else if ground != nil {
		return nil, fmt.Errorf("%w: GroundElevationM must be the lowest and the highest", errMalformed)
	}
	if options.GeoidM != nil {
		query.Set("geoid_m", fmt.Sprint(*options.GeoidM))
	}
	return c.sendGeozones(ctx, Request{Method: http.MethodPut, Path: "/v1/geozones/" + url.PathEscape(set) + "?" + query.Encode(), Body: file})
}

// LiftGeozones lifts every zone of a set.
func (c *Client) LiftGeozones(ctx context.Context, set string) (*Imported, error) {
	return c.sendGeozones(ctx, Request{Method: http.MethodDelete, Path: "/v1/geozones/" + url.PathEscape(set)})
}

func (c *Client) sendGeozones(ctx context.Context, request Request) (*Imported, error) {
	var done Imported
	request.isImport = true
	request, file, _ := c.prepare(ctx, request) // A file needs no encoding.
	placed := false
	err := c.retry(ctx, request, func(at *node) (int, error) {
		ctx, stop := c.whileAlive(ctx, at)
		defer stop()
		if !placed {
			if status, err := c.renewBasis(ctx, at, request.Path); err != nil {
				return status, err
			}
			placed = true
		}
		return c.ask(ctx, at, request, file, &done)
	})
	if err != nil {
		return nil, err
	}
	return &done, nil
}

// renewBasis comes before an import's first try. That try's basis is its place among the set's editions, so it must be
// from after every change that has been answered. The refusal of a dry run with no file and no basis bears such a one.
func (c *Client) renewBasis(ctx context.Context, at *node, path string) (int, error) {
	set, _, _ := strings.Cut(path, "?")
	probe := Request{Method: http.MethodPut, Path: set + "?dry_run=true", tries: &tries{call: rand.Text(), asks: true}}
	response, err := c.open(ctx, at, probe, http.NoBody) //nolint:bodyclose // readAnswer closes it.
	if err != nil {
		return 0, err
	}
	c.basis.learn(response.Header)
	status, err := readAnswer(response, nil)
	if status < http.StatusTooManyRequests { // Any other refusal will meet the import too.
		return status, nil
	}
	return status, err
}
