package client_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func (g *growing) stall(nodes ...string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stalling = nodes
}

// callFor makes a call each second, and returns how many went to each node.
func (g *growing) callFor(t *testing.T, c *client.Client, seconds int) map[string]int {
	g.calls = map[string]int{}
	for range seconds {
		_, err := c.End(t.Context(), "f")
		require.NoError(t, err)
		time.Sleep(time.Second)
	}
	return g.calls
}

func TestANodeThatKeepsStallingGetsOneCallUntilItHasStopped(t *testing.T) {
	oneThread(t)
	for name, seat := range map[string]string{"with no seat": "", "beside a busy seat": "b", "at the seat": "a"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := &growing{spared: seat, stalling: []string{"a"}}
				c := nodes.client(t, strings.Fields(fourNodes)[:3]...)
				require.Equal(t, 1, nodes.callFor(t, c, 600)["a"])
				nodes.stall()
				require.Greater(t, nodes.callFor(t, c, 600)["a"], 60)
			})
		})
	}
}

func TestNodesThatAllStallShareTheCalls(t *testing.T) {
	oneThread(t)
	synctest.Test(t, func(t *testing.T) {
		nodes := &growing{stalling: []string{"a", "b", "c"}}
		c := nodes.client(t, strings.Fields(fourNodes)[:3]...)
		require.Equal(t, map[string]int{"a": 20, "b": 20, "c": 20}, nodes.callFor(t, c, 60))
	})
}

// Each look draws one node of three, so the chance of staying for an hour is under one in 10^20.
func TestAStreamLeavesANodeThatKeepsStalling(t *testing.T) {
	oneThread(t)
	synctest.Test(t, func(t *testing.T) {
		nodes := &growing{loads: map[string]int{"a": 95, "b": 95, "c": 95}}
		stream, err := nodes.client(t, strings.Fields(fourNodes)[:3]...).Events(t.Context(), client.EventOptions{Raw: true})
		require.NoError(t, err)
		defer stream.Close()
		first := nodes.streaming()[0]
		nodes.stall(first)
		nodes.mu.Lock()
		nodes.loads[first] = 0 // A machine that loses its time to its host may seem idle.
		nodes.mu.Unlock()
		for second := range 7200 {
			_, err := stream.Next()
			require.NoError(t, err)
			if synctest.Wait(); second > 3600 {
				require.NotContains(t, nodes.streaming(), first)
			}
		}
	})
}
