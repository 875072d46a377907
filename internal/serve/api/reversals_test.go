package api

// These tests go through every route that writes: they lose its answer, let a colleague reverse it, and repeat it.

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
)

// reversal is a call, and the work of a colleague that it would undo if it applied again.
type reversal struct {
	before        []try
	call, reverse try
	// refused is the status with which the repeat ends, or 0 if it succeeds.
	refused int
}

// scene is what a reversal may be about.
type scene struct {
	// aloft is the flight "f", which is in the air.
	aloft      *client.Flight
	credential string
}

// onFlight is a try that needs the flight "g" as it stands.
func onFlight(then func(*client.Flight) try) try {
	return func(ctx context.Context, c *client.Client) error {
		flight, err := c.Flight(ctx, "g")
		if err != nil {
			return err
		}
		return then(flight)(ctx, c)
	}
}

func sendWithToken(method, path string, body any) try {
	return onFlight(func(f *client.Flight) try {
		return func(ctx context.Context, c *client.Client) error {
			return c.Do(ctx, client.Request{Method: method, Path: path, IfMatch: f.Token, Body: body}, nil)
		}
	})
}

func inTurn(steps ...try) try {
	return func(ctx context.Context, c *client.Client) (err error) {
		for _, step := range steps {
			err = errors.Join(err, step(ctx, c))
		}
		return err
	}
}

func (s scene) flightReversals() map[string][]reversal {
	file, replan := send("PUT", "/v1/flights/g", plan(pad(3))), sendWithToken("PUT", "/v1/flights/g", plan(pad(5)))
	launch, takeItsSky := inTurn(file, send("POST", "/v1/flights/g/activate", nil)), send("PUT", "/v1/flights/h", plan(pad(3)))
	changeAny := func(ctx context.Context, c *client.Client) error { return errOf(c.Change(ctx, "g", "*", plan(pad(4)))) }
	cancel, end := send("DELETE", "/v1/flights/g", nil), send("POST", "/v1/flights/g/end", nil)
	contingent, recovered := declare(client.StateContingent), declare(client.StateActivated)
	reservation := "/v1/reservations/" + s.aloft.Reservation
	strays := func(report func(at map[string]any) try) []reversal {
		from := func(number int) try {
			return func(ctx context.Context, c *client.Client) error {
				return report(map[string]any{"point": pad(number).Circle.Center, "altitude_m": 220, "time": time.Now()})(ctx, c)
			}
		}
		return []reversal{{call: from(0), reverse: from(5)}}
	}
	return map[string][]reversal{
		"PUT /v1/flights/{id}": {
			{call: file, reverse: replan},
			{before: []try{file}, call: changeAny, reverse: replan},
			{before: []try{file}, call: sendWithToken("PUT", "/v1/flights/g", plan(pad(4))), reverse: replan},
		},
		"PUT /v1/shifts/{id}":            {{before: []try{file}, call: shiftBy("later", "g", 60), reverse: shiftBy("sooner", "g", -60)}},
		"POST /v1/flights/{id}/activate": {{before: []try{file}, call: sendWithToken("POST", "/v1/flights/g/activate", nil), reverse: replan, refused: 412}},
		"DELETE /v1/flights/{id}":        {{call: cancel, reverse: launch, refused: 404}, {before: []try{file}, call: cancel, reverse: takeItsSky}},
		"POST /v1/flights/{id}/end":      {{call: end, reverse: launch, refused: 404}, {before: []try{launch}, call: end, reverse: takeItsSky}},
		"POST /v1/flights/{id}/declare":  {{before: []try{contingent}, call: recovered, reverse: contingent}, {call: contingent, reverse: recovered}},

		"POST /v1/reservations/{id}/declare": {{call: send("POST", reservation+"/declare", client.Declaration{State: client.StateContingent}), reverse: recovered}},
		"POST /v1/reservations/{id}/end": {{before: []try{launch}, reverse: takeItsSky, call: onFlight(func(f *client.Flight) try {
			return func(ctx context.Context, c *client.Client) error {
				return errOf(c.EndWithSecret(ctx, f.Reservation, f.Pass, f.EndSecret))
			}
		})}},
		"DELETE /v1/reservations/{id}/flight": {{before: []try{file}, reverse: takeItsSky, call: onFlight(func(f *client.Flight) try {
			return send("DELETE", "/v1/reservations/"+f.Reservation+"/flight", nil)
		})}},

		"POST /v1/flights/{id}/positions": strays(func(at map[string]any) try { return send("POST", "/v1/flights/f/positions", at) }),
		"POST /v1/positions": strays(func(at map[string]any) try {
			at["flight"] = "f"
			return send("POST", "/v1/positions", map[string]any{"reports": []any{at}})
		}),
		"POST /v1/positions/passes": strays(func(at map[string]any) try { return sendWithPasses(s.aloft, at) }),
		"POST /v1/reservations/{id}/positions": strays(func(at map[string]any) try {
			return func(ctx context.Context, c *client.Client) error {
				return send("POST", reservation+"/positions", at)(ctx, c.WithToken(s.aloft.Pass))
			}
		}),
	}
}

