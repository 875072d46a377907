package e2e

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

func TestARevocationShutsOutACredentialAtTwoNodesWithNoPool(t *testing.T) {
	effort.NeedsFull(t)
	for name, refusal := range map[string]int{"the third node fails later": http.StatusUnauthorized, "it fails with the pool": http.StatusServiceUnavailable} {
		t.Run(name, func(t *testing.T) {
			p := startPool(t, pool.Options{Nodes: 3, Regions: pool.Larkmoor()[:2]})
			own, rivals := p.Nodes[:3], p.Nodes[3:]
			admin := oneTry(t, own[0], p.Describe().Providers[0].Credentials.Provider)
			asProvider := p.Describe().Providers[0]
			asProvider.Credentials.Operator = asProvider.Credentials.Provider
			issued, err := operator(t, asProvider).IssueCredential(t.Context(), client.CredentialRequest{Operator: "acme"})
			require.NoError(t, err)
			answers := func(n *pool.Node) int {
				_, err := oneTry(t, n, issued.Token).Operator(t.Context(), "acme")
				if refused, ok := errors.AsType[*client.Error](err); ok {
					return refused.Status
				} else if err != nil {
					return 0
				}
				return http.StatusOK
			}
			for _, n := range own {
				awaitNode(t, n, "is a holder", func(s *client.Status) bool { return s.Book.Holder })
			}
			for _, n := range rivals {
				n.Kill()
			}
			if refusal == http.StatusUnauthorized {
				awaitBooksNotice(t, own[0])
			}
			own[2].Kill()

			// On a starved machine the notice may come first after all, so 401 is always right.
			require.Eventually(t, func() bool {
				refused, ok := errors.AsType[*client.Error](admin.RevokeCredential(t.Context(), issued.ID))
				t.Log(refused)
				return ok && refused.Status == http.StatusGatewayTimeout
			}, time.Minute, 100*time.Millisecond)
			for _, n := range own[:2] {
				require.Contains(t, []int{http.StatusServiceUnavailable, http.StatusUnauthorized}, answers(n))
			}
			if refusal != http.StatusUnauthorized {
				require.NoError(t, own[2].Start())
			}
			require.Eventually(t, func() bool { return answers(own[1]) == http.StatusUnauthorized }, time.Minute, 100*time.Millisecond)
		})
	}
}
