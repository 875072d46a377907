package history_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/history"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
)

func TestHistoryIsProvedAgainOnceItsSignersHaveNewKeys(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.withShelfOf(1 << 30)
		w.keySuffix = " again"
		for _, name := range names {
			old, c := w.keeper(name), w.Node(name).Index.Charter()
			old.stop()
			_, own := c.Node(name)
			u := c.ProposeUpdate(own)
			u.Nodes[0].Key = providertest.Key(name + w.keySuffix).Public().(ed25519.PublicKey)
			u.Sign(providertest.Key(own.ID))
			_, err := w.Node(name).Update(attempts.AsDuty(w.Context()), provider.Caller{Provider: true}, u, c.Version)
			require.NoError(w, err)
			w.start(name, old.dir)
		}
		w.wait(5 * time.Minute)
		answer, err := w.ask("alpha-1", s.at)
		require.NoError(w, err)
		_, err = history.Verify(answer, w.Charter)
		require.NoError(w, err, "the charter of that time verifies it")
		require.True(w, answer.Proved)
		_, err = history.Verify(answer, w.Node("alpha-1").Index.Charter())
		require.NoError(w, err)
	})
}

func TestHistoryStaysProvedOnceThePoolHasGrown(t *testing.T) {
	inWorldWith(t, providertest.Options{Providers: 5}, func(w *world) {
		w.keeper("charlie-1").stop()
		later := w.Charter.Providers[2:]
		for _, p := range later {
			w.amend(func(c *charter.Charter) { c.Remove(p.ID) })
		}
		w.file(9, 0, time.Hour)
		w.wait(5 * time.Second)
		at := w.now()
		w.wait(90 * time.Second)
		members := []string{"alpha-1", "bravo-1"}
		for _, p := range later {
			w.amend(func(c *charter.Charter) { c.Providers = append(c.Providers, p) })
			members = append(members, w.start(p.Nodes[0].Name, t.TempDir()).name)
			w.wait(3 * time.Minute)
			for _, name := range members {
				answer, err := w.ask(name, at)
				require.NoError(w, err, name)
				require.True(w, answer.Proved, "at %s, in a pool of %d", name, len(members))
				_, err = history.Verify(answer, w.Node("alpha-1").Index.Charter())
				require.NoError(w, err)
			}
		}
	})
}

func TestKnownIssueALoneProvidersHistoryIsUnprovedOnceOthersJoin(t *testing.T) {
	inWorldWith(t, providertest.Options{Providers: 1}, func(w *world) {
		w.keeper("bravo-1").stop()
		w.keeper("charlie-1").stop()
		w.file(9, 0, time.Hour)
		w.wait(5 * time.Second)
		at := w.now()
		isProved := func() bool {
			w.wait(3 * time.Minute)
			answer, err := w.ask("alpha-1", at)
			require.NoError(w, err)
			return answer.Proved
		}
		require.True(w, isProved())
		key := func(name string) ed25519.PublicKey { return providertest.Key(name).Public().(ed25519.PublicKey) }
		w.amend(func(c *charter.Charter) {
			c.Providers = append(c.Providers, charter.Provider{ID: "bravo", Name: "bravo", Key: key("bravo"), Nodes: []charter.Node{
				{Name: "bravo-1", PeerAddr: "127.0.0.1:11", URL: "http://127.0.0.1:11", Key: key("bravo-1")},
			}})
		})
		w.start("bravo-1", t.TempDir())
		known.Issue(w, isProved(), "the newcomer takes no page on one provider's word")
	})
}
