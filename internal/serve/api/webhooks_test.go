package api

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

// testReceiver is the address of a server that takes every message, and runs until the tests end.
var testReceiver = sync.OnceValue(func() string {
	return httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).URL
})

func allowWebhooks(hosts ...string) try {
	return func(ctx context.Context, c *client.Client) error { return errOf(c.SetWebhookHosts(ctx, hosts...)) }
}

func putWebhook(ctx context.Context, c *client.Client) error {
	return errOf(c.PutWebhook(ctx, "w", client.WebhookRequest{URL: testReceiver()}))
}

func deleteWebhook(ctx context.Context, c *client.Client) error { return c.DeleteWebhook(ctx, "w") }

func TestAnOperatorManagesOnlyItsOwnWebhooksAtAllowedHosts(t *testing.T) {
	t.Parallel()
	n, ctx := serveOne(t), t.Context()
	host := strings.TrimPrefix(testReceiver(), "http://")
	failure(t, 403, putWebhook(ctx, n.operator))
	failure(t, 403, allowWebhooks(host)(ctx, n.operator))
	failure(t, 403, errOf(n.operator.WebhookHosts(ctx)))
	for _, bad := range []string{"", ":80", testReceiver(), "*.test", "a.test/x", "ann@a.test"} {
		failure(t, 400, allowWebhooks(bad)(ctx, n.owner))
	}
	require.NoError(t, allowWebhooks(host)(ctx, n.owner))
	for _, bad := range []string{"", host, "ftp://" + host, "http://ann:pw@" + host, testReceiver() + strings.Repeat("/", 2048)} {
		failure(t, 400, errOf(n.operator.PutWebhook(ctx, "w", client.WebhookRequest{URL: bad})))
	}

	want := client.WebhookRequest{URL: testReceiver()}
	secrets := map[string]bool{}
	for i := range 7 {
		put, err := n.operator.PutWebhook(ctx, fmt.Sprint(i%5), want)
		require.NoError(t, err)
		secrets[put.Secret] = true
	}
	require.Len(t, secrets, 5, "each has a secret of its own, and keeps it")
	failure(t, 403, putWebhook(ctx, n.operator))

	failure(t, 404, errOf(n.emergency.Webhook(ctx, "0")))
	require.NoError(t, n.emergency.DeleteWebhook(ctx, "0"))
	require.NoError(t, n.operator.DeleteWebhook(ctx, "1"))
	list, err := n.operator.Webhooks(ctx)
	require.NoError(t, err)
	require.Len(t, list.Webhooks, 4)
	read, err := n.operator.Webhook(ctx, "0")
	require.NoError(t, err)
	require.Equal(t, []string{want.URL, ""}, []string{read.URL, read.Secret})

	watcher, err := n.owner.IssueCredential(ctx, client.CredentialRequest{Operator: "acme", ReadOnly: true})
	require.NoError(t, err)
	failure(t, 403, putWebhook(ctx, n.owner.WithToken(watcher.Token)))
}

func TestAWebhookMessageIsAsTheOpenAPIFileSays(t *testing.T) {
	t.Parallel()
	bodies := make(chan []byte, 1000)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil && strings.Contains(string(body), "restriction") {
			bodies <- body
		}
	}))
	t.Cleanup(receiver.Close)
	n, ctx := serveOne(t), t.Context()
	require.NoError(t, allowWebhooks(receiver.Listener.Addr().String())(ctx, n.owner))
	require.NoError(t, errOf(n.operator.PutWebhook(ctx, "w", client.WebhookRequest{URL: receiver.URL})))
	file(t, n.operator, "f", plan(pad(0)))
	require.NoError(t, restrict(ctx, n.owner))
	select {
	case body := <-bodies:
		var message any
		require.NoError(t, json.Unmarshal(body, &message))
		doc, _ := spec()
		require.NoError(t, doc.Components.Schemas["WebhookMessage"].Value.VisitJSON(message))
	case <-time.After(2 * time.Minute):
		t.Fatal("the flag never came")
	}
}
