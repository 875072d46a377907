package pool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
)

func TestCreatePutsNodesInZones(t *testing.T) {
	for _, test := range []struct {
		zoning Zoning
		nodes  int
		want   []string
	}{
		{NoZones, 3, []string{"", "", "", "", "", ""}},
		{ZonesInOrder, 3, []string{"zone-1", "zone-2", "zone-3", "zone-1", "zone-2", "zone-3"}},
		{ZonesStaggered, 3, []string{"zone-1", "zone-2", "zone-3", "zone-2", "zone-3", "zone-1"}},
		{ZonesInOrder, 2, []string{"", "", "", ""}},
	} {
		p, err := Create(Options{Dir: t.TempDir(), Regions: Grid(2), Nodes: test.nodes, Zones: test.zoning, Hosts: []string{loopback}, Port: 7400})
		require.NoError(t, err)
		var zones []string
		for _, n := range p.Nodes {
			zones = append(zones, n.Zone())
		}
		require.Equal(t, test.want, zones)
	}
}

func TestANodeInAZoneMovesOnlyToANamedOne(t *testing.T) {
	place := Place{Name: "a-1", Host: loopback, APIPort: 7400, PeerPort: 7401, Zone: "Use1"}
	_, err := NewMember(t.TempDir(), Region{ID: "a", Name: "a"}, []Place{place}, Former{})
	require.ErrorContains(t, err, "cannot name a zone")

	p, err := Create(Options{Dir: t.TempDir(), Regions: Grid(1), Zones: ZonesInOrder, Hosts: []string{loopback}, Port: 7400})
	require.NoError(t, err)
	listed := p.Charter.Providers[0]
	place.Name, place.Zone = listed.Nodes[0].Name, ""
	require.ErrorContains(t, p.members[0].relist(&charter.Update{Nodes: listed.Nodes}, []Place{place}), "say which zone it moves to")
	place.Zone = "zone-2"
	require.NoError(t, p.members[0].relist(&charter.Update{Nodes: listed.Nodes}, []Place{place}))
}
