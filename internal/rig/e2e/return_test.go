package e2e

import (
	"os"
	"path/filepath"
	"slices"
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

// returnWithAFoundedBook has a provider found its book again, be removed and admitted again, and restart.
// Without remembers, the amendments are those of v0.4.0. It returns the pool, and a client of that provider.
func returnWithAFoundedBook(t *testing.T, remembers bool) (*pool.Pool, *client.Client) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:4]})
	n, c := p.Node("halden-1"), operators(t, p.Describe())["halden"]
	n.Stop()
	require.NoError(t, os.RemoveAll(filepath.Join(n.Dir, node.DataDir)))
	require.NoError(t, n.Start())
	c = foundEmptyBook(t, filepath.Join(p.Dir, "halden"), c)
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
	awaitStatus(t, c, "it opens its book", func(s *client.Status) bool { return s.Ready })
	flight, err := c.Flight(patient(t), "flight-1")
	require.NoError(t, err)
	require.False(t, flight.DetailsMissing)
	return p, c
}

func TestAProviderThatReturnsOpensTheBookThatItFounded(t *testing.T) {
	returnWithAFoundedBook(t, true)
}

func TestAProviderThatV040RemovedOpensItsBookAndCanFoundItAgain(t *testing.T) {
	p, c := returnWithAFoundedBook(t, false)
	awaitStatus(t, c, "it says what to do", func(s *client.Status) bool {
		return slices.ContainsFunc(s.Index.Alarms, func(a client.Alarm) bool { return strings.Contains(a.Message, "found-book") })
	})
	n := p.Node("halden-1")
	n.Stop()
	require.NoError(t, os.RemoveAll(filepath.Join(n.Dir, node.DataDir)))
	require.NoError(t, n.Start())
	c = foundEmptyBook(t, filepath.Join(p.Dir, "halden"), c)
	awaitStatus(t, c, "it votes", votes)
	file(t, c, 2)
}

func TestKnownIssueANewNodeCannotJoinABookWhoseFoundingV040Dropped(t *testing.T) {
	p, _ := returnWithAFoundedBook(t, false)
	dir := filepath.Join(p.Dir, "halden")
	airpact(t, "charter", "add-node", "--dir", dir, newPlace(t, "halden-2"))
	added, err := node.ReadCharter(filepath.Join(dir, "halden-2", node.CharterFile))
	require.NoError(t, err)
	known.Issue(t, added.BookGeneration("halden") == 1, "its folder named the provider's first book, and not the one that its sibling holds")
}

// foundEmptyBook is foundBook for a provider that has no backup. It returns a client with the new credential.
func foundEmptyBook(t *testing.T, dir string, c *client.Client) *client.Client {
	foundBook(t, dir, c)
	airpact(t, "restore", "--no-backup", "--dir", dir)
	return operator(t, memberOf(t, dir))
}
