package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rig/variant"
)

// twoPrograms is a pool whose nodes each run an earlier program or a later one.
type twoPrograms struct {
	*pool.Pool
	t              *testing.T
	earlier, later string
}

// startBeforeVariant starts a pool of this program. Its later program is this one with the edits.
func startBeforeVariant(t *testing.T, providers int, edits []variant.Edit) *twoPrograms {
	effort.NeedsLong(t)
	later, err := variant.Build(t.TempDir(), edits, "./cmd/airpact")
	require.NoError(t, err)
	return startTwoPrograms(t, newPool(t, pool.Options{Nodes: 3, Regions: pool.Larkmoor()[:providers]}), later)
}

func startTwoPrograms(t *testing.T, laidOut *pool.Pool, later string) *twoPrograms {
	p := &twoPrograms{laidOut, t, laidOut.Binary, later}
	for _, n := range p.Nodes {
		n.Env = []string{smallSnapshots}
	}
	require.NoError(t, p.Start(patient(t)))
	return p
}

func (p *twoPrograms) start(program string, nodes ...*pool.Node) {
	p.Binary = program
	for _, n := range nodes {
		require.NoError(p.t, n.Start())
	}
}

// roll restarts nodes with a program, one at a time, as docs/runbooks/upgrading.md says.
func (p *twoPrograms) roll(program string, nodes ...*pool.Node) {
	p.t.Helper()
	for _, n := range slices.Backward(nodes) {
		n.Stop()
		p.start(program, n)
		p.awaitAgreement(p.NodesOf(n.Provider)...)
	}
}

// awaitAgreement waits until each node is ready and has seen every provider sign its state. Two programs
// that differed would have left an alarm. A slow machine may raise the three that are allowed.
func (p *twoPrograms) awaitAgreement(nodes ...*pool.Node) {
	p.t.Helper()
	for _, n := range nodes {
		status := awaitNode(p.t, n, "is ready, and agrees with every provider", func(s *client.Status) bool {
			return s.Ready && s.Index.Waiting+s.Book.Waiting == "" && allAgree(s.Index)
		})
		for _, alarm := range slices.Concat(status.Index.Alarms, status.Book.Alarms) {
			require.Contains(p.t, []string{"censorship", "clock", "disk"}, alarm.Kind, "%s: %s", n.Name, alarm.Message)
		}
		p.requireNothingSetAside(n)
	}
}

func allAgree(log client.LogStatus) bool {
	return !slices.ContainsFunc(log.Peers, func(seat client.Peer) bool { return !seat.Agrees })
}

func (p *twoPrograms) requireNothingSetAside(n *pool.Node) {
	p.t.Helper()
	setAside, _ := filepath.Glob(filepath.Join(n.Dir, node.DataDir, "*.damaged*"))
	require.Empty(p.t, setAside)
}

