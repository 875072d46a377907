// Package book keeps a provider's private records: an ordered key-value store,
// replicated among that provider's nodes and nowhere else.
//
// A write is a transaction (txn.go) in the book's own log. Each node's Machine applies the log
// to its copy in Pebble (machine.go), so every node finds the same conditions true. A read is
// local, and may be stale unless a Barrier comes first.
//
// The log and its snapshot are the durable copy. Pebble keeps no log of its own here, and each
// start begins again from the snapshot's tables (snapshot.go, tables.go). A machine whose
// storage fails answers only with errors from then on, so it never serves part of the book.
//
// Record layouts belong to the packages that use them, each under its own key prefix.
package book

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/replica"
)

// Log orders commands and applies them to a Machine. A *replica.Replica is
// one; package booktest has one that runs in process.
type Log interface {
	// Submit proposes a command. After an error it was never proposed.
	Submit(command []byte, class replica.Class) (replica.Pending, error)
	// Barrier returns once the Machine shows all that was acknowledged before.
	Barrier(ctx context.Context) error
	// BeginBarrier starts a Barrier that shares its round with others, and so may be slower.
	BeginBarrier() (wait func(context.Context) error)
	// Available reports why a command would be refused now, if it would.
	Available() error
	// Status says, among other things, whether this node leads.
	Status() replica.Status
}

// Book is one node's access to its provider's records. It is safe for
// concurrent use. Errors from the log (replica.ErrNoMajority, ErrOverloaded,
// ErrUnknown) pass through.
type Book struct {
	machine *Machine
	log     Log
	// freshAt is when a Barrier that passed began, in microseconds.
	freshAt atomic.Int64
}

// New joins a machine and the log that feeds it. The caller closes both, the
// log first.
func New(machine *Machine, log Log) *Book { return &Book{machine: machine, log: log} }

// Pending is a submitted transaction.
type Pending struct{ waiter replica.Pending }

// Wait returns nil once the transaction is saved on a majority and applied
// here, or a *ConditionError if it changed nothing.
func (p *Pending) Wait(ctx context.Context) error {
	defer admission.Of(ctx).Count(admission.Book, time.Now())
	result, err := p.waiter.Wait(ctx)
	if err != nil {
		return err
	}
	o, ok := result.(outcome)
	if !ok {
		return fmt.Errorf("%w: the book's log gave a %T", replica.ErrUnknown, result)
	}
	return o.err
}

// Submit proposes txn without waiting. After an error it was never proposed.
func (b *Book) Submit(txn Txn) (*Pending, error) {
	command, err := txn.encode(b.format())
	if err != nil {
		return nil, err
	}
	class := replica.Ordinary
	if txn.Urgent {
		class = replica.Urgent
	} else if txn.Meanwhile {
		class = replica.Meanwhile
	}
	return b.submit(command, class)
}

func (b *Book) submit(command []byte, class replica.Class) (*Pending, error) {
	waiter, err := b.log.Submit(command, class)
	if err != nil {
		return nil, err
	}
	return &Pending{waiter}, nil
}

// Do submits txn and waits for it.
func (b *Book) Do(ctx context.Context, txn Txn) error {
	pending, err := b.Submit(txn)
	if err != nil {
		return err
	}
	return pending.Wait(ctx)
}

// SetRoster changes the book's members in log order. A roster whose Version is
// not above the current one changes nothing, so several nodes may send it.
func (b *Book) SetRoster(ctx context.Context, roster *replica.Roster) error {
	command := appendRoster([]byte{b.format(), commandRoster}, roster)
	if _, err := decodeCommand(command); err != nil {
		return err
	}
	pending, err := b.submit(command, replica.Urgent)
	if err != nil {
		return err
	}
	return pending.Wait(ctx)
}

// Roster returns the book's members as this node knows them.
func (b *Book) Roster() *replica.Roster { return b.machine.Roster() }

// Barrier returns once local reads show every write acknowledged, at any node,
// before the call.
func (b *Book) Barrier(ctx context.Context) error {
	began := time.Now()
	err := admission.Await(ctx, admission.Book, b.log.Barrier)
	if err == nil {
		b.freshAt.Store(began.UnixMicro())
	}
	return err
}

// FreshAt is a time, by this machine's clock, before which the local book has all that was acknowledged. It is 0 until a Barrier has passed.
func (b *Book) FreshAt() int64 { return b.freshAt.Load() }

// BeginBarrier starts a Barrier for a caller that has other things to wait for meanwhile.
func (b *Book) BeginBarrier() (wait func(context.Context) error) { return b.log.BeginBarrier() }

// Available reports why a write would be refused now, if it would.
func (b *Book) Available() error { return b.log.Available() }

// IsLeader picks one node for background duties. Two nodes may briefly both
// see true.
func (b *Book) IsLeader() bool { return b.log.Status().IsLeader }

// Get returns a copy of the local value of key.
func (b *Book) Get(key string) (value []byte, found bool, err error) { return b.machine.get(key) }

// Scan visits the local records in r, in key order and as of one moment, until
// visit returns false. The value is valid only during the call. visit may use
// the book.
func (b *Book) Scan(r Range, visit func(key string, value []byte) bool) error {
	return b.machine.scan(r, visit)
}

// Watch calls notify for each change to a key with the prefix, in log order,
// after the change is readable. The first call, made before Watch returns, is
// a Reset. The book applies nothing while notify runs, so notify must be
// brief; it may Get and Scan, and must not wait for a write, Watch or stop.
func (b *Book) Watch(prefix string, notify func(Event)) (stop func()) {
	return b.machine.watch(prefix, notify)
}

// OptionalWait is the longest that a request waits for a write which it can do without, as a cancellation can.
const OptionalWait = time.Second
