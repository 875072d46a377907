package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rules/charter"
)

// bookOpensAfterAReturn has a provider found its book again, be removed and admitted again, and restart.
// Without remembers, the amendments are those of v0.4.0.
func bookOpensAfterAReturn(t *testing.T, remembers bool) (opens bool) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:4]})
	n, c := p.Node("halden-1"), operators(t, p.Describe())["halden"]
	n.Stop()
	require.NoError(t, os.RemoveAll(filepath.Join(n.Dir, node.DataDir)))
	require.NoError(t, n.Start())
	foundBook(t, filepath.Join(p.Dir, "halden"), c)
	awaitStatus(t, c, "it votes", votes)
	file(t, c, 1)

	var voters []*pool.Member
	for _, id := range []string{"skyledger", "corvid", "tessel"} {
		m, err := pool.OpenMember(filepath.Join(p.Dir, id))
		require.NoError(t, err)
		voters = append(voters, m)
	}
	enact := func(edit func(*charter.Charter)) {
		present, err := voters[0].Charter(patient(t))
		require.NoError(t, err)
		a := present.Propose()
		a.Remembers = remembers
		edit(a.Charter)
		for _, m := range voters {
			key, err := m.Key(present)
			require.NoError(t, err)
			a.Sign(m.ID, key)
		}
		eventually(t, "the amendment is in force", func() error {
			_, err := voters[0].Amend(patient(t), a)
			return err
		})
	}
	var card charter.Provider
	enact(func(next *charter.Charter) {
		card = *next.Provider("halden")
		next.Remove("halden")
	})
	card.Book, card.Revision = nil, 0
	enact(func(next *charter.Charter) { next.Providers = append(next.Providers, card) })
	eventually(t, "its node has saved the new charter", func() error {
		present, err := voters[0].Charter(patient(t))
		require.NoError(t, err)
		if saved, err := node.ReadCharter(filepath.Join(n.Dir, node.CharterFile)); err != nil || saved.Version == present.Version {
			return err
		}
		return os.ErrNotExist
	})

	require.NoError(t, n.Restart())
	awaitStatus(t, c, "it opens or refuses its book", func(s *client.Status) bool {
		opens = s.Ready
		return opens || s.Index.Ready && strings.Contains(s.Book.Waiting, "founded by other nodes")
	})
	if opens {
		flight, err := c.Flight(patient(t), "flight-1")
		require.NoError(t, err)
		require.False(t, flight.DetailsMissing)
	}
	return opens
}

func TestAProviderThatReturnsOpensTheBookThatItFounded(t *testing.T) {
	require.True(t, bookOpensAfterAReturn(t, true))
}

func TestKnownIssueAProviderThatV040RemovedCannotOpenTheBookThatItFounded(t *testing.T) {
	known.Issue(t, bookOpensAfterAReturn(t, false), "its node refused its own book as another log's")
}
