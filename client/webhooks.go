package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// WebhookRequest registers a webhook.
type WebhookRequest struct {
	URL string `json:"url"`
}

// Webhook is an address to which a provider posts the state and flags of one operator's flights.
type Webhook struct {
	ID  string `json:"id"`
	URL string `json:"url"`
	// Secret verifies its messages, in any Standard Webhooks library. Only PutWebhook gives it.
	Secret string `json:"secret,omitempty"`
	// Stopped says why nothing is being sent, if that is so.
	Stopped string `json:"stopped,omitempty"`
	// Expires is when it lapses unless it is put again. Only one that a login has put does so.
	Expires time.Time `json:"expires,omitzero"`
	// Backlog is how many flights are known to wait for the receiver.
	Backlog       int            `json:"backlog"`
	LastDelivered time.Time      `json:"last_delivered,omitzero"`
	LastFailure   WebhookFailure `json:"last_failure,omitzero"`
}

// WebhookFailure is a try that the receiver did not take.
type WebhookFailure struct {
	Time   time.Time `json:"time"`
	Reason string    `json:"reason"`
}

// WebhookList is all of an operator's webhooks.
type WebhookList struct {
	Webhooks []Webhook `json:"webhooks"`
}

// WebhookHosts are those to which a provider lets webhooks go.
//
// Webhooks give an operator its news with no open stream. There are no hosts at first, because an operator could
// otherwise have a node call any address. Add each host that an operator shows to be its own. See journal/webhooks.md.
type WebhookHosts struct {
	// Hosts are names or addresses. One with no port stands for every port.
	Hosts []string `json:"hosts"`
	// Unconfirmed says that these came from a backup. Nothing is sent until they are set again.
	Unconfirmed bool `json:"unconfirmed,omitzero"`
}

// WebhookFlightsChanged is the Type of a WebhookMessage.
const WebhookFlightsChanged = "flights.changed"

// WebhookMessage is the body that a receiver gets.
type WebhookMessage struct {
	Type string `json:"type"`
	// Timestamp is when the flights were read. A retry leaves it as it was.
	Timestamp time.Time   `json:"timestamp"`
	Data      WebhookData `json:"data"`
}

// WebhookData says where some flights stand.
type WebhookData struct {
	Webhook string `json:"webhook"`
	// Sequence rises with each message. Ignore one that is not above the last that you took.
	Sequence int64 `json:"sequence"`
	// Gap says that flights may have passed through states or flags that will not be sent.
	Gap     bool         `json:"gap"`
	Flights []FlightNews `json:"flights"`
}

func webhookPath(id string) string { return "/v1/webhooks/" + url.PathEscape(id) }

// PutWebhook registers or replaces a webhook, which is then sent every live flight.
func (c *Client) PutWebhook(ctx context.Context, id string, want WebhookRequest) (*Webhook, error) {
	return call[Webhook](ctx, c, Request{Method: http.MethodPut, Path: webhookPath(id), Body: &want})
}

// Webhook reads one of the caller's webhooks.
func (c *Client) Webhook(ctx context.Context, id string) (*Webhook, error) {
	return call[Webhook](ctx, c, Request{Method: http.MethodGet, Path: webhookPath(id)})
}

// Webhooks lists the caller's webhooks.
func (c *Client) Webhooks(ctx context.Context) (*WebhookList, error) {
	return call[WebhookList](ctx, c, Request{Method: http.MethodGet, Path: "/v1/webhooks"})
}

// DeleteWebhook removes a webhook, if there is one.
func (c *Client) DeleteWebhook(ctx context.Context, id string) error {
	return c.remove(ctx, webhookPath(id))
}

// WebhookHosts reads the hosts that webhooks may use. It needs the provider's own credential.
func (c *Client) WebhookHosts(ctx context.Context) (*WebhookHosts, error) {
	return call[WebhookHosts](ctx, c, Request{Method: http.MethodGet, Path: "/v1/webhook-hosts"})
}

// SetWebhookHosts replaces them, for webhooks old and new.
func (c *Client) SetWebhookHosts(ctx context.Context, hosts ...string) (*WebhookHosts, error) {
	return call[WebhookHosts](ctx, c, Request{Method: http.MethodPut, Path: "/v1/webhook-hosts", Body: &WebhookHosts{Hosts: append([]string{}, hosts...)}})
}