func skyReversals() map[string][]reversal {
	commit, remove := commitAt(lateUUID, 3), send("DELETE", "/v1/reservations/"+lateUUID, nil)
	return map[string][]reversal{
		"PUT /v1/reservations/{id}":    {{call: commit, reverse: remove}},
		"DELETE /v1/reservations/{id}": {{before: []try{commit}, call: remove, reverse: commit}, {call: remove, reverse: commit, refused: 404}},
		"PUT /v1/restrictions/{id}":    {{call: restrict, reverse: unrestrict}, {before: []try{restrict}, call: restrict, reverse: unrestrict}},
		"DELETE /v1/restrictions/{id}": {
			{before: []try{restrict}, call: unrestrict, reverse: restrict},
			{before: []try{restrict, unrestrict}, call: unrestrict, reverse: restrict},
			{call: unrestrict, reverse: restrict, refused: 404},
		},
		"PUT /v1/restrictions/{id}/admits/{reservation}": {
			{before: []try{restrict}, call: admit, reverse: unadmit},
			{before: []try{restrict, admit}, call: admit, reverse: unadmit},
			{before: []try{restrict}, call: admit, reverse: inTurn(unrestrict, restrict)},
		},
		"DELETE /v1/restrictions/{id}/admits/{reservation}": {
			{before: []try{restrict, admit}, call: unadmit, reverse: admit},
			{before: []try{restrict}, call: unadmit, reverse: admit},
		},
		"PUT /v1/terms":            {{call: closeRegion(1), reverse: closeRegion(50)}},
		"PUT /v1/geozones/{id}":    {{call: importZones(3), reverse: importZones(3, 4)}, {call: importZones(3), reverse: liftZones}},
		"DELETE /v1/geozones/{id}": {{call: send("DELETE", "/v1/geozones/land", nil), reverse: importZones(3)}},
	}
}

func liftZones(ctx context.Context, c *client.Client) error {
	tried, err := c.LiftGeozones(ctx, "land", client.ImportOptions{DryRun: true})
	if err != nil {
		return err
	}
	return errOf(c.LiftGeozones(ctx, "land", client.ImportOptions{Replaces: tried.Edition}))
}

func (s scene) bookReversals() map[string][]reversal {
	issue, revoke := send("POST", "/v1/credentials", client.CredentialRequest{Operator: "zenith"}), send("DELETE", "/v1/credentials/"+s.credential, nil)
	revokeIssued := func(ctx context.Context, c *client.Client) error {
		for credential, err := range c.Credentials(ctx) {
			if err == nil && credential.Operator == "zenith" {
				return c.RevokeCredential(ctx, credential.ID)
			}
		}
		return errors.New("no credential was issued")
	}
	allowLogins := func(ctx context.Context, c *client.Client) error {
		return errOf(c.SetLogins(ctx, client.Logins{Issuer: testIssuer(), Audience: "airpact"}))
	}
	allow := allowWebhooks("127.0.0.1")
	return map[string][]reversal{
		"PUT /v1/subscriptions/{id}":        {{call: subscribeAt(0), reverse: unsubscribe}},
		"DELETE /v1/subscriptions/{id}":     {{before: []try{subscribeAt(0)}, call: unsubscribe, reverse: subscribeAt(1)}, {call: unsubscribe, reverse: subscribeAt(1)}},
		"PUT /v1/pads/{id}":                 {{call: registerPad, reverse: removePad}},
		"DELETE /v1/pads/{id}":              {{before: []try{registerPad}, call: removePad, reverse: registerPad}, {call: removePad, reverse: registerPad}},
		"PUT /v1/ground-stops/{id}":         {{call: putStop, reverse: liftStop}},
		"DELETE /v1/ground-stops/{id}":      {{before: []try{putStop}, call: liftStop, reverse: putStop}},
		"PUT /v1/webhooks/{id}":             {{before: []try{allow}, call: putWebhook, reverse: deleteWebhook}, {before: []try{allow}, call: putWebhook, reverse: allowWebhooks()}},
		"DELETE /v1/webhooks/{id}":          {{before: []try{allow, putWebhook}, call: deleteWebhook, reverse: putWebhook}},
		"PUT /v1/webhook-hosts":             {{call: allow, reverse: allowWebhooks()}},
		"PUT /v1/operators/{id}":            {{call: suspend(false), reverse: suspend(true)}},
		"PATCH /v1/operators/{id}":          {{call: send("PATCH", "/v1/operators/acme", client.OperatorChange{Suspended: new(false)}), reverse: suspend(true)}},
		"POST /v1/credentials":              {{call: issue, reverse: revokeIssued, refused: 410}, {call: issue, reverse: suspend(true)}},
		"DELETE /v1/credentials/{id}":       {{call: revoke, reverse: send("POST", "/v1/credentials", client.CredentialRequest{Operator: "acme"})}},
		"POST /v1/credentials/{id}/confirm": {{call: send("POST", "/v1/credentials/"+s.credential+"/confirm", nil), reverse: revoke, refused: 404}},
		"PUT /v1/logins":                    {{call: send("PUT", "/v1/logins", client.Logins{}), reverse: allowLogins}},
		"POST /v1/rotations":                {{call: rotateOperator(), reverse: rotateOperator(), refused: 410}},
	}
}

