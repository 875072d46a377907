package api

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func mistypeSecret(c *provider.Config) { c.Secret = append([]byte{c.Secret[0] ^ 1}, c.Secret[1:]...) }

// forget deletes the records with a prefix from a provider's book.
func (n *testNode) forget(t *testing.T, prefix string) {
	require.NoError(t, n.Book.Do(t.Context(), book.Txn{DeleteRanges: []book.Range{book.Prefix(prefix)}}))
}

func TestANodeWithAWrongSettingRefusesToServeAndNamesIt(t *testing.T) {
	for field, mistype := range map[string]func(*provider.Config){
		"secret":               mistypeSecret,
		"credentials.provider": func(c *provider.Config) { c.Credentials.Provider += "x" },
	} {
		t.Run(field, func(t *testing.T) {
			t.Parallel()
			h := newHolder(t)
			file(t, h.near.operator, "g", plan(pad(1)))
			h.far.Reconfigure(t, mistype)
			wrong := serve(t, h.pool, "alpha-2")
			require.Equal(t, field, failure(t, 503, errOf(wrong.operator.Cancel(t.Context(), "g"))).Field)
			failure(t, 503, errOf(wrong.operator.File(t.Context(), "h", plan(pad(2)))))
			require.False(t, wrong.server.Status().Ready)
			require.NoError(t, errOf(h.near.operator.Cancel(t.Context(), "g")))
		})
	}
}

func TestOneMistypedNodeCannotGiveABookItsSettings(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{Nodes: 3})
	first, second, third := pool.Node("alpha-1"), pool.Node("alpha-2"), pool.Node("alpha-3")
	second.Kill()
	third.Kill()
	first.Reconfigure(t, mistypeSecret)
	require.NoError(t, first.Book.Do(t.Context(), book.Txn{DeleteRanges: []book.Range{{}}}))
	require.ErrorContains(t, first.CheckSettings(t.Context()), "compare them")
	second.Restart(t)
	third.Restart(t)
	require.NoError(t, second.CheckSettings(t.Context()))
	require.ErrorContains(t, first.CheckSettings(t.Context()), "secret")
}

func TestABookOfAnEarlierReleaseTakesOnlyTheSecretOfItsFlights(t *testing.T) {
	t.Parallel()
	n := serveOne(t)
	file(t, n.operator, "f", plan(pad(0)))
	n.Reconfigure(t, mistypeSecret)
	n.forget(t, "g1")
	require.ErrorContains(t, n.CheckSettings(t.Context()), "secret")
	n.Reconfigure(t, mistypeSecret) // This undoes the slip.
	require.NoError(t, n.CheckSettings(t.Context()))
}

func rotation(role, signer string) (string, client.Rotation) {
	secret := sha256.Sum256([]byte("secret of alpha"))
	return access.NewRotation("test", "alpha", role, secret[:], providertest.Key(signer))
}

func TestARotationReachesEveryNodeAndCannotBeUndone(t *testing.T) {
	t.Parallel()
	h, ctx := newHolder(t), t.Context()
	_, forged := rotation("provider", "bravo")
	failure(t, 401, h.near.owner.Rotate(ctx, forged))
	require.NoError(t, h.far.owner.Backup(ctx, new(bytes.Buffer)))

	h.far.BookLog.Lag(true)
	second, first := rotation("provider", "alpha")
	for range 2 {
		require.NoError(t, h.near.owner.Rotate(ctx, first))
	}
	failure(t, 401, h.far.owner.Backup(ctx, new(bytes.Buffer)))
	third, next := rotation("provider", "alpha")
	require.NoError(t, h.near.owner.Rotate(ctx, next))
	require.NoError(t, h.far.owner.WithToken(third).Backup(ctx, new(bytes.Buffer)))
	failure(t, 410, h.near.owner.Rotate(ctx, first))

	h.far.Reconfigure(t, func(*provider.Config) {}) // It still has the first credential.
	again := serve(t, h.pool, "alpha-2")
	for _, old := range []*client.Client{again.owner, again.owner.WithToken(second)} {
		failure(t, 401, old.Backup(ctx, new(bytes.Buffer)))
	}
	require.Eventually(t, func() bool { return !again.Proposer().Starting() }, time.Minute, 10*time.Millisecond)
	file(t, again.operator, "g", plan(pad(1)))
}

