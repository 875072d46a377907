package api

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
)

func TestALongRestoreIsAnswered(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	pool := providertest.New(t, providertest.Options{})
	n, ctx := serve(t, pool, "alpha-1"), t.Context()
	file(t, n.operator, "f", plan(pad(0)))
	var backup bytes.Buffer
	require.NoError(t, n.owner.Backup(ctx, &backup))
	n = n.foundBook(t, pool)
	var slow sync.Once
	n.BookLog.Intercept(func(command []byte) providertest.Fate {
		if !bytes.Contains(command, []byte("f1d")) {
			return providertest.Deliver
		}
		slow.Do(func() { time.AfterFunc(sendWait+time.Second, n.BookLog.Release) })
		return providertest.Hold
	})
	done, err := n.owner.Restore(ctx, &backup, restoreProof("alpha", backup.Bytes()))
	require.NoError(t, err)
	require.Positive(t, done.Added)
}

func restoreProof(id string, backup []byte) string { return restoreProofBy(id, id, backup) }

func restoreProofBy(signer, id string, backup []byte) string {
	sum := sha256.Sum256(backup)
	return access.NewRestoreProof("test", id, sum[:], time.Now(), providertest.Key(signer))
}

// foundBook loses the book of a provider of one node, and returns that node as 'airpact charter found-book' leaves it.
func (n *testNode) foundBook(t *testing.T, pool *providertest.Pool) *testNode {
	n.Close()
	n.forget(t, "")
	n.Reconfigure(t, func(c *provider.Config) { c.ReplacesABook = true })
	return serve(t, pool, n.Name)
}

// restore does what 'airpact restore' does at alpha, and gives the node's clients the new credentials.
func (n *testNode) restore(t *testing.T, backup []byte) *client.Restored {
	done, err := n.owner.Restore(t.Context(), bytes.NewReader(backup), restoreProof("alpha", backup))
	require.NoError(t, err)
	for _, role := range done.Retired {
		token, r := rotation(role, "alpha")
		require.NoError(t, n.owner.Rotate(t.Context(), r))
		if c := map[string]**client.Client{"operator": &n.operator, "provider": &n.owner}[role]; c != nil {
			*c = (*c).WithToken(token)
		}
	}
	return done
}

func TestAClosedBookRefusesEveryCallerOnEveryRoute(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{})
	n, ctx := serve(t, pool, "alpha-1"), t.Context()
	issued, err := n.owner.IssueCredential(ctx, client.CredentialRequest{Operator: "acme"})
	require.NoError(t, err)
	n = n.foundBook(t, pool)
	var served []string
	for pattern, route := range n.server.routes() {
		if route.Access == Public {
			continue
		}
		method, path, _ := strings.Cut(strings.NewReplacer("{id}", lateUUID, "{reservation}", otherUUID).Replace(pattern), " ")
		if err := send(method, path, nil)(ctx, n.owner); client.StatusOf(err) != http.StatusServiceUnavailable {
			served = append(served, pattern)
		} else {
			require.Equal(t, "not_restored", failure(t, 503, err).Code, pattern)
		}
	}
	require.ElementsMatch(t, served, []string{
		"POST /v1/restore", "GET /v1/charter", "POST /v1/charter/amendments", "POST /v1/charter/updates",
	})
	failure(t, 503, errOf(n.owner.WithToken(issued.Token).Flight(ctx, "f")))
	require.Equal(t, client.WaitsForRestore, n.server.Status().Book.Waiting)
}

func TestARotatedCredentialChangesNoOperatorInAClosedBook(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{})
	n, ctx := serve(t, pool, "alpha-1"), t.Context()
	require.NoError(t, errOf(n.owner.SetOperator(ctx, "acme", client.OperatorSettings{Suspended: true})))
	token, replacement := rotation("provider", "alpha")
	require.NoError(t, n.owner.Rotate(ctx, replacement))
	var backup bytes.Buffer
	require.NoError(t, n.owner.WithToken(token).Backup(ctx, &backup))
	failure(t, 401, errOf(n.owner.SetOperator(ctx, "acme", client.OperatorSettings{})))

	n = n.foundBook(t, pool) // Its folder is from before the rotation.
	failure(t, 503, errOf(n.owner.SetOperator(ctx, "acme", client.OperatorSettings{})))
	n.restore(t, backup.Bytes())
	acme, err := n.owner.Operator(ctx, "acme")
	require.NoError(t, err)
	require.True(t, acme.Suspended)
}

