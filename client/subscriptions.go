package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"time"
)

// SubscriptionRequest creates, changes or renews a subscription.
type SubscriptionRequest struct {
	Area Area `json:"area"`
	// LifetimeS is how long it lasts unless it is put again. The default is a day.
	LifetimeS float64 `json:"lifetime_s,omitempty"`
}

// Subscription is a standing interest in an area, private to its operator.
type Subscription struct {
	ID      string    `json:"id"`
	Area    Area      `json:"area"`
	Expires time.Time `json:"expires"`
	// Unconfirmed says that it came from a backup, and may have been moved or removed since. It lapses within an hour unless it is put again.
	Unconfirmed bool `json:"unconfirmed,omitzero"`
}

// SubscriptionList is one page of the caller's subscriptions.
type SubscriptionList struct {
	Subscriptions []Subscription `json:"subscriptions"`
	Next          string         `json:"next,omitempty"`
}

func subscriptionPath(id string) string { return "/v1/subscriptions/" + url.PathEscape(id) }

// Subscribe creates, changes or renews a subscription.
func (c *Client) Subscribe(ctx context.Context, id string, want SubscriptionRequest) (*Subscription, error) {
	return call[Subscription](ctx, c, Request{Method: http.MethodPut, Path: subscriptionPath(id), Body: &want})
}

// Unsubscribe removes a subscription.
func (c *Client) Unsubscribe(ctx context.Context, id string) error {
	return c.remove(ctx, subscriptionPath(id))
}

// Subscriptions yields the caller's subscriptions. An error ends the sequence.
func (c *Client) Subscriptions(ctx context.Context) iter.Seq2[Subscription, error] {
	return pages(ctx, c, "/v1/subscriptions", func(l *SubscriptionList) ([]Subscription, string) { return l.Subscriptions, l.Next })
}
