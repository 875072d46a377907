package client

// This file holds the calls of someone who oversees a pool. An observer answers them, and so does any node.

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"time"
)

// Coverage says how much of a period an answer rests on.
type Coverage struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
	// Gaps are the parts of which the node has no record, such as the present minute.
	Gaps []Gap `json:"gaps"`
	// Incomplete lists the providers of which some holdings are left out, as History.Dropped and HistoryPage.Incomplete do.
	Incomplete []string `json:"incomplete,omitempty"`
	// Proved says that the node has a majority's signatures on every minute outside the gaps. History returns them.
	Proved bool `json:"proved"`
}

// Gap is a time of which there is no record.
type Gap struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
}

// Period says who held an area during a period. Its holdings have no Leaf or Path, and their times may span many minutes.
type Period struct {
	Coverage
	Holdings []Holding `json:"holdings"`
	Next     string    `json:"next,omitempty"`
}

// Activity is what each provider did in a period.
type Activity struct {
	Coverage
	Providers []ProviderActivity `json:"providers"`
}

// ProviderActivity counts one provider's reservations that held sky in a period, each once.
type ProviderActivity struct {
	Provider string `json:"provider"`
	Flights  int    `json:"flights"`
	// Activated counts those that may have been in the air, and the next two those that were ever in that state.
	Activated     int `json:"activated"`
	Nonconforming int `json:"nonconforming"`
	Contingent    int `json:"contingent"`
	// ActiveS is the time for which they may have been in the air, and OffNominalS the part that was nonconforming or contingent.
	ActiveS     float64       `json:"active_s"`
	OffNominalS float64       `json:"off_nominal_s"`
	Priorities  []PriorityUse `json:"priorities"`
}

// PriorityUse counts the flights whose highest priority was this.
type PriorityUse struct {
	Priority int `json:"priority"`
	Flights  int `json:"flights"`
}

// HistoryDuring returns every version that held an area in a period. The area has no times of its own.
// It needs an observer's credential, or the provider's.
func (c *Client) HistoryDuring(ctx context.Context, from, until time.Time, area Area) (*Period, error) {
	body := struct {
		From  time.Time `json:"from"`
		Until time.Time `json:"until"`
		Area  Area      `json:"area"`
	}{from, until, area}
	for all := new(Period); ; {
		page, err := longRead[Period](ctx, c, Request{Method: http.MethodPost, Path: withPage("/v1/history/period", all.Next), Body: body})
		if err == nil {
			err = all.Add(page)
		}
		if err != nil {
			return nil, err
		} else if all.Next == "" {
			return all, nil
		}
	}
}

// Add takes in another answer for the same period. The first one's gaps stand, so it fails if the other has a gap outside those.
func (p *Period) Add(more *Period) error {
	if p.From.IsZero() {
		*p = *more
		return nil
	}
	for _, gap := range more.Gaps {
		if !slices.ContainsFunc(p.Gaps, func(known Gap) bool { return !known.From.After(gap.From) && !known.Until.Before(gap.Until) }) {
			return errors.New("the record of that period changed while it was being read; ask again")
		}
	}
	p.Holdings, p.Next, p.Proved = append(p.Holdings, more.Holdings...), more.Next, p.Proved && more.Proved
	p.Incomplete = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.Incomplete, more.Incomplete))))
	return nil
}

// Activity returns each provider's flights, priorities and conformance in a period. It needs an observer's credential, or the provider's.
func (c *Client) Activity(ctx context.Context, from, until time.Time) (*Activity, error) {
	return longRead[Activity](ctx, c, Request{Method: http.MethodPost, Path: "/v1/history/activity", Body: map[string]time.Time{"from": from, "until": until}})
}

// Restrictions yields every restriction that is in force or to come. authority may be empty, for all of them.
func (c *Client) Restrictions(ctx context.Context, authority string) iter.Seq2[Reservation, error] {
	path := "/v1/restrictions"
	if authority != "" {
		path += "?authority=" + url.QueryEscape(authority)
	}
	type list struct {
		Reservations []Reservation `json:"reservations"`
		Next         string        `json:"next"`
	}
	return pages(ctx, c, path, func(l *list) ([]Reservation, string) { return l.Reservations, l.Next })
}

// longRead is call for a read that may take as long as the node keeps answering.
func longRead[T any](ctx context.Context, c *Client, request Request) (*T, error) {
	request, body, err := c.prepare(ctx, request)
	if err != nil {
		return nil, err
	}
	out := new(T)
	err = c.retry(ctx, request, func(ctx context.Context, at *node) (int, error) {
		ctx, stop := c.whileAlive(ctx, at)
		defer stop()
		return c.ask(ctx, at, request, body, out)
	})
	if err != nil {
		return nil, err
	}
	return out, nil
}
