package api

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

// overhearing notes the last bearer token that a client has sent.
type overhearing struct{ token string }

func (o *overhearing) RoundTrip(r *http.Request) (*http.Response, error) {
	o.token = strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
	return http.DefaultTransport.RoundTrip(r)
}

func launchAtRival(t *testing.T, options providertest.Options) (home *testNode, rival *client.Client, heard *overhearing, f *client.Flight) {
	pool := providertest.New(t, options)
	alpha, bravo, aloft := serve(t, pool, "alpha-1"), serve(t, pool, "bravo-1"), pad(0)
	aloft.Start, heard = time.Now().Add(-time.Minute), new(overhearing)
	ann, err := alpha.owner.IssueCredential(t.Context(), client.CredentialRequest{Operator: "ann"})
	require.NoError(t, err)
	alpha.operator = alpha.operator.WithToken(ann.Token)
	file(t, alpha.operator, "f", plan(aloft))
	f, err = alpha.operator.Activate(t.Context(), "f")
	require.NoError(t, err)
	rival, err = client.New(client.Config{URLs: []string{bravo.web.URL}, Transport: heard})
	require.NoError(t, err)
	return alpha, rival, heard, f
}

func TestARivalCannotReportWithWhatTheClientHasShownIt(t *testing.T) {
	home, rival, heard, f := launchAtRival(t, providertest.Options{})
	ctx, accuracyM := t.Context(), 20.5
	reportAs := func(ctx context.Context, token string, at client.Position) error {
		return send("POST", "/v1/reservations/"+f.Reservation+"/positions", at)(ctx, rival.WithToken(token))
	}
	at := client.Position{Point: pad(0).Circle.Center, AltitudeM: 405, Time: time.Now(), Source: 7, AccuracyM: &accuracyM}
	result, err := rival.ReportPositionWithPass(ctx, f.Reservation, f.Pass, at)
	require.NoError(t, err)
	require.Equal(t, client.StateNonconforming, result.State)
	shown := heard.token
	require.NoError(t, reportAs(ctx, shown, at), "a repeat")

	at.Time, at.Status = time.Now(), client.StatusParked
	failure(t, 401, reportAs(ctx, shown, at))
	failure(t, 403, errOf(rival.EndWithSecret(ctx, f.Reservation, f.Pass, strings.Repeat("1", 64))))
	failure(t, 401, reportAs(ctx, heard.token, at))
	read, err := home.operator.Flight(ctx, "f")
	require.NoError(t, err)
	require.Equal(t, client.StateNonconforming, read.State)

	at.Datum = &client.Datum{Above: client.AboveSeaLevel}
	result, err = rival.ReportPositionWithPass(ctx, f.Reservation, f.Pass, at)
	require.NoError(t, err)
	require.Equal(t, client.StateActivated, result.State)
	require.NoError(t, reportAs(ctx, f.Pass, at), "the pass is still a bearer token")
	require.NoError(t, errOf(rival.EndWithSecret(ctx, f.Reservation, f.Pass, f.EndSecret)))
	require.NoError(t, errOf(rival.EndWithSecret(ctx, f.Reservation, f.Pass, f.EndSecret)), "a repeat")
	require.NotEqual(t, f.Pass, heard.token)
}

func TestAPublicKeyIsNoBearerOfManyReports(t *testing.T) {
	_, rival, heard, f := launchAtRival(t, providertest.Options{})
	ctx, at := t.Context(), client.Position{Point: pad(0).Circle.Center, AltitudeM: 220}
	results, err := rival.ReportPositionsWithPasses(ctx, []client.PassReport{{Reservation: f.Reservation, Pass: f.Pass, Position: at}})
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, results[0].Status)
	bearer, sendNone := heard.token, send("POST", "/v1/positions/passes", map[string]any{"reports": []any{}})
	require.NoError(t, sendNone(ctx, rival.WithToken(bearer)))

	require.NoError(t, errOf(rival.ReportPositionWithPass(ctx, f.Reservation, f.Pass, at)))
	const formatAndKey = 44 // in base64
	for _, known := range []string{heard.token, heard.token[:formatAndKey]} {
		failure(t, 401, sendNone(ctx, rival.WithToken(f.Reservation+"."+known)))
	}
}

func TestTheClientShowsThePassBeforeTheGate(t *testing.T) {
	_, rival, heard, f := launchAtRival(t, providertest.Options{Charter: func(c *charter.Charter) { c.SetInForce(5) }})
	require.NoError(t, errOf(rival.ReportPositionWithPass(t.Context(), f.Reservation, f.Pass, client.Position{Point: pad(0).Circle.Center, AltitudeM: 220})))
	require.Equal(t, f.Pass, heard.token)
}

func TestASignedReportReachesHomeAndFollowsACancelledDrone(t *testing.T) {
	home, rival, _, f := launchAtRival(t, providertest.Options{})
	ctx, at := t.Context(), client.Position{Point: pad(0).Circle.Center, AltitudeM: 220}
	require.NoError(t, errOf(rival.ReportPositionWithPass(ctx, f.Reservation, f.Pass, at)))
	require.Eventually(t, func() bool { return errOf(home.operator.Position(ctx, "f")) == nil }, time.Minute, 10*time.Millisecond)

	require.NoError(t, errOf(home.operator.Cancel(ctx, "f")))
	above := pad(0)
	above.Start, above.FloorM, above.CeilingM = time.Now(), 1000, 1020
	blocks := func() bool {
		found, err := home.operator.Check(ctx, plan(above))
		require.NoError(t, err)
		return len(found.Conflicts) > 0
	}
	require.False(t, blocks())
	at.AltitudeM = 1010
	failure(t, 410, errOf(rival.ReportPositionWithPass(ctx, f.Reservation, f.Pass, at)))
	require.True(t, blocks())
}

func TestAReportSignedWithAReplacedPassKeepsItsPlace(t *testing.T) {
	home, rival, _, f := launchAtRival(t, providertest.Options{})
	ctx, at := t.Context(), client.Position{Point: pad(0).Circle.Center, AltitudeM: 1010}
	issued, err := home.owner.IssueCredential(ctx, client.CredentialRequest{Operator: "ann"})
	require.NoError(t, err)
	require.NoError(t, home.owner.RevokeCredential(ctx, issued.ID))
	failure(t, 401, errOf(rival.ReportPositionWithPass(ctx, f.Reservation, f.Pass, at)))
	require.Len(t, home.Index.Get(index.ID(uuid.MustParse(f.Reservation))).Places, 1)

	read, err := home.operator.Flight(ctx, "f")
	require.NoError(t, err)
	require.NoError(t, errOf(rival.ReportPositionWithPass(ctx, f.Reservation, read.Pass, at)))
}
