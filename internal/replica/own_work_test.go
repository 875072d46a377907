package replica_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica"
)

// misleading offers a shortcut past the judging of every command, and counts how often it judges for itself.
type misleading struct {
	replica.Machine
	judged *atomic.Int32
}

func (m misleading) Prepare(party string, command []byte) any {
	m.judged.Add(1)
	return m.Machine.Prepare(party, command)
}

func (misleading) Hint(any) uint8                          { return 1 }
func (misleading) PrepareHinted(string, []byte, uint8) any { return "its seat's word" }

// A seat whose state has gone wrong must not take its mirrors with it.
func TestAMirrorJudgesEveryCommandForItself(t *testing.T) {
	var judged atomic.Int32
	g := newGroup(t, 3, 2, func(cfg *replica.Config) {
		cfg.Machine = misleading{cfg.Machine, new(atomic.Int32)}
		if cfg.Node == "b1" {
			cfg.Machine = misleading{cfg.Machine, &judged}
		}
	})
	g.members["b1"].await("is ready", ready)
	var written []string
	for i := range 20 {
		written = append(written, fmt.Sprint(i))
		g.members["a0"].write([]byte(written[i]))
	}
	g.members["b1"].requireSees(written...)
	require.GreaterOrEqual(t, int(judged.Load()), len(written))
}
