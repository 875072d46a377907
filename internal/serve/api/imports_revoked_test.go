package api

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestAnImportWhoseCallerIsShutOutWhileItsZonesAreStagedChangesNothing(t *testing.T) {
	for name, status := range map[string]int{"revoked": http.StatusUnauthorized, "suspended": http.StatusForbidden, "left alone": http.StatusOK} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pool := providertest.New(t, providertest.Options{Nodes: 3})
				n, sibling := pool.Node("alpha-1"), pool.Node("alpha-2")
				time.Sleep(2 * time.Second)
				ctx, admin := attempts.AsDuty(t.Context()), provider.Caller{Operator: "@provider", MaxPriority: 100, Provider: true}
				issued, err := n.Issue(ctx, admin, access.Credential{Operator: "clerk", Authority: n.Index.Charter().Authorities[0].ID})
				require.NoError(t, err)
				server := New(Config{Provider: n.Provider, Index: n.Index, Book: n.Book, Feed: feed.New(feed.Config{Book: n.Book}), IndexLog: n.IndexLog, BookLog: n.BookLog})
				staging := make(chan struct{})
				n.IndexLog.Intercept(func(data []byte) providertest.Fate {
					command, _ := index.Decode(data, false, nil)
					if _, stages := command.(*index.Stage); !stages {
						return providertest.Deliver
					}
					close(staging)
					return providertest.Hold
				})
				answered := make(chan *httptest.ResponseRecorder)
				go func() {
					r, w := httptest.NewRequest(http.MethodPut, "/v1/geozones/land", bytes.NewReader(zonesOver(0))), httptest.NewRecorder()
					r.Header.Set("Authorization", "Bearer "+issued.Token)
					server.ServeHTTP(w, r)
					answered <- w
				}()

				<-staging
				synctest.Wait() // Until the log holds the command, Release would miss it.
				switch name {
				case "revoked":
					err = sibling.Revoke(ctx, admin, issued.ID)
				case "suspended":
					_, err = sibling.SetOperator(ctx, admin, "clerk", client.OperatorSettings{Suspended: true})
				}
				require.NoError(t, err)
				n.IndexLog.Intercept(nil)
				n.IndexLog.Release()
				w := <-answered
				require.Equal(t, status, w.Code, w.Body.String())
				time.Sleep(time.Second)
				require.Equal(t, status == http.StatusOK, sibling.Index.Usage("alpha").Entries > 0)
			})
		})
	}
}