func TestOnlyTheProvidersKeyRestoresAndOnlyUntilACallerWrites(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{})
	n, ctx := serve(t, pool, "alpha-1"), t.Context()
	issued, err := n.owner.IssueCredential(ctx, client.CredentialRequest{Operator: "acme"})
	require.NoError(t, err)
	var older, newer bytes.Buffer
	require.NoError(t, n.owner.Backup(ctx, &older))
	file(t, n.operator, "f", plan(pad(0)))
	require.NoError(t, n.owner.Backup(ctx, &newer))
	try := func(c *client.Client, proof string) error {
		return errOf(c.Restore(ctx, bytes.NewReader(older.Bytes()), proof))
	}
	failure(t, 409, try(n.owner, restoreProof("alpha", older.Bytes())))

	n = n.foundBook(t, pool)
	failure(t, 401, try(n.owner, ""))
	failure(t, 401, try(n.owner, restoreProofBy("bravo", "alpha", older.Bytes())))
	require.NoError(t, try(n.owner.WithToken(""), restoreProof("alpha", older.Bytes())))
	n.restore(t, older.Bytes())
	require.NoError(t, n.owner.ConfirmCredential(ctx, issued.ID))
	n.restore(t, newer.Bytes())
	failure(t, 401, errOf(n.owner.WithToken(issued.Token).Flight(ctx, "f")))

	file(t, n.operator, "g", plan(pad(1)))
	failure(t, 409, try(n.owner, restoreProof("alpha", older.Bytes())))
	require.True(t, n.restore(t, newer.Bytes()).Repeated)
	require.NoError(t, errOf(n.operator.Flight(ctx, "g")))
}

func TestARestoredSubscriptionIsUnconfirmedAndLapsesUnlessItIsPutAgain(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{})
	n, ctx := serve(t, pool, "alpha-1"), t.Context()
	request := client.SubscriptionRequest{Area: pad(0).Area()}
	for _, id := range []string{"removed", "wanted"} {
		require.NoError(t, errOf(n.operator.Subscribe(ctx, id, request)))
	}
	var backup bytes.Buffer
	require.NoError(t, n.owner.Backup(ctx, &backup))
	require.NoError(t, n.operator.Unsubscribe(ctx, "removed"))
	n = n.foundBook(t, pool)
	n.restore(t, backup.Bytes())
	require.NoError(t, errOf(n.operator.Subscribe(ctx, "wanted", request)))
	got := map[string][]bool{}
	for s, err := range n.operator.Subscriptions(ctx) {
		require.NoError(t, err)
		got[s.ID] = []bool{s.Unconfirmed, time.Until(s.Expires) < time.Hour+time.Minute}
	}
	require.Equal(t, map[string][]bool{"removed": {true, true}, "wanted": {false, false}}, got)
}

func TestARestoreDoesNotOutliveTheKeyThatBeganIt(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{})
	n, ctx := serve(t, pool, "alpha-1"), t.Context()
	var backup bytes.Buffer
	require.NoError(t, n.owner.Backup(ctx, &backup))
	n = n.foundBook(t, pool)
	body := backup.Bytes()
	conn := n.begin(t, "POST /v1/restore", "none\r\n"+client.KeyProofHeader+": "+restoreProof("alpha", body), len(body))
	_, err := conn.Write(body[:len(body)-1])
	require.NoError(t, err)
	require.Eventually(t, func() bool { return n.server.scheduler.InProgress(Write) == 1 }, time.Minute, time.Millisecond)

	pact := n.Index.Charter()
	self := *pact.Provider("alpha")
	self.Key = providertest.Key("next").Public().(ed25519.PublicKey)
	update := pact.ProposeUpdate(&self)
	update.Sign(providertest.Key("alpha"))
	require.NoError(t, n.ChangeCharter(attempts.AsDuty(ctx), charter.Change{Update: update}, pact.Version))
	_, _ = conn.Write(body[len(body)-1:]) // It may have been refused already.
	require.Equal(t, http.StatusUnauthorized, statusAt(t, conn))
	require.True(t, n.Backups.Closed())
}