func TestStatusShowsBackupsAndNodesToTheProviderAlone(t *testing.T) {
	t.Parallel()
	h, ctx := newHolder(t), t.Context()
	for range 12 {
		require.NoError(t, h.near.owner.Backup(ctx, new(bytes.Buffer)))
	}
	require.Eventually(t, func() bool {
		status, err := h.far.owner.Status(ctx)
		kinds := map[string]int{}
		for _, e := range status.Events {
			kinds[e.Kind]++
		}
		return err == nil && kinds[client.EventBackup] == 10 && kinds[client.EventNode] == 2
	}, time.Minute, 50*time.Millisecond)
	for _, other := range []*client.Client{h.Client, h.WithToken(""), h.WithToken("junk")} {
		status, err := other.Status(ctx)
		require.NoError(t, err)
		require.Empty(t, status.Events)
	}
}

func TestARestoreThatCannotMatchItsFlightsRefuses(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{})
	n, ctx := serve(t, pool, "alpha-1"), t.Context()
	file(t, n.operator, "f", plan(pad(0)))
	var present, earlier bytes.Buffer
	require.NoError(t, n.owner.Backup(ctx, &present))
	n.Close()
	n.forget(t, "g1") // An earlier release kept no settings.
	require.NoError(t, n.Book.Backup(ctx, "test/alpha", nil, &earlier))

	n.forget(t, "")
	n.Reconfigure(t, mistypeSecret)
	n = serve(t, pool, "alpha-1")
	for _, backup := range []*bytes.Buffer{&present, &earlier} {
		require.Equal(t, "secret", failure(t, 400, errOf(n.owner.Restore(ctx, backup, restoreProof("alpha", backup.Bytes())))).Field)
	}
	require.NoError(t, n.Book.Scan(book.Prefix("f1d"), func(string, []byte) bool { require.Fail(t, "a flight was restored"); return false }))
}

func TestARestoreListsEveryLiveFlightAndBringsBackThoseThatClosedSince(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{})
	n, ctx := serve(t, pool, "alpha-1"), t.Context()
	detailed := plan(pad(0))
	detailed.Details = json.RawMessage(`{"payload":"insulin"}`)
	cancelled, changed := file(t, n.operator, "cancelled", detailed), file(t, n.operator, "changed", plan(pad(1)))
	var backup bytes.Buffer
	require.NoError(t, n.owner.Backup(ctx, &backup))
	later := file(t, n.operator, "later", plan(pad(2)))
	require.NoError(t, errOf(n.operator.Change(ctx, "changed", changed.Token, plan(pad(3)))))
	require.NoError(t, errOf(n.operator.Cancel(ctx, "cancelled")))
	require.Eventually(t, func() bool { return n.Index.Forgotten("alpha") > 0 }, time.Minute, 50*time.Millisecond)

	n.forget(t, "")
	n.Reconfigure(t, func(*provider.Config) {})
	n = serve(t, pool, "alpha-1")
	for range 2 {
		n.restore(t, backup.Bytes())
	}
	got, err := n.operator.Flight(ctx, "cancelled")
	require.NoError(t, err)
	require.Equal(t, []any{client.StateCancelled, cancelled.Volumes, detailed.Details}, []any{got.State, got.Volumes, got.Details})

	live := func() (ids []string, list client.FlightList) {
		require.NoError(t, n.operator.Do(ctx, client.Request{Method: "GET", Path: "/v1/flights?live=true"}, &list))
		for _, f := range list.Flights {
			ids = append(ids, f.ID)
		}
		return ids, list
	}
	ids, list := live()
	require.Equal(t, []string{"changed"}, ids)
	require.Equal(t, []string{later.Reservation}, list.Unnamed)
	got, err = n.operator.Flight(ctx, "later")
	require.NoError(t, err)
	require.True(t, got.DetailsMissing)
	ids, list = live()
	require.Equal(t, []string{"changed", "later"}, ids)
	require.Empty(t, list.Unnamed)
}
