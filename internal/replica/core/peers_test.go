package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/ledger"
)

func TestANodeDoesNotTrustARivalThatListsIt(t *testing.T) {
	party := func(id string, names ...string) ledger.Party {
		p := ledger.Party{ID: id}
		for _, name := range names {
			p.Nodes = append(p.Nodes, ledger.Node{Name: name})
		}
		return p
	}
	c := &Core{Config: Config{Notary: ledger.Notary{Node: "a1"}}}
	c.joinParts()
	c.view.Roster = &ledger.Roster{Version: 1, Parties: []ledger.Party{party("a", "a1", "a2"), party("b", "b1"), party("c", "c1")}}
	c.rosterChanged()
	c.SetContacts(&ledger.Roster{Version: 3, Parties: []ledger.Party{party("a", "a2"), party("b", "b1", "a1"), party("c", "c1")}})
	require.False(t, c.trusts(c.peers.byName["b1"]))
	require.True(t, c.trusts(c.peers.byName["a2"]))
}
