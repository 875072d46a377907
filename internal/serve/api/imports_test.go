package api

import (
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

func (n *testNode) official(t *testing.T, name string) (c *client.Client, credential string) {
	issued, err := n.owner.IssueCredential(t.Context(), client.CredentialRequest{Operator: name, Authority: providertest.Authority})
	require.NoError(t, err)
	c, err = client.New(client.Config{URLs: []string{n.web.URL}, Token: issued.Token, AttemptTimeout: time.Minute})
	require.NoError(t, err)
	return c, issued.ID
}

// duringImport calls meanwhile when an import is about to stage a zone.
func (n *testNode) duringImport(meanwhile func()) {
	var once sync.Once
	n.IndexLog.Intercept(func(command []byte) providertest.Fate {
		if c, _ := index.Decode(command, false, nil); c != nil {
			if _, ok := c.(*index.Stage); ok {
				once.Do(meanwhile)
			}
		}
		return providertest.Deliver
	})
}

func TestAnImportWhoseCredentialEndsSaysTrulyThatItWasRefused(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	n := serveOne(t)
	ann, credential := n.official(t, "ann")
	require.NoError(t, importZones(0)(t.Context(), ann))
	cursor := n.Index.Cursor()
	n.duringImport(func() {
		require.NoError(t, n.owner.RevokeCredential(t.Context(), credential))
		time.Sleep(renewInterval + time.Second/2)
	})
	err := n.replaceZones(1, 2)(t.Context(), ann)
	require.Equal(t, http.StatusUnauthorized, client.StatusOf(err))
	require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
	require.Equal(t, cursor, n.Index.Cursor())
}

func TestARefusedImportLeavesAColleaguesAlone(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{Nodes: 2})
	near, far := serve(t, pool, "alpha-1"), serve(t, pool, "alpha-2")
	bob, _ := far.official(t, "bob")
	require.NoError(t, errOf(near.owner.SetOperator(t.Context(), "bob", client.OperatorSettings{Suspended: true})))
	near.duringImport(func() {
		for _, dry := range []bool{true, false} {
			failure(t, http.StatusForbidden, errOf(bob.ImportGeozones(t.Context(), "land", zonesOver(5), client.ImportOptions{DryRun: dry})))
		}
	})
	require.NoError(t, importZones(0, 1)(t.Context(), near.owner))
}

func TestOneAuthoritysSlowUploadHoldsUpNoOthers(t *testing.T) {
	t.Parallel()
	n := serve(t, providertest.New(t, providertest.Options{Charter: func(c *charter.Charter) {
		c.Authorities = append(c.Authorities, charter.Authority{ID: "parks", Name: "Parks", Provider: "alpha"})
	}}), "alpha-1")
	issued, err := n.owner.IssueCredential(t.Context(), client.CredentialRequest{Operator: "ranger", Authority: "parks"})
	require.NoError(t, err)
	body, rest := io.Pipe()
	slow, err := http.NewRequestWithContext(t.Context(), http.MethodPut, n.web.URL+"/v1/geozones/woods", body)
	require.NoError(t, err)
	slow.Header = http.Header{"Authorization": {"Bearer " + issued.Token}, "Expect": {"100-continue"}}
	status := make(chan int, 1)
	go func() {
		defer close(status)
		if answer, err := (&http.Transport{ExpectContinueTimeout: time.Minute, DisableKeepAlives: true}).RoundTrip(slow); err == nil {
			status <- answer.StatusCode
			_ = answer.Body.Close()
		}
	}()
	defer rest.Close()
	file := zonesOver(3)
	require.NoError(t, errOf(rest.Write(file[:10]))) // The node has begun to read it.

	ann, _ := n.official(t, "ann")
	require.NoError(t, importZones(0)(t.Context(), ann))
	require.NoError(t, errOf(rest.Write(file[10:])))
	require.NoError(t, rest.Close())
	require.Equal(t, http.StatusOK, <-status)
}
