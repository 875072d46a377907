package api

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func closing(number int) client.RestrictionRequest {
	return client.RestrictionRequest{Volumes: []client.Volume{pad(number)}}
}

// inForce names the present edition of "land".
func (n *testNode) inForce() client.ImportOptions {
	authority := n.Index.Charter().Authorities[0].ID
	return client.ImportOptions{Replaces: n.Index.EditionName(authority, "land", n.Index.SetEdition(authority, "land").Until)}
}

// replaceZones is importZones for the edition that is in force as it is called.
func (n *testNode) replaceZones(pads ...int) try {
	options := n.inForce()
	return func(ctx context.Context, c *client.Client) error {
		return errOf(c.ImportGeozones(ctx, "land", zonesOver(pads...), options))
	}
}

func (n *testNode) tokenOf(t *testing.T, id string) string {
	r, err := n.owner.Reservation(t.Context(), id)
	require.NoError(t, err)
	return r.Token
}

// imported imports zonesOver(pads...), and returns their restrictions' ids.
func (n *testNode) imported(t *testing.T, pads ...int) (ids []string) {
	done, err := n.owner.ImportGeozones(t.Context(), "land", zonesOver(pads...), n.inForce())
	require.NoError(t, err)
	for _, zone := range done.Zones {
		ids = append(ids, zone.Restriction)
	}
	return ids
}

func nextEdition(pads ...int) []byte {
	return []byte(`{"metadata": {"validFrom": "2100-01-01T00:00:00Z"},` + string(zonesOver(pads...)[1:]))
}

func TestTheRepeatOfAnImportLeavesWhatWasChangedByHandSince(t *testing.T) {
	t.Parallel()
	near, caller, link := deafClient(t)
	ctx, zones := t.Context(), near.imported(t, 0, 1, 2)
	require.NoError(t, errOf(near.owner.PutRestriction(ctx, zones[2], near.tokenOf(t, zones[2]), closing(8))))
	var byHand []any
	link.meanwhile = func() {
		require.NoError(t, errOf(near.owner.PutRestriction(ctx, zones[0], near.tokenOf(t, zones[0]), closing(7))))
		require.NoError(t, errOf(near.owner.LiftVersion(ctx, zones[1], near.tokenOf(t, zones[1]))))
		byHand = near.held(t)
		link.meanwhile = func() {} // The repeat's answer is lost too.
	}
	require.NoError(t, near.replaceZones(0, 3, 2)(ctx, caller))
	require.Equal(t, byHand, near.held(t))
	file(t, near.operator, "before", plan(pad(8)))

	require.NoError(t, near.replaceZones(0, 3, 2)(ctx, caller))
	file(t, near.operator, "later", plan(pad(7)))
	failure(t, http.StatusConflict, errOf(near.operator.File(ctx, "f", plan(pad(3)))))
}

func TestAnImportGoesOnWhenAnAdmissionEnds(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{Nodes: 2})
	near, far, ctx := serve(t, pool, "alpha-1"), serve(t, pool, "alpha-2"), t.Context()
	zones, later := near.imported(t, 0, 1, 2), uuid.NewString()
	guest := failure(t, http.StatusConflict, errOf(far.operator.File(ctx, "guest", plan(pad(0))))).Reservation
	for _, zone := range zones {
		require.NoError(t, errOf(far.owner.Admit(ctx, zone, guest, true)))
	}
	file(t, far.operator, "guest", plan(pad(0)))
	near.duringImport(func() {
		assert.NoError(t, errOf(far.operator.Cancel(ctx, "guest")))
		assert.NoError(t, errOf(far.owner.Admit(ctx, zones[0], later, true)))
	})
	near.imported(t, 3, 4)
	require.EqualValues(t, 2, near.Index.Usage("alpha").Entries)
	zone, err := near.owner.Reservation(ctx, zones[0])
	require.NoError(t, err)
	require.Equal(t, []string{later}, zone.Admits)
}

