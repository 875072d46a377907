package releases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/charter"
)

type sent map[string]string

func (s sent) Send(to string, message []byte) { s[to] = string(message) }

func newCensus(mirrors bool) (*Census, sent) {
	pact, network := new(charter.Charter), sent{}
	for _, id := range []string{"a", "b", "c"} {
		pact.Providers = append(pact.Providers, charter.Provider{ID: id, Nodes: []charter.Node{{Name: id + "1"}, {Name: id + "2"}}})
	}
	return New(Config{
		Node: "a1", Provider: "a", Program: Program{"v1", 4}, Network: network,
		Charter: func() *charter.Charter { return pact }, Mirrors: func() bool { return mirrors },
	}), network
}

func TestARivalSpeaksOnlyForItsOwnNodesAndOnlyInPlainText(t *testing.T) {
	c, _ := newCensus(false)
	c.Hear("b1", "b", []byte(`{"a1":{"release":"x"},"c1":{"release":"x"},"b1":{"release":"\u001b[2J"},"b2":{"release":"v2","newest":5}}`))
	u := c.Describe(4)
	require.Equal(t, []client.NodeRelease{
		{Node: "a1", Provider: "a", Release: "v1", RunsUpTo: 4},
		{Node: "a2", Provider: "a"},
		{Node: "b1", Provider: "b"},
		{Node: "b2", Provider: "b", Release: "v2", RunsUpTo: 5},
		{Node: "c1", Provider: "c"},
		{Node: "c2", Provider: "c"},
	}, u.Nodes)
	require.Equal(t, "The gate to version 5 waits for 2 of these providers to upgrade all their nodes: a, b, c.", u.Waiting)
}

func TestSilentNodesCountAsAnotherProgramOnlyAtFirst(t *testing.T) {
	c, network := newCensus(true)
	for range listenRounds + 1 {
		require.False(t, c.OneProgram())
		c.tell()
	}
	require.True(t, c.OneProgram())
	require.Equal(t, sent{"a2": `{"a1":{"release":"v1","newest":4}}`}, network, "a mirror dials no rival")
	require.Empty(t, c.Describe(4).Waiting)

	c.Hear("a2", "a", []byte(`{"a2":{"release":"v1.1","newest":4}}`))
	require.False(t, c.OneProgram())
}

func TestALostBookIsNotSaidToWaitForAGate(t *testing.T) {
	for _, runs := range []bool{false, true} {
		c, _ := newCensus(false)
		c.config.Charter().SetInForce(5)
		c.config.BookRuns = func() bool { return runs }
		c.programs["a1"], c.programs["a2"] = Program{"v2", 5}, Program{"v2", 5}
		require.Equal(t, runs, c.Describe(4).Waiting != "")
	}
}

func TestABooksGateNeedsMostOfItsNodesUpAndUpgraded(t *testing.T) {
	c, _ := newCensus(false)
	c.config.Charter().SetInForce(5)
	c.programs["a1"] = Program{"v2", 5}
	own := c.config.Charter().Provider("a")
	own.Nodes = append(own.Nodes, charter.Node{Name: "a3"})
	upgraded := []byte(`{"a2":{"release":"v2","newest":5}}`)

	c.Hear("a3", "a", []byte(`{"a3":{"release":"v1","newest":4}}`))
	require.False(t, c.MostRun(own, 5))
	require.Equal(t, "The gate of the book of a waits for 1 of these nodes to run version 5: a2, a3.", c.Describe(4).Waiting)
	c.Hear("a2", "a", upgraded)
	require.True(t, c.MostRun(own, 5))

	for range listenRounds + 1 {
		c.tell()
	}
	require.False(t, c.MostRun(own, 5), "a2 is down, so the book cannot spare a3")
	c.Hear("a2", "a", upgraded)
	require.True(t, c.MostRun(own, 5))
}