// onCharter is a try that sends a change of the charter as it stands.
func onCharter(path string, sign func(*charter.Charter) any) try {
	return func(ctx context.Context, c *client.Client) error {
		var text []byte
		if err := c.Do(ctx, client.Request{Method: "GET", Path: "/v1/charter"}, &text); err != nil {
			return err
		}
		pact, err := charter.Parse(text)
		if err != nil {
			return err
		}
		return send("POST", path, sign(pact))(ctx, c)
	}
}

func charterReversals() map[string][]reversal {
	amend := func(roundTripMS int) try {
		return onCharter("/v1/charter/amendments", func(pact *charter.Charter) any {
			amendment := pact.Propose()
			amendment.Charter.RoundTripMS = roundTripMS
			amendment.Sign("alpha", providertest.Key("alpha"))
			amendment.Sign("bravo", providertest.Key("bravo"))
			return amendment
		})
	}
	update := func(port string) try {
		return onCharter("/v1/charter/updates", func(pact *charter.Charter) any {
			update := pact.ProposeUpdate(pact.Provider("alpha"))
			update.Nodes[0].URL = "http://127.0.0.1:" + port
			update.Sign(providertest.Key("alpha"))
			return update
		})
	}
	return map[string][]reversal{
		"POST /v1/charter/amendments": {{call: amend(71), reverse: amend(72), refused: 409}},
		"POST /v1/charter/updates":    {{call: update("81"), reverse: update("82"), refused: 409}},
	}
}

// reversals returns some for each route's pattern.
func (s scene) reversals() map[string][]reversal {
	all := s.flightReversals()
	for _, more := range []map[string][]reversal{skyReversals(), s.bookReversals(), charterReversals()} {
		maps.Copy(all, more)
	}
	return all
}

// restorePattern has no reversal in a scene, since only an unused book takes a restore.
const restorePattern = "POST /v1/restore"

// A new write needs a reversal.
func TestEveryWriteHasAReversal(t *testing.T) {
	t.Parallel()
	writes := serveOne(t).server.routes()
	maps.DeleteFunc(writes, func(_ string, route Route) bool { return route.Class == Read })
	reversed := slices.Collect(maps.Keys(scene{aloft: new(client.Flight)}.reversals()))
	require.ElementsMatch(t, slices.Collect(maps.Keys(writes)), append(reversed, restorePattern))
}

func TestARepeatDoesNotUndoWhatAColleagueDidAfterItsFirstTry(t *testing.T) {
	eachReversal(t, nil)
}

func eachReversal(t *testing.T, transport http.RoundTripper) {
	for pattern, cases := range (scene{aloft: new(client.Flight)}).reversals() {
		for i := range cases {
			runReversal(t, transport, pattern, func(t *testing.T, n *testNode) reversal {
				issued, err := n.owner.IssueCredential(t.Context(), client.CredentialRequest{Operator: "acme"})
				require.NoError(t, err)
				return scene{aloft: takeOff(t, n.owner), credential: issued.ID}.reversals()[pattern][i]
			})
		}
	}
	runReversal(t, transport, restorePattern, func(t *testing.T, n *testNode) reversal {
		var backup bytes.Buffer
		require.NoError(t, n.owner.Backup(t.Context(), &backup))
		restore := func(ctx context.Context, c *client.Client) error {
			return errOf(c.Restore(ctx, bytes.NewReader(backup.Bytes()), restoreProof("alpha", backup.Bytes())))
		}
		token, r := rotation("provider", "alpha") // A restore switches the provider's credential off.
		return reversal{
			call: func(ctx context.Context, c *client.Client) error {
				require.ErrorIs(t, restore(ctx, c), client.ErrOutcomeUnknown)
				for { // Restore makes one attempt, since it can read a backup only once.
					if err := restore(ctx, c); client.StatusOf(err) != http.StatusTooEarly {
						return err
					}
				}
			},
			reverse: func(ctx context.Context, c *client.Client) error {
				n.owner = c.WithToken(token)
				return errors.Join(c.Rotate(ctx, r), suspend(true)(ctx, n.owner))
			},
		}
	})
}

func runReversal(t *testing.T, transport http.RoundTripper, pattern string, prepare func(*testing.T, *testNode) reversal) {
	t.Run(pattern, func(t *testing.T) {
		t.Parallel()
		near, caller, link := deafClient(t)
		link.next = transport
		r := prepare(t, near)
		require.NoError(t, inTurn(r.before...)(t.Context(), near.owner))
		var reversed []any
		link.meanwhile = func() {
			require.NoError(t, r.reverse(t.Context(), near.owner))
			reversed = near.held(t)
		}
		err := r.call(t.Context(), caller)
		require.Equal(t, reversed, near.held(t))
		if r.refused == 0 {
			require.NoError(t, err)
		} else {
			failure(t, r.refused, err)
		}
		_, lost := near.server.mux.Handler(link.lost)
		require.Equal(t, pattern, lost)
	})
}
