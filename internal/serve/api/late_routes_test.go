package api

import (
	"bytes"
	"context"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/oauth2-proxy/mockoidc"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
)

// then is the order in which a try is lost, is repeated, and is followed by a request that it would undo.
func then(first, second try) lateOrder {
	return func(t *testing.T, c *client.Client, lose func(try)) {
		lose(first)
		require.NoError(t, first(t.Context(), c))
		require.NoError(t, second(t.Context(), c))
	}
}

func send(method, path string, body any) try {
	return func(ctx context.Context, c *client.Client) error {
		return c.Do(ctx, client.Request{Method: method, Path: path, Body: body}, nil)
	}
}

func sendWithPasses(f *client.Flight, at map[string]any) try {
	return func(ctx context.Context, c *client.Client) error {
		at["reservation"], at["pass"] = f.Reservation, f.Pass
		return send("POST", "/v1/positions/passes", map[string]any{"reports": []any{at}})(ctx, c.WithToken(f.Reservation+"."+f.Pass))
	}
}

const lateUUID, otherUUID = "0b9e4c6e-53d1-4f0a-9a43-6f1f5d0c2a11", "7d2f1b0a-8c44-4d5e-b7a9-2e3c4f5a6b7c"

var (
	restrict   = send("PUT", "/v1/restrictions/"+lateUUID, client.RestrictionRequest{Volumes: []client.Volume{pad(0)}})
	unrestrict = send("DELETE", "/v1/restrictions/"+lateUUID, nil)
	admit      = send("PUT", "/v1/restrictions/"+lateUUID+"/admits/"+otherUUID, nil)
	unadmit    = send("DELETE", "/v1/restrictions/"+lateUUID+"/admits/"+otherUUID, nil)
)

// after is an order that needs a request before it.
func after(first try, order lateOrder) lateOrder {
	return func(t *testing.T, c *client.Client, lose func(try)) {
		require.NoError(t, first(t.Context(), c))
		order(t, c, lose)
	}
}

func importZones(pads ...int) try {
	return func(ctx context.Context, c *client.Client) error {
		return errOf(c.ImportGeozones(ctx, "land", zonesOver(pads...), client.ImportOptions{}))
	}
}

func closeRegion(below int) try {
	return func(ctx context.Context, c *client.Client) error {
		return errOf(c.PutTerms(ctx, []client.Closure{{BelowPriority: below}}))
	}
}

func suspend(suspended bool) try {
	return send("PUT", "/v1/operators/acme", client.OperatorSettings{Suspended: suspended})
}

func rotateOperator() try {
	_, r := rotation("operator", "alpha")
	return func(ctx context.Context, c *client.Client) error { return c.Rotate(ctx, r) }
}

// signedChange is an order for a change of the charter. sign makes one of two rival changes to it.
func signedChange(path string, sign func(pact *charter.Charter, which int) any) lateOrder {
	return func(t *testing.T, c *client.Client, lose func(try)) {
		var text []byte
		require.NoError(t, c.Do(t.Context(), client.Request{Method: "GET", Path: "/v1/charter"}, &text))
		pact, err := charter.Parse(text)
		require.NoError(t, err)
		lose(send("POST", path, sign(pact, 1)))
		require.NoError(t, send("POST", path, sign(pact, 2))(t.Context(), c))
	}
}

// takeOff puts the flight "f" in the air, on pad 0.
func takeOff(t *testing.T, c *client.Client) *client.Flight {
	now := pad(0)
	now.Start, now.End = time.Now().Add(-time.Minute), time.Now().Add(time.Hour)
	file(t, c, "f", plan(now))
	flight, err := c.Activate(t.Context(), "f")
	require.NoError(t, err)
	return flight
}

// thenContingent is the order in which a try about a flight in the air is lost, and the flight is then declared contingent.
func thenContingent(lost func(*client.Flight) try) lateOrder {
	return func(t *testing.T, c *client.Client, lose func(try)) {
		lose(lost(takeOff(t, c)))
		require.NoError(t, declare(client.StateContingent)(t.Context(), c))
	}
}

// thenStrays is the order in which a report from inside a plan is lost, and the drone then reports from outside it.
func thenStrays(report func(*client.Flight, any) try) lateOrder {
	return func(t *testing.T, c *client.Client, lose func(try)) {
		flight := takeOff(t, c)
		lose(report(flight, map[string]any{"point": pad(0).Circle.Center, "altitude_m": 220, "time": time.Now()}))
		require.NoError(t, report(flight, map[string]any{"point": pad(5).Circle.Center, "altitude_m": 220, "time": time.Now()})(t.Context(), c))
	}
}

