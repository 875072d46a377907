package e2e

// These tests show the stalls that a node causes which the gate leaves behind.

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rig/variant"
)

// signGate upgrades whole providers, and has them sign.
func (p *twoPrograms) signGate(nodes []*pool.Node) (gate string) {
	p.roll(p.other, nodes...)
	gate = filepath.Join(p.t.TempDir(), "gate.json")
	require.NoError(p.t, p.charter(nodes[0], "propose", "--pool-version", fmt.Sprint(nextVersion), "--out", gate))
	for own := range slices.Chunk(nodes, 3) {
		eventually(p.t, own[0].Provider+" signs", func() error { return p.charter(own[0], "sign", gate) })
	}
	return gate
}

// leaveLastProviderBehind returns the nodes that have passed the gate, and those that have not.
func (p *twoPrograms) leaveLastProviderBehind() (passed, left []*pool.Node) {
	passed, left = p.Nodes[:len(p.Nodes)-3], p.Nodes[len(p.Nodes)-3:]
	require.NoError(p.t, p.apply(p.signGate(passed)))
	for _, n := range left {
		p.requireStraggles(n)
	}
	return passed, left
}

func (p *twoPrograms) reboot(program string, nodes ...*pool.Node) {
	for _, n := range nodes {
		n.Kill()
		require.NoError(p.t, node.RemoveMarks(n.Dir))
	}
	p.start(program, nodes...)
}

// comesTo reports whether a node's status comes to show something, in far longer than a recovery takes.
func (p *twoPrograms) comesTo(n *pool.Node, holds func(*client.Status) bool) bool {
	for began := time.Now(); time.Since(began) < 15*time.Second; time.Sleep(100 * time.Millisecond) {
		if s, err := n.Status(p.t.Context()); err == nil && holds(s) {
			return true
		}
	}
	return false
}

// The command line refuses such a gate, but a node takes it.
func TestKnownIssueAGateThatLeavesASeatBehindStopsAPoolOfTwo(t *testing.T) {
	p := startTwoPrograms(t, 2, variant.NextRelease())
	gate := p.signGate(p.Nodes)
	p.roll(p.this, p.Nodes[3:]...)
	amendment, err := os.ReadFile(gate)
	require.NoError(t, err)
	first := p.Nodes[0]
	request := client.Request{Method: http.MethodPost, Path: "/v1/charter/amendments", Body: json.RawMessage(amendment)}
	t.Log(oneTry(t, first, first.Credentials().Provider).Do(patient(t), request, nil))
	p.requireStraggles(p.Nodes[3])
	awaitNode(t, first, "has passed the gate", func(s *client.Status) bool { return s.Upgrade.PoolVersion == nextVersion })
	_, err = oneTry(t, first, first.Credentials().Operator).File(patient(t), "after", plan(1))
	known.Issue(t, err == nil, "%v", err)
}

func TestKnownIssueASeatThatIsLeftBehindKeepsAPoolOfThreeUncertified(t *testing.T) {
	p := startTwoPrograms(t, 3, variant.NextRelease())
	require.Same(t, p.Nodes[6], p.seatOf(p.Nodes[6:]))
	_, left := p.leaveLastProviderBehind()
	left[1].Stop()
	p.start(p.other, left[1])
	commit := awaitNode(t, left[1], "has the seat", votes).Index.Commit
	known.Issue(t, p.comesTo(left[1], func(s *client.Status) bool { return s.Index.Certified >= commit }), "all three providers vote, and answers say majority")
}

func TestKnownIssueANodeThatIsLeftBehindAndRebootsBesideADeadSiblingStopsItsBook(t *testing.T) {
	p := startTwoPrograms(t, 3, variant.NextRelease())
	_, left := p.leaveLastProviderBehind()
	left[0].Stop()
	p.start(p.other, left[0])
	for _, n := range left {
		awaitNode(t, n, "is a holder", func(s *client.Status) bool { return s.Book.Holder })
	}
	left[1].Kill()
	p.reboot(p.this, left[2])
	known.Issue(t, p.comesTo(left[2], func(s *client.Status) bool { return s.Book.Voter }), "it cannot ask the pool for the holders")
}

func TestKnownIssueAPowerCutSoonAfterAGateWaitsForAProviderThatIsLeftBehind(t *testing.T) {
	p := startTwoPrograms(t, 5, variant.NextRelease())
	passed, _ := p.leaveLastProviderBehind()
	p.awaitVersions(nextVersion, nextVersion, passed...)
	p.reboot(p.other, passed...)
	known.Issue(t, p.comesTo(passed[0], func(s *client.Status) bool { return s.Ready }), "four providers wait for the fifth to upgrade")
}
