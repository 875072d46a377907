package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

func TestARevocationThatIsLostWithBothHoldersLetsNobodyIn(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p, sky := startKeeping(t, 3)
	a, b, c := p.Node("skyledger-1"), p.Node("skyledger-2"), p.Node("skyledger-3")
	m, err := pool.OpenMember(sky)
	require.NoError(t, err)
	owner, err := m.Client()
	require.NoError(t, err)
	t.Cleanup(owner.Close)
	issued, err := owner.IssueCredential(patient(t), client.CredentialRequest{Operator: "acme"})
	require.NoError(t, err)
	leaver := owner.WithToken(issued.Token).At(2)
	flight := file(t, leaver, 2)
	c.Stop()
	require.NoError(t, owner.RevokeCredential(patient(t), issued.ID))

	blackOut(t, a, b)
	emptyData(t, a)
	emptyData(t, b)
	boot(t, a, b, c)
	awaitNode(t, a, "waits for its administrator", func(s *client.Status) bool {
		require.False(t, s.Book.Ready)
		return strings.Contains(s.Book.Waiting, "--accept-loss")
	})

	a.Stop()
	a.Args = []string{"--accept-loss"}
	boot(t, a)
	awaitNode(t, c, "serves", func(s *client.Status) bool { return s.Ready })
	_, err = leaver.Flight(patient(t), flight.ID)
	require.Equal(t, http.StatusUnauthorized, client.StatusOf(err), "%v", err)
}