// lateRestore loses a restore of a book that is unused, and so would take it. A later one is refused for its file.
func lateRestore(restore func(backup []byte) try) lateOrder {
	return func(t *testing.T, c *client.Client, lose func(try)) {
		var backup bytes.Buffer
		require.NoError(t, c.Backup(t.Context(), &backup))
		lose(restore(backup.Bytes()))
		failure(t, 400, restore(backup.Bytes()[:backup.Len()-1])(t.Context(), c))
	}
}

// otherLateOrders are for the writes that lateOrders and lateBookOrders leave out.
var otherLateOrders = map[string]lateOrder{
	"a restriction, after its retry was lifted":                  then(restrict, unrestrict),
	"a lift, after its retry and a new restriction":              after(restrict, then(unrestrict, restrict)),
	"an admission, after its retry was withdrawn":                after(restrict, then(admit, unadmit)),
	"a withdrawal, after its retry and an admission":             after(restrict, then(unadmit, admit)),
	"terms, after their retry and stricter ones":                 then(closeRegion(1), closeRegion(50)),
	"an import, after its retry and a newer edition":             then(importZones(0), importZones(0, 1)),
	"a set's lift, after its retry and an import":                then(send("DELETE", "/v1/geozones/land", nil), importZones(0)),
	"an operator's settings, after their retry and a suspension": then(suspend(false), suspend(true)),
	"a resumption, after its retry and a suspension":             then(send("PATCH", "/v1/operators/acme", client.OperatorChange{Suspended: new(false)}), suspend(true)),
	"the end of logins, after its retry and new settings": then(send("PUT", "/v1/logins", client.Logins{}), func(ctx context.Context, c *client.Client) error {
		return errOf(c.SetLogins(ctx, client.Logins{Issuer: testIssuer(), Audience: "airpact"}))
	}),
	"a shift, after its flight was shifted back":             after(send("PUT", "/v1/flights/f", plan(pad(0))), then(shiftBy("later", "f", 60), shiftBy("sooner", "f", -60))),
	"a pad, after its retry was removed":                     then(registerPad, removePad),
	"a removal of a pad, after its retry and a new one":      after(registerPad, then(removePad, registerPad)),
	"a ground stop, after its retry was lifted":              then(putStop, liftStop),
	"a lift of a ground stop, after its retry and a new one": after(putStop, then(liftStop, putStop)),
	"a webhook, after its retry was deleted":                 after(allowWebhooks("127.0.0.1"), then(putWebhook, deleteWebhook)),
	"a webhook's deletion, after its retry and a new one":    after(allowWebhooks("127.0.0.1"), then(deleteWebhook, putWebhook)),
	"hosts for webhooks, after their retry and fewer":        then(allowWebhooks("127.0.0.1"), allowWebhooks()),
	"a rotation, after another": func(t *testing.T, c *client.Client, lose func(try)) {
		lose(rotateOperator())
		require.NoError(t, rotateOperator()(t.Context(), c))
	},
	"a revocation, after its retry and a new credential": func(t *testing.T, c *client.Client, lose func(try)) {
		issued, err := c.IssueCredential(t.Context(), client.CredentialRequest{Operator: "acme"})
		require.NoError(t, err)
		then(send("DELETE", "/v1/credentials/"+issued.ID, nil), send("POST", "/v1/credentials", client.CredentialRequest{Operator: "acme"}))(t, c, lose)
	},
	"a confirmation, after its retry and a revocation": func(t *testing.T, c *client.Client, lose func(try)) {
		issued, err := c.IssueCredential(t.Context(), client.CredentialRequest{Operator: "acme"})
		require.NoError(t, err)
		then(send("POST", "/v1/credentials/"+issued.ID+"/confirm", nil), send("DELETE", "/v1/credentials/"+issued.ID, nil))(t, c, lose)
	},
	"an amendment, after another": signedChange("/v1/charter/amendments", func(pact *charter.Charter, which int) any {
		amendment := pact.Propose()
		amendment.Charter.RoundTripMS = 70 + which
		amendment.Sign("alpha", providertest.Key("alpha"))
		amendment.Sign("bravo", providertest.Key("bravo"))
		return amendment
	}),
	"an update, after another": signedChange("/v1/charter/updates", func(pact *charter.Charter, which int) any {
		update := pact.ProposeUpdate(pact.Provider("alpha"))
		update.Nodes[0].URL = "http://127.0.0.1:" + []string{"", "81", "82"}[which]
		update.Sign(providertest.Key("alpha"))
		return update
	}),
	"an end, after an alarm": thenContingent(func(*client.Flight) try { return send("POST", "/v1/flights/f/end", nil) }),
	"an end by secret, after an alarm": thenContingent(func(f *client.Flight) try {
		return func(ctx context.Context, c *client.Client) error {
			return errOf(c.EndWithSecret(ctx, f.Reservation, f.Pass, f.EndSecret))
		}
	}),
}