func TestAnEditionThatIsTooEarlyEndsNoImportAndMayAddAZone(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{Nodes: 2})
	near, far, ctx := serve(t, pool, "alpha-1"), serve(t, pool, "alpha-2"), t.Context()
	near.imported(t, 0)
	near.duringImport(func() {
		_, err := far.owner.ImportGeozones(ctx, "land", nextEdition(5), client.ImportOptions{})
		assert.Equal(t, http.StatusBadRequest, client.StatusOf(err))
	})
	near.imported(t, 0, 1)

	done, err := near.owner.ImportGeozones(ctx, "land", nextEdition(0, 1, 2), client.ImportOptions{})
	require.NoError(t, err)
	require.Equal(t, []string{client.ZoneUnchanged, client.ZoneAdded}, []string{done.Zones[1].Change, done.Zones[2].Change})
	failure(t, http.StatusConflict, errOf(near.operator.File(ctx, "f", plan(pad(1)))))
	file(t, near.operator, "f", plan(pad(2)))
}

func TestAZoneThatWasReplacedByHandIsLiftedWithItsSet(t *testing.T) {
	t.Parallel()
	n, ctx := serveOne(t), t.Context()
	id := n.imported(t, 0)[0]
	require.NoError(t, errOf(n.owner.PutRestriction(ctx, id, n.tokenOf(t, id), closing(7))))
	lifted, err := n.owner.LiftGeozones(ctx, "land", n.inForce())
	require.NoError(t, err)
	require.Equal(t, []client.ImportedZone{{Zone: "land/XXX/Z0", Restriction: id, Change: client.ZoneLifted}}, lifted.Zones)
}

func TestAnAdmissionHeedsItsTokenAndLeavesThePublicationRepeatable(t *testing.T) {
	t.Parallel()
	n, ctx, id, guest := serveOne(t), t.Context(), uuid.NewString(), uuid.NewString()
	asked := closing(0)
	first, err := n.owner.PutRestriction(ctx, id, "", asked)
	require.NoError(t, err)
	admit := func(guest, token string) error {
		return n.owner.Do(ctx, client.Request{Method: http.MethodPut, Path: "/v1/restrictions/" + id + "/admits/" + guest, IfMatch: token}, nil)
	}
	failure(t, http.StatusPreconditionFailed, admit(guest, "stale"))
	require.NoError(t, admit(guest, first.Token))
	require.NoError(t, admit(guest, first.Token), "a repeat")
	failure(t, http.StatusPreconditionFailed, admit(uuid.NewString(), first.Token))

	again, err := n.owner.PutRestriction(ctx, id, "", asked)
	require.NoError(t, err)
	require.Equal(t, []string{guest}, again.Admits)
	failure(t, http.StatusPreconditionRequired, errOf(n.owner.PutRestriction(ctx, id, "", closing(1))))
	asked.Admits = []string{uuid.NewString()}
	failure(t, http.StatusPreconditionRequired, errOf(n.owner.PutRestriction(ctx, id, "", asked)))
}

func TestALiftDoesNotAnswerWithAnEarlierRestrictionOfItsID(t *testing.T) {
	t.Parallel()
	n, ctx, id := serveOne(t), t.Context(), uuid.NewString()
	require.NoError(t, errOf(n.owner.PutRestriction(ctx, id, "", closing(0))))
	require.NoError(t, n.owner.DeleteRestriction(ctx, id))
	brief := closing(1)
	brief.Volumes[0].Start, brief.Volumes[0].End = time.Now().Add(-time.Minute), time.Now().Add(2*time.Second)
	require.NoError(t, errOf(n.owner.PutRestriction(ctx, id, "", brief)))
	require.Eventually(t, func() bool { return n.Index.Usage("alpha").Entries == 0 }, time.Minute, 20*time.Millisecond)
	failure(t, http.StatusNotFound, n.owner.DeleteRestriction(ctx, id))
}
