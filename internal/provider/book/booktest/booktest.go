// Package booktest runs a real book in process, with no replication, for tests.
package booktest

import (
	"context"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/replica"
)

// New returns an empty book in memory, which closes when the test ends.
func New(t testing.TB) (*book.Book, *Log) {
	t.Helper()
	machine, err := book.OpenMachine(book.Options{Dir: "book", FS: vfs.NewMem(), Roster: Roster(1)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, machine.Close()) })
	log := &Log{Machine: machine}
	return book.New(machine, log), log
}

// Roster returns a roster of one node.
func Roster(version uint64) *replica.Roster {
	return &replica.Roster{Version: version, Parties: []replica.Party{{ID: "0", Nodes: []replica.Node{{Name: "node"}}}}}
}

// Log is a book.Log that applies each command as it is submitted.
type Log struct {
	Machine *book.Machine

	order sync.Mutex // held while applying

	mu                sync.Mutex
	refusal, lostWait error
}

// Refuse makes Submit, Barrier and Available return err, until it is set to nil.
func (l *Log) Refuse(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refusal = err
}

// LoseAnswers makes Wait return err for commands that were in fact applied,
// until it is set to nil.
func (l *Log) LoseAnswers(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lostWait = err
}

// Submit implements book.Log.
func (l *Log) Submit(command []byte, _ replica.Class) (replica.Pending, error) {
	l.mu.Lock()
	refusal, lostWait := l.refusal, l.lostWait
	l.mu.Unlock()
	if refusal != nil {
		return nil, refusal
	}
	l.order.Lock()
	defer l.order.Unlock()
	return answer{l.Machine.Apply("0", l.Machine.Prepare("0", command)), lostWait}, nil
}

// Barrier implements book.Log.
func (l *Log) Barrier(context.Context) error { return l.Available() }

// BeginBarrier implements book.Log.
func (l *Log) BeginBarrier() func(context.Context) error { return l.Barrier }

// Available implements book.Log.
func (l *Log) Available() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.refusal
}

// Status implements book.Log.
func (l *Log) Status() replica.Status {
	up := l.Available() == nil
	return replica.Status{Ready: up, Voter: true, IsLeader: up}
}

type answer struct {
	result any
	err    error
}

func (a answer) Wait(context.Context) (any, error) { return a.result, a.err }