// charter runs one of the later program's commands for a node's provider.
func (p *twoPrograms) charter(at *pool.Node, args ...string) error {
	args = slices.Concat([]string{"charter"}, args, []string{"--dir", filepath.Join(p.Dir, at.Provider)})
	if output, err := exec.CommandContext(patient(p.t), p.later, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// apply applies a gate. For a moment after an upgrade, a rival's seat may still report its sibling's earlier program.
func (p *twoPrograms) apply(gate string) error {
	for began := time.Now(); ; {
		err := p.charter(p.Nodes[0], "apply", gate)
		if !strings.Contains(fmt.Sprint(err), "would stop nodes") || time.Since(began) > patience {
			return err
		}
	}
}

// awaitGate waits until each node of a provider says that the gate waits for something.
func (p *twoPrograms) awaitGate(at *pool.Node, waiting string) {
	p.t.Helper()
	for _, n := range p.NodesOf(at.Provider) {
		awaitNode(p.t, n, "says: "+waiting, func(s *client.Status) bool { return strings.Contains(s.Upgrade.Waiting, waiting) })
	}
}

func (p *twoPrograms) awaitVersions(index, book int, nodes ...*pool.Node) {
	p.t.Helper()
	for _, n := range nodes {
		awaitNode(p.t, n, fmt.Sprintf("serves in version %d, with its book in %d", index, book), func(s *client.Status) bool {
			return s.Ready && s.Upgrade.PoolVersion == index && s.Upgrade.BookVersion == book
		})
	}
}

// requireStraggles checks that a node says why it has stopped, and answers nothing.
func (p *twoPrograms) requireStraggles(n *pool.Node) {
	p.t.Helper()
	status := awaitNode(p.t, n, "waits for a newer program", func(s *client.Status) bool { return strings.HasPrefix(s.Index.Waiting, "a newer program") })
	require.False(p.t, status.Ready)
	c := oneTry(p.t, n, n.Credentials().Operator)
	_, err := c.Query(patient(p.t), plan(0).Volumes[0].Area())
	require.Equal(p.t, http.StatusServiceUnavailable, client.StatusOf(err), "%v", err)
	_, err = c.File(patient(p.t), "at-a-straggler", plan(9500))
	require.Equal(p.t, http.StatusServiceUnavailable, client.StatusOf(err), "%v", err)
}

// closeRegion sets terms that bar no flight of the load. The next version refuses them.
func (p *twoPrograms) closeRegion() error {
	own := p.Describe().Providers[0]
	own.Credentials.Operator = own.Credentials.Provider
	start := departure.Add(48 * time.Hour)
	_, err := operator(p.t, own).PutTerms(patient(p.t), []client.Closure{{Start: start, End: start.Add(time.Hour), BelowPriority: 1}})
	return err
}

func TestGateLetsProvidersUpgradeOneAtATimeUnderLoad(t *testing.T) {
	p := startBeforeVariant(t, 5, variant.NextRelease())
	p.rollThroughGate(int(variant.NextVersion), func() { require.NoError(t, p.closeRegion()) }, func() {
		require.ErrorContains(t, p.closeRegion(), "this version has none")
	})
}

// rollThroughGate upgrades five providers under judged load, with drones in the air.
// It calls beforeGate and afterGate while both programs run.
func (p *twoPrograms) rollThroughGate(nextVersion int, beforeGate, afterGate func()) {
	t := p.t
	load := startJudgedLoad(t, p.Pool)
	load.flyDrones(t)
	load.awaitMore(t, 20)
	first, fourth, last := p.Nodes[0], p.Nodes[9:12], p.Nodes[12:]
	gate := filepath.Join(t.TempDir(), "gate.json")

	t.Log("Three providers upgrade, which is too few for the gate.")
	p.roll(p.later, p.Nodes[:9]...)
	p.awaitGate(first, "waits for 1 of these providers")
	require.NoError(t, p.charter(first, "propose", "--pool-version", fmt.Sprint(nextVersion), "--out", gate))
	require.ErrorContains(t, p.charter(fourth[0], "sign", gate), "first upgrade")
	sign := func(at *pool.Node) {
		eventually(t, at.Provider+" signs", func() error { return p.charter(at, "sign", gate) })
	}
	for i := 0; i < 9; i += 3 {
		sign(p.Nodes[i])
	}
	require.ErrorContains(t, p.apply(gate), "3 good signatures and needs 4")

	t.Log("The fourth upgrades, signs and goes back. One of its nodes then has only what the next release wrote.")
	p.roll(p.later, fourth...)
	fourth[2].Stop()
	require.NoError(t, os.RemoveAll(filepath.Join(fourth[2].Dir, node.DataDir)))
	p.start(p.later, fourth[2])
	p.awaitAgreement(fourth...)
	sign(fourth[0])
	beforeGate()
	load.awaitMore(t, 20)
	p.roll(p.earlier, fourth...)
	p.awaitGate(first, "waits for 1 of these providers")
	require.ErrorContains(t, p.charter(first, "apply", gate), "would stop nodes of providers that signed it")

	t.Log("The gate passes. The fifth provider has upgraded one mirror, and another is away.")
	p.roll(p.later, fourth...)
	p.roll(p.later, last[2])
	p.awaitGate(first, "an amendment with 4 signatures. It will stop the older nodes of "+last[0].Provider)
	p.awaitVersions(nextVersion-1, nextVersion-1, p.Nodes...)
	last[1].Stop()
	applied := make(chan error, 1)
	go func() { applied <- p.apply(gate) }()
	for saved, began := filepath.Join(first.Dir, node.CharterFile), time.Now(); len(applied) == 0 && time.Since(began) < patience; time.Sleep(time.Millisecond) {
		if _, err := os.Stat(saved); err == nil {
			break
		}
	}

	t.Log("A node of each signer crashes as the gate is applied.")
	crashed := []*pool.Node{p.Nodes[1], p.seatOf(p.Nodes[3:6]), p.seatOf(p.Nodes[6:9]), p.Nodes[10]}
	for _, n := range crashed {
		n.Kill()
	}
	p.start(p.later, crashed...)
	require.NoError(t, <-applied)
	p.start(p.earlier, last[1])
	p.awaitVersions(nextVersion, nextVersion, p.Nodes[:12]...)
	afterGate()

	t.Log("The stragglers say why they have stopped, also after a crash, and their provider is served by its third node.")
	p.requireStraggles(last[0])
	p.requireStraggles(last[1])
	load.awaitMore(t, 20)
	last[0].Kill()
	p.start(p.earlier, last[0])
	p.requireStraggles(last[0])
	p.awaitVersions(nextVersion, nextVersion-1, last[2])
	awaitNode(t, last[2], "says what its book waits for", func(s *client.Status) bool {
		return strings.HasSuffix(s.Upgrade.Waiting, last[0].Name+", "+last[1].Name+".")
	})

	eventually(t, "the command line shows it", func() error {
		shown, _ := exec.CommandContext(patient(t), p.later, "status", "--url", last[2].URL).CombinedOutput() // It fails unless all agree just now.
		if !regexp.MustCompile(fmt.Sprintf(`(?s)%s +%s +\S+ +%d *\n.*The gate of the book`, last[0].Name, last[0].Provider, nextVersion-1)).Match(shown) {
			return fmt.Errorf("it shows:\n%s", shown)
		}
		return nil
	})
	var metrics []byte
	require.NoError(t, oneTry(t, last[2], "").Do(patient(t), client.Request{Method: http.MethodGet, Path: "/metrics"}, &metrics))
	require.Contains(t, string(metrics), fmt.Sprint(`airpact_pool_version{log="book"} `, nextVersion-1))
	require.Regexp(t, fmt.Sprintf(`airpact_node_runs_up_to\{.*peer="%s".*\} %d`, last[0].Name, nextVersion-1), string(metrics))

	t.Log("There is no way back now, and trying costs no data.")
	first.Stop()
	p.start(p.earlier, first)
	select {
	case <-first.Exited():
	case <-patient(t).Done():
	}
	require.Contains(t, first.LastWords(), "needs a later release")
	p.start(p.later, first)

	t.Log("One straggler upgrades and catches up, and the book passes its gate without the other.")
	awaitNode(t, last[2], "hears all of its book's seats vote", func(s *client.Status) bool { return allAgree(s.Book) })
	last[0].Stop()
	p.start(p.later, last[0])
	p.awaitVersions(nextVersion, nextVersion, last[0], last[2])
	p.requireStraggles(last[1])
	load.awaitMore(t, 20)

	t.Log("The last straggler upgrades.")
	last[1].Stop()
	p.start(p.later, last[1])
	p.awaitVersions(nextVersion, nextVersion, p.Nodes...)
	p.awaitAgreement(p.Nodes...)
	load.awaitMore(t, 20)
	require.Positive(t, load.judge(t).Positions)
}

// seatOf returns the node that votes for a provider, or its first while the seat moves.
func (p *twoPrograms) seatOf(nodes []*pool.Node) *pool.Node {
	return nodes[max(0, slices.IndexFunc(nodes, func(n *pool.Node) bool {
		return awaitNode(p.t, n, "answers", func(*client.Status) bool { return true }).Voter
	}))]
}

func TestGateThatWasForgottenStopsTheNodeAndKeepsItsData(t *testing.T) {
	careless := append(variant.Price.Ungated(), variant.Renamed, variant.Edit{File: "internal/provider/book/gate.go", Old: "h.Write(o.value)", New: ""})
	p := startBeforeVariant(t, 3, careless)
	flight, mirror := file(t, operator(t, p.Describe().Providers[0]), 1), p.Nodes[2]
	mirror.Stop()
	p.start(p.later, mirror)
	others := p.Describe().Providers[0]
	others.Nodes = others.Nodes[:2]
	c, number := operator(t, others), 1
	awaitNode(t, mirror, "stops both logs", func(s *client.Status) bool {
		number++
		file(t, c, number)
		return strings.Contains(s.Index.Waiting, "its data is kept") && strings.Contains(s.Book.Waiting, "its data is kept")
	})
	mirror.Stop()
	p.requireNothingSetAside(mirror)

	p.start(p.earlier, mirror)
	eventually(t, "the node serves again with the pool's program", func() error {
		_, err := oneTry(t, mirror, mirror.Credentials().Operator).Flight(patient(t), flight.ID)
		return err
	})
}

func TestGateThatWasForgottenFailsARecordedLog(t *testing.T) {
	effort.NeedsLong(t)
	logs := filepath.Join(t.TempDir(), "logs.gz")
	record := func(edits []variant.Edit, args ...string) error {
		program, err := variant.Build(t.TempDir(), edits, "./internal/rig/recorded/record")
		require.NoError(t, err)
		if output, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
	require.NoError(t, record(nil, logs, "./internal/rules/index", "-run", "Terms|Gate"))
	require.NoError(t, record(variant.NextRelease(), "-check", logs))
	for _, change := range []variant.Change{variant.Verdict, variant.Price, variant.Field} {
		for _, file := range []string{logs, "../../rules/index/testdata/89deb96.logs.gz"} {
			require.ErrorContains(t, record(change.Ungated(), "-check", file), "differs", "%s, in %s", change.Name, file)
		}
	}
}

func TestGateOfTheNextReleasesIndex(t *testing.T) {
	effort.NeedsLong(t)
	command, err := variant.Go(t.TempDir(), variant.NextRelease(), "test", "-vet=off", "-v", "./internal/rules/index", "-run", "Gate|TestRecordedLogs")
	require.NoError(t, err)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: TestAGateTakesEffectAtOneEntry")
}