func TestOnlyACallThatWritesBarsAnotherRestore(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{})
	n, ctx := serve(t, pool, "alpha-1"), t.Context()
	var wrong, right bytes.Buffer
	require.NoError(t, n.owner.Backup(ctx, &wrong))
	file(t, n.operator, "f", plan(pad(0)))
	require.NoError(t, n.owner.Backup(ctx, &right))
	n = n.foundBook(t, pool)
	n.restore(t, wrong.Bytes())
	for _, route := range []string{"POST /v1/flights/f/positions", "PUT /v1/flights/g", "PUT /v1/subscriptions/s", "POST /v1/credentials", "PUT /v1/operators/acme"} {
		method, path, _ := strings.Cut(route, " ")
		err := n.owner.Do(ctx, client.Request{Method: method, Path: path, Body: []byte(`{"point":[500,500]}`)}, nil)
		require.Equal(t, http.StatusBadRequest, client.StatusOf(err), route)
		require.False(t, n.Backups.IsUsed(), route)
	}
	n.restore(t, right.Bytes())
	file(t, n.operator, "g", plan(pad(1)))
	require.True(t, n.Backups.IsUsed())
}

func TestANodeIsNotReadyForCallersWhileItsBookIsClosed(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{})
	n, probe := serve(t, pool, "alpha-1"), client.Request{Method: http.MethodGet, Path: "/readyz"}
	var backup bytes.Buffer
	require.NoError(t, n.owner.Backup(t.Context(), &backup))
	n = n.foundBook(t, pool)
	once, err := client.New(client.Config{URLs: []string{n.web.URL}, NoRetry: true})
	require.NoError(t, err)
	defer once.Close()
	require.Eventually(t, func() bool { return n.server.Status().Ready }, time.Minute, 10*time.Millisecond)
	require.ErrorContains(t, once.Do(t.Context(), probe, nil), client.WaitsForRestore)
	n.restore(t, backup.Bytes())
	require.NoError(t, n.owner.Do(t.Context(), probe, nil))
}

func TestARestoreLeavesOffACredentialThatIsSwitchedOff(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{})
	n := serve(t, pool, "alpha-1")
	var backup bytes.Buffer
	require.NoError(t, n.owner.Backup(t.Context(), &backup))
	n.Reconfigure(t, func(c *provider.Config) { c.Credentials.Emergency = "" })
	n = n.foundBook(t, pool)
	require.Equal(t, []string{"operator", "provider"}, n.restore(t, backup.Bytes()).Retired)
}

func TestAnOverheardProofRestoresNoOtherBackup(t *testing.T) {
	t.Parallel()
	pool, ctx := providertest.New(t, providertest.Options{}), t.Context()
	n := serve(t, pool, "alpha-1")
	var other, meant bytes.Buffer
	require.NoError(t, n.owner.Backup(ctx, &other))
	file(t, n.operator, "f", plan(pad(0)))
	require.NoError(t, n.owner.Backup(ctx, &meant))
	n = n.foundBook(t, pool)
	try := func(backup []byte, proof string) error {
		return errOf(n.owner.Restore(ctx, bytes.NewReader(backup), proof))
	}

	ofCharter, ofRestore := access.NewKeyProof("test", "alpha", time.Now(), providertest.Key("alpha")), restoreProof("alpha", meant.Bytes())
	_, signed, _ := strings.Cut(ofRestore, ":")
	for _, proof := range []string{ofCharter, ":" + ofCharter, fmt.Sprintf("%x:%s", sha256.Sum256(other.Bytes()), signed)} {
		failure(t, 401, try(other.Bytes(), proof))
	}
	failure(t, 400, try(other.Bytes(), ofRestore))
	failure(t, 400, try(append(other.Bytes(), make([]byte, 128<<10)...), ofRestore)) // The hash is checked only at the body's end.
	require.NoError(t, try(meant.Bytes(), ofRestore))
}