// statedLateOrders are for a client that states a basis. No alarm or report is held back, and nor is a cancellation of a flight that is on its plan.
var statedLateOrders = map[string]lateOrder{
	"a restore, after another": lateRestore(func(backup []byte) try {
		return func(ctx context.Context, c *client.Client) error {
			return errOf(c.Restore(ctx, bytes.NewReader(backup), restoreProof("alpha", backup)))
		}
	}),
	"a custodian's alarm, after its retry and a recovery": lateAlarm,
	"a provider's cancellation, after a change": func(t *testing.T, c *client.Client, lose func(try)) {
		flight := file(t, c, "f", plan(pad(0)))
		lose(send("DELETE", "/v1/reservations/"+flight.Reservation+"/flight", nil))
		require.NoError(t, errOf(c.Change(t.Context(), "f", flight.Token, plan(pad(1)))))
	},
	"a report, after a newer one": thenStrays(func(_ *client.Flight, at any) try { return send("POST", "/v1/flights/f/positions", at) }),
	"one of many reports, after a newer one": thenStrays(func(_ *client.Flight, at any) try {
		at.(map[string]any)["flight"] = "f"
		return send("POST", "/v1/positions", map[string]any{"reports": []any{at}})
	}),
	"one of many reports with passes, after a newer one": thenStrays(func(f *client.Flight, at any) try {
		return sendWithPasses(f, at.(map[string]any))
	}),
	"a report with a pass, after a newer one": thenStrays(func(f *client.Flight, at any) try {
		return func(ctx context.Context, c *client.Client) error {
			return send("POST", "/v1/reservations/"+f.Reservation+"/positions", at)(ctx, c.WithToken(f.Pass))
		}
	}),
}

// testIssuer is the address of an issuer of logins, which runs until the tests end.
var testIssuer = sync.OnceValue(func() string {
	issuer, err := mockoidc.Run()
	if err != nil {
		panic(err)
	}
	if _, err := issuer.Keypair.KeyID(); err != nil { // It works this out at its first use, which must not be shared.
		panic(err)
	}
	return issuer.Issuer()
})

// A new write needs a late order. A route of class Read needs none, since it can propose nothing.
func TestEveryWriteHasALateOrder(t *testing.T) {
	t.Parallel()
	lost := map[string]bool{}
	for _, orders := range []map[string]lateOrder{lateOrders, lateBookOrders, otherLateOrders, statedLateOrders} {
		for _, order := range orders {
			n := serveOne(t)
			notes := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				_, pattern := n.server.mux.Handler(r)
				lost[pattern] = true
			}))
			c, err := client.New(client.Config{URLs: []string{notes.URL}, NoRetry: true})
			require.NoError(t, err)
			order(t, n.owner, func(send try) { _ = send(t.Context(), c) })
			notes.Close()
		}
	}
	writes := serveOne(t).server.routes()
	maps.DeleteFunc(writes, func(_ string, route Route) bool { return route.Class == Read })
	require.ElementsMatch(t, slices.Collect(maps.Keys(writes)), slices.Collect(maps.Keys(lost)))
}

func TestTheOpenAPIFileGivesEveryWriteABasis(t *testing.T) {
	t.Parallel()
	doc, _ := spec()
	for pattern, route := range serveOne(t).server.routes() {
		if method, path, _ := strings.Cut(pattern, " "); route.Class != Read {
			item := doc.Paths.Value(path)
			parameters := slices.Concat(item.Parameters, item.GetOperation(method).Parameters)
			for _, header := range []string{client.KeyHeader, client.BasisHeader, client.CallHeader, client.RepeatsHeader} {
				require.NotNil(t, parameters.GetByInAndName("header", header), pattern)
			}
		}
	}
}

func TestARouteThatCallsItselfAReadCannotWrite(t *testing.T) {
	t.Parallel()
	n := serveOne(t)
	n.server.Handle("PUT /unclassified/{id}", Route{Serve: n.server.putFlight})
	before := n.held(t)
	failure(t, 500, send("PUT", "/unclassified/"+uuid.NewString(), plan(pad(0)))(t.Context(), n.operator))
	require.Equal(t, before, n.held(t))
}

// The late try is, byte for byte and in its timing, the request of a client that means it: see
// TestAPlainClientMayMeanWhatLooksLate, which demands that such a request lands.
func TestKnownIssueALatePlainWriteLandsIfItsConnectionStaysOpen(t *testing.T) {
	t.Parallel()
	n := serveOne(t)
	c, err := client.New(client.Config{URLs: []string{n.web.URL}, Token: n.Credentials.Provider, NoRetry: true, Transport: plain{}})
	require.NoError(t, err)
	var late try
	lateOrders["a cancellation, after its retry found nothing and the flight was filed"](t, c, func(send try) { late = send })
	_ = late(t.Context(), c)
	flight, err := c.Flight(t.Context(), "f")
	require.NoError(t, err)
	known.Issue(t, flight.State == client.StateAccepted, "a DELETE that a proxy held left a flight that was filed after it %s", flight.State)
}
