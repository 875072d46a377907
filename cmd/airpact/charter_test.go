package main

import (
	"crypto/ed25519"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rules/charter"
)

// governed is a pool of three, whose first provider's node shows present and refuses every change as out of date.
type governed struct {
	*testing.T
	members []*pool.Member
	present *charter.Charter
}

func newGoverned(t *testing.T) *governed {
	g := &governed{T: t}
	server := serveAsNode(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			answering(200, string(g.present.JSON()))(w, r)
		} else {
			answering(409, `{"error":{"code":"stale","message":"out of date"}}`)(w, r)
		}
	}))
	t.Cleanup(server.Close)
	p, err := pool.Create(pool.Options{Dir: t.TempDir(), Regions: pool.Grid(3), Nodes: 1})
	require.NoError(t, err)
	g.present = p.Charter
	for _, listed := range p.Charter.Providers {
		m, err := pool.OpenMember(filepath.Join(p.Dir, listed.ID))
		require.NoError(t, err)
		m.Nodes[0].URL = server.URL
		require.NoError(t, m.Save())
		g.members = append(g.members, m)
	}
	return g
}

func (g *governed) newKey() ed25519.PublicKey {
	key, _, err := ed25519.GenerateKey(nil)
	require.NoError(g, err)
	return key
}

func (g *governed) card(id string) charter.Provider {
	return charter.Provider{ID: id, Name: id, Key: g.newKey(), Nodes: []charter.Node{{Name: id + "-9", PeerAddr: "127.0.0.1:7900", URL: "http://127.0.0.1:7901", Key: g.newKey()}}}
}

func (g *governed) admitting(card charter.Provider) *charter.Amendment {
	a := g.present.Propose()
	a.Charter.Providers = append(a.Charter.Providers, card)
	for _, m := range g.members {
		key, err := m.Key(g.present)
		require.NoError(g, err)
		a.Sign(m.ID, key)
	}
	return a
}

// update stands for a provider's change to its own entry.
func (g *governed) update(id string, edit func(*charter.Provider)) {
	g.present = g.present.Clone()
	g.present.Version++
	g.present.Provider(id).Revision++
	edit(g.present.Provider(id))
}

func TestOneAmendmentCannotRemoveAProviderAndAdmitItsNewCard(t *testing.T) {
	g := newGoverned(t)
	id, dir := g.members[1].ID, t.TempDir()
	propose := func(card charter.Provider) error {
		path := filepath.Join(dir, "card.json")
		require.NoError(t, node.WriteJSON(path, card))
		cmd := charterProposeCommand()
		cmd.SetArgs([]string{"--dir", g.members[0].Dir, "--out", filepath.Join(dir, "a.json"), "--remove", id, "--admit", path})
		return cmd.ExecuteContext(t.Context())
	}
	require.ErrorContains(t, propose(g.card(id)), "by an amendment of its own")
	require.NoError(t, propose(g.card("other")))
}

func TestALapsedAmendmentWithAnotherCardIsNotTakenForARepeat(t *testing.T) {
	for _, updatesBefore := range []int{0, 2} {
		g := newGoverned(t)
		g.present.SetInForce(versions.First) // In later versions the pool does not refuse a repeat.
		card, moved := g.card("new"), g.card("new")
		moved.Key, moved.Nodes[0].Key, moved.Nodes[0].PeerAddr = card.Key, card.Nodes[0].Key, "127.0.0.1:7902"
		applied, lapsed, misaddressed := g.admitting(card), g.admitting(g.card("new")), g.admitting(moved)
		amend := func(a *charter.Amendment) error {
			_, err := g.members[0].Amend(t.Context(), a)
			return err
		}
		for range updatesBefore {
			g.update(g.members[1].ID, func(p *charter.Provider) { p.Nodes[0].Key = g.newKey() })
		}
		var err error
		g.present, err = g.present.Amended(applied)
		require.NoError(t, err)
		require.NoError(t, amend(applied))
		require.ErrorContains(t, amend(lapsed), "out of date")
		if updatesBefore == 0 {
			require.ErrorContains(t, amend(misaddressed), "out of date")
		}
		for range 2 {
			g.update("new", func(p *charter.Provider) { p.Key = g.newKey() })
			g.update(g.members[2].ID, func(p *charter.Provider) { p.Key, p.Nodes[0].Key = g.newKey(), g.newKey() })
			require.NoError(t, amend(applied))
			require.ErrorContains(t, amend(lapsed), "out of date")
		}
	}
}

func TestALapsedCardWithTheSameKeysIsNotTakenForARepeat(t *testing.T) {
	g := newGoverned(t)
	card, moved := g.card("new"), g.card("new")
	moved.Key, moved.Nodes[0].Key, moved.Nodes[0].PeerAddr = card.Key, card.Nodes[0].Key, "127.0.0.1:7902"
	applied, lapsed := g.admitting(card), g.admitting(moved)
	g.update(g.members[1].ID, func(p *charter.Provider) { p.Nodes[0].Key = g.newKey() })
	var err error
	g.present, err = g.present.Amended(applied)
	require.NoError(t, err)
	_, err = g.members[0].Amend(t.Context(), lapsed)
	require.ErrorContains(t, err, "out of date", "an amendment was called applied, although its node's address is not in force")
}

func TestAnAmendmentShowsAProposersControlCharactersAsText(t *testing.T) {
	g := newGoverned(t)
	a := g.present.Propose()
	a.Charter.Authorities = append(a.Charter.Authorities, charter.Authority{ID: "fire", Name: "\u009b8m\u202e", Provider: g.members[0].ID})
	var shown strings.Builder
	require.NoError(t, printAmendment(t.Context(), &shown, nil, g.present, a))
	require.Contains(t, shown.String(), `\u009b8m\u202e`)
}
