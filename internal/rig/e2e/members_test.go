package e2e

// This file changes who belongs to a pool while a fault run loads it and judges every answer.

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rig/chaos"
)

// underJudgedLoad runs a script, which must end well within the duration, while the given providers' nodes are loaded.
func underJudgedLoad(t *testing.T, providers []client.PoolProvider, duration time.Duration, script func()) {
	var result *chaos.Result
	var err error
	ctx, cancel := context.WithCancel(t.Context())
	done, isSetUp, began := make(chan struct{}), make(chan struct{}), time.Now()
	defer func() {
		cancel()
		<-done
	}()
	go func() {
		defer close(done)
		result, err = chaos.Run(ctx, chaos.Config{
			Seed: 1, Duration: duration, Scenario: "peak", Scale: 0.002, Outside: providers, Began: func() { close(isSetUp) },
		})
	}()
	time.Sleep(4 * time.Second)
	select {
	case <-isSetUp:
	case <-done:
		require.NoError(t, err)
	}
	script()
	require.Less(t, time.Since(began), duration, "the load ended before the script")
	<-done
	require.NoError(t, err)
	require.True(t, result.OK(), "%v", result)
	t.Log(result)
}

func startLongPool(t *testing.T) *pool.Pool {
	effort.NeedsLong(t)
	return startPool(t, pool.Options{})
}

func seatOf(t *testing.T, p *pool.Pool, provider string) (seat *pool.Node) {
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(p.NodesOf(provider), func(n *pool.Node) bool {
			seat = n
			status, err := n.Status(t.Context())
			return err == nil && votes(status)
		})
	}, patience, 50*time.Millisecond, "%s has no seat", provider)
	return seat
}

func TestChaosWhileAProviderComesAndGoes(t *testing.T) {
	p, home := startLongPool(t), t.TempDir()
	t.Cleanup(func() { forgetMarks(t, home) })
	dir := func(id string) string { return filepath.Join(p.Dir, id) }
	crash := func(n *pool.Node) {
		n.Kill()
		time.Sleep(time.Second)
		require.NoError(t, n.Start())
	}
	region, wren := pool.Region{ID: "wren", Polygon: []client.LngLat{{-99, 37}, {-98.9, 37}, {-98.9, 37.1}, {-99, 37.1}}}, filepath.Join(home, "wren")
	airpact(t, "init", "provider", "--dir", wren, "--id", "wren", "--region", writeRegions(t, region), "--node", newPlace(t, "wren-1"))

	underJudgedLoad(t, p.Describe().Providers, 40*time.Second, func() {
		amend(t, []string{dir("corvid"), dir("halden"), dir("tessel")}, "--admit", filepath.Join(wren, pool.CardFile))
		airpact(t, "charter", "export", "--dir", dir("corvid"), home)
		airpact(t, "init", "join", "--dir", wren, filepath.Join(home, node.FirstCharterFile), filepath.Join(home, node.CharterFile))
		background(t, "node", "--dir", filepath.Join(wren, "wren-1"))
		crash(p.Leader(patient(t)))
		newcomer, request := operator(t, memberOf(t, wren)), plan(0)
		awaitStatus(t, newcomer, "the newcomer votes", votes)
		request.Volumes[0].Circle.Center = client.LngLat{-98.95, 37.05} // The run judges only the sky near the founders.
		flight, err := newcomer.WithCertified().File(patient(t), "left-behind", request)
		require.NoError(t, err)

		for _, provider := range p.Describe().Providers {
			seatOf(t, p, provider.ID)
		}
		amend(t, []string{dir("corvid"), dir("halden"), dir("tessel"), dir("meridian")}, "--remove", "wren")
		crash(seatOf(t, p, "halden"))
		requireBlocks(t, flight, operator(t, memberOf(t, dir("skyledger"))))
	})
}

// The cut comes about when the seat is handed over, about when the charter changes, while the
// book lets the node go, and as soon as the retirement is answered. The book must need no help.
func TestChaosWithAPowerCutDuringARetirement(t *testing.T) {
	const marked = "as it is marked as leaving"
	for name, after := range map[string]time.Duration{"20ms": 20 * time.Millisecond, "80ms": 80 * time.Millisecond, marked: patience, "at the answer": patience} {
		t.Run(name, func(t *testing.T) {
			p := startLongPool(t)
			leaving, staying := seatOf(t, p, "corvid"), p.Describe().Providers
			for i := range staying {
				staying[i].Nodes = slices.DeleteFunc(staying[i].Nodes, func(n client.PoolNode) bool { return n.Name == leaving.Name })
			}
			corvid, err := pool.OpenMember(filepath.Join(p.Dir, "corvid"))
			require.NoError(t, err)
			underJudgedLoad(t, staying, 20*time.Second, func() {
				untilTheCut, cancel := context.WithTimeout(t.Context(), after)
				defer cancel()
				go func() {
					for ; name == marked && untilTheCut.Err() == nil; time.Sleep(time.Millisecond) {
						if _, err := os.Stat(filepath.Join(leaving.Dir, node.CharterFile)); err == nil {
							cancel()
						}
					}
				}()
				outcome := corvid.RetireNode(untilTheCut, leaving.Name)
				for _, n := range p.Nodes {
					n.Pause()
				}
				for _, n := range p.Nodes {
					n.Kill()
					require.NoError(t, node.RemoveMarks(n.Dir))
				}
				t.Log("the retirement got:", outcome)
				for _, n := range p.Nodes {
					if n != leaving || outcome != nil { // After the answer, its folder may have been destroyed.
						require.NoError(t, n.Start())
					}
				}
				for _, n := range p.NodesOf("corvid") {
					if n != leaving {
						awaitNode(t, n, "is ready", func(s *client.Status) bool { return s.Ready })
					}
				}
				present, err := corvid.Charter(patient(t))
				require.NoError(t, err)
				if present.Lists(leaving.Name) {
					require.NoError(t, corvid.RetireNode(patient(t), leaving.Name))
				}
			})
		})
	}
}
