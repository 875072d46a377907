package pool

import (
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
)

// CreateBy has another build lay out a local pool, in that build's formats, and returns a pool whose
// nodes run it. Of o it uses Dir, Port, the numbers of nodes, RoundTrip and, if that build knows of them, Zones.
// flags are more flags of 'airpact init test-pool'.
func CreateBy(ctx context.Context, binary string, o Options, flags ...string) (*Pool, error) {
	counts, total, err := o.NodeCounts()
	if err != nil {
		return nil, err
	}
	var nodes []string
	for _, count := range counts[:len(o.FirstNodes)+1] {
		nodes = append(nodes, strconv.Itoa(count))
	}
	port, err := FreeRange(o.Port, 2*total)
	if err != nil {
		return nil, err
	}
	args := append([]string{
		"init", "test-pool", loopback, "--dir", o.Dir, "--port", fmt.Sprint(port), "--nodes", strings.Join(nodes, ","),
		"--round-trip", cmp.Or(o.RoundTrip, DefaultRoundTrip).String(),
	}, flags...)
	if output, err := exec.CommandContext(ctx, binary, args...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s could not lay out a pool: %w: %s", binary, err, output)
	}
	p, err := Open(o.Dir)
	if err != nil {
		return nil, err
	}
	p.Binary = binary
	return p, p.rezone(o.Zones, counts)
}
