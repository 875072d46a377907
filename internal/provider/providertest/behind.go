package providertest

// This file has the ways in which a node that lags catches up, other than all at once by its log.

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/book"
)

// Trail returns after a while, in which the log applies each entry so much late. It then goes on to Lag.
func (l *Log) Trail(late, while time.Duration) {
	const step = 50 * time.Millisecond
	l.Lag(true)
	var lengths []int
	for began := time.Now(); time.Since(began) < while; time.Sleep(step) {
		l.change(func() {
			all := l.group.entries
			lengths = append(lengths, len(all))
			l.group.entries = all[:lengths[max(0, len(lengths)-1-int(late/step))]]
			l.catchUp()
			l.group.entries = all
		})
	}
}

// TakeBookOf replaces the node's book with a snapshot of a sibling's.
func (n *Node) TakeBookOf(t testing.TB, sibling *Node) {
	n.BookLog.change(func() {
		from := sibling.BookLog.machine.(*book.Machine)
		write, release := from.Snapshot()
		defer release()
		var snapshot bytes.Buffer
		require.NoError(t, write(&snapshot))
		require.NoError(t, n.BookLog.machine.(*book.Machine).Restore(&snapshot, from.Hash()))
		n.BookLog.applied = sibling.BookLog.applied
	})
}

// UndoUnseenBy is Undo for entries that one node has not applied, so that its index is not rebuilt.
func (pool *Pool) UndoUnseenBy(n *Node) {
	l, g := n.IndexLog, n.IndexLog.group
	l.change(func() { g.members = slices.DeleteFunc(g.members, func(m *Log) bool { return m == l }) })
	pool.Undo()
	l.change(func() { g.members = append(g.members, l) })
}
