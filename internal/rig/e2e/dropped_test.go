package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

func TestAnAmendmentNamesThePadsThatItDropsAndHowToPutThemBack(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:2]})
	own, rival := p.Charter.Providers[0], p.Charter.Providers[1]
	dir, path := filepath.Join(p.Dir, own.ID), filepath.Join(t.TempDir(), "amendment.json")
	var lng, lat float64
	for _, corner := range own.Region {
		lng, lat = lng+corner[0]/float64(len(own.Region)), lat+corner[1]/float64(len(own.Region))
	}
	const older, newer = "00000000-0000-4000-8000-000000000001", "00000000-0000-4000-8000-000000000002"
	for i, id := range []string{older, newer} {
		airpact(t, "pads", "add", "--dir", dir, "--id", id, fmt.Sprintf("--at=%v,%v", lng, lat+0.01*float64(i)), "--floor=-5.5", "--ceiling=40", "--guest", rival.ID, "--group", "3")
	}
	before := airpact(t, "pads", "list", "--dir", dir, "--json")
	amend := func(quota string) []string {
		return []string{
			airpact(t, "charter", "propose", "--dir", dir, "--out", path, "--quota", quota),
			airpact(t, "charter", "sign", "--dir", dir, path),
			airpact(t, "charter", "sign", "--dir", filepath.Join(p.Dir, rival.ID), path),
			airpact(t, "charter", "apply", "--dir", dir, path),
		}
	}
	said := amend("pads=1")
	for _, text := range said {
		require.Contains(t, text, newer)
		require.NotContains(t, text, older)
	}
	require.NotContains(t, airpact(t, "pads", "list", "--dir", dir), newer)
	require.NotContains(t, strings.Join(amend("pads=2"), ""), "drop")
	again := regexp.MustCompile(`pads add .*`).FindString(said[0])
	airpact(t, append(strings.Fields(again), "--dir", dir)...)
	require.JSONEq(t, before, airpact(t, "pads", "list", "--dir", dir, "--json"))
}

func TestARestoreSaysThatLaterGroundStopsAreLost(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	n := p.Node("corvid-1")
	dir, path := filepath.Dir(n.Dir), filepath.Join(t.TempDir(), "book.backup")
	airpact(t, "ground-stops", "put", "fog", "--dir", dir, "--until", "+2h")
	airpact(t, "backup", "--dir", dir, path)
	airpact(t, "ground-stops", "put", "squall", "--dir", dir, "--until", "+2h")
	n.Kill()
	emptyData(t, n)
	require.NoError(t, n.Start())
	awaitStatus(t, operator(t, memberOf(t, dir)), "the node has the index", func(s *client.Status) bool { return s.Index.Ready })
	airpact(t, "charter", "found-book", "--dir", dir)
	require.Regexp(t, `ground stop .* after the backup is lost.*are: fog\.`, airpact(t, "restore", "--dir", dir, path))
}
