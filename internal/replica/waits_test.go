package replica_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/replica"
)

type hindered struct {
	replica.Machine
	hinder func(admission.Stage)
}

func (h hindered) Apply(party string, prepared any) any {
	h.hinder(admission.Applying)
	return h.Machine.Apply(party, prepared)
}

// Only the seats' disks are slow, so a mirror can know of that only from its seat.
func TestAWaitIsPutDownToItsCauseAtASeatAndAtAMirror(t *testing.T) {
	const delay = 100 * time.Millisecond
	var slow atomic.Uint32
	hinder := func(stage admission.Stage) {
		if slow.Load() == uint32(stage) {
			time.Sleep(delay)
		}
	}
	g := newGroup(t, 3, 2, func(c *replica.Config) {
		c.Machine = hindered{c.Machine, hinder}
		c.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && c.Node[1] == '0' {
				hinder(admission.Disk)
			}
			return nil
		}))
	})
	for _, cause := range []admission.Stage{admission.Disk, admission.Applying, admission.Leader} {
		for _, place := range []string{"0", "1"} {
			g.members["a0"].await("all vote", func(s replica.Status) bool { return votes(s) && len(s.Overdue) == 0 })
			leader, party := g.members["a0"].Status().Leader, "a"
			if leader == "a0" {
				party = "b"
			}
			m := g.members[party+place]
			m.write([]byte("before"))
			var deaf sync.WaitGroup
			if deaf.Add(1); cause == admission.Leader {
				g.members[leader].inbox <- deaf.Wait
			}
			slow.Store(uint32(cause))
			ticket, began := &admission.Ticket{Context: t.Context()}, time.Now()
			pending, err := m.Submit([]byte("slow"), replica.Ordinary)
			time.AfterFunc(delay, deaf.Done)
			require.NoError(t, err)
			_, err = pending.Wait(ticket)
			require.NoError(t, err)
			slow.Store(0)
			require.Greater(t, ticket.Waited(cause), delay/4, "stage %d at %s", cause, m.name)
			require.LessOrEqual(t, ticket.Waited(admission.Leader)+ticket.Waited(admission.Disk)+ticket.Waited(admission.Applying), time.Since(began))
		}
	}
}
