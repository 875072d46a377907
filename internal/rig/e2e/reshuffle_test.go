package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

// reshuffle is an administrator who adds, starts and retires one provider's nodes in
// any order, destroys each as soon as it is retired, and has one down at a time.
type reshuffle struct {
	t       *testing.T
	dir     string
	rand    *rand.Rand
	running map[string]*process
	down    string
	lost    []string // retired while down, as a lost machine is
}

func (r *reshuffle) add(name string) {
	airpact(r.t, "charter", "add-node", "--dir", r.dir, newPlace(r.t, name))
}

func (r *reshuffle) start(name string) {
	if r.running[name] == nil {
		r.running[name] = background(r.t, "node", "--dir", filepath.Join(r.dir, name))
	}
	if r.down == name {
		r.down = ""
	}
}

func (r *reshuffle) kill(name string) {
	if p := r.running[name]; p != nil {
		require.NoError(r.t, p.Process.Kill())
		require.Error(r.t, <-p.exited)
		delete(r.running, name)
	}
}

// status asks one node, and returns nothing if it does not answer.
func (r *reshuffle) status(at int) client.Status {
	own := memberOf(r.t, r.dir)
	c, err := client.New(client.Config{URLs: own.URLs()[at : at+1], TLS: own.TLS(), NoRetry: true})
	require.NoError(r.t, err)
	defer c.Close()
	if s, err := c.Status(patient(r.t)); err == nil {
		return *s
	}
	return client.Status{}
}

func (r *reshuffle) retire(name string, through int) {
	err := retirement(r.t, r.dir, name, memberOf(r.t, r.dir), through)()
	r.t.Log("retire", name, "through node", through, err)
	m, openErr := pool.OpenMember(r.dir)
	require.NoError(r.t, openErr)
	if err != nil {
		present, err := m.Charter(patient(r.t))
		if require.NoError(r.t, err); present.Lists(name) {
			return
		}
	}
	if r.running[name] == nil {
		r.lost = append(r.lost, name)
	}
	if r.down == name {
		r.down = ""
	}
	r.kill(name)
	m.DropNode(name)
	require.NoError(r.t, errors.Join(m.Save(), os.RemoveAll(m.NodeDir(name)), node.RemoveMarks(m.NodeDir(name))))
}

func (r *reshuffle) step(number int) {
	nodes := memberOf(r.t, r.dir).Nodes
	name, through := nodes[r.rand.IntN(len(nodes))].Name, r.rand.IntN(len(nodes))
	switch kind := r.rand.IntN(8); {
	case kind < 2 && len(nodes) < 5:
		added := fmt.Sprint("new-", number)
		if r.add(added); r.rand.IntN(3) > 0 {
			r.start(added)
		}
	case kind == 2 && r.down == "" && len(r.running) > 1 && r.running[name] != nil:
		r.t.Log("kill", name)
		r.kill(name)
		r.down = name
	case kind == 3:
		r.start(name)
	case kind > 3 && len(nodes) > 1 && r.running[nodes[through].Name] != nil:
		r.retire(name, through)
	}
	time.Sleep(time.Duration(r.rand.IntN(1500)) * time.Millisecond)
}

var askedFor = regexp.MustCompile(`(\S+) \(retired: add a node of that name\)`)

// mend starts every node, and replaces a lost one if status says to, until all are ready.
func (r *reshuffle) mend() {
	eventually(r.t, "every node is ready", func() (err error) {
		nodes := memberOf(r.t, r.dir).Nodes
		for i, n := range nodes {
			r.start(n.Name)
			s := r.status(i)
			asked := askedFor.FindStringSubmatch(s.Book.Waiting)
			if asked != nil && slices.Contains(r.lost, asked[1]) && !slices.ContainsFunc(nodes, func(n client.PoolNode) bool { return n.Name == asked[1] }) {
				r.t.Log("add", asked[1], "again")
				r.add(asked[1])
				return errors.New("a node is new")
			}
			if !s.Ready {
				err = errors.Join(err, fmt.Errorf("%s: %+v", n.Name, s))
			}
		}
		return err
	})
}

func TestNoOrderOfAddingAndRetiringNodesLosesTheBook(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for seed := range effort.Pick[uint64](1, 1, 24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p, sky := startKeeping(t, 1+int(seed%3))
			r := &reshuffle{t: t, dir: sky, rand: rand.New(rand.NewPCG(seed, 0)), running: map[string]*process{}}
			for _, n := range p.NodesOf("skyledger") {
				n.Stop()
				r.start(n.Name)
			}
			for number := range 30 {
				r.step(number)
			}
			r.mend()
			for i := range memberOf(t, sky).Nodes {
				requireBook(t, operator(t, memberOf(t, sky)).At(i))
			}
		})
	}
}
