package book

// This file holds what lets two releases share one book: its pool version, and its hash.
//
// The book's log is not ordered against the index's, so the book has a gate of its own.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/ledger"
)

// PoolVersion returns the version in which the book's records are to be written.
func (b *Book) PoolVersion() versions.Pool { return b.machine.PoolVersion() }

// PassGate raises the book's version, unless it is that high already. Each node that lacks the version stops there.
func (b *Book) PassGate(ctx context.Context, to versions.Pool) error {
	pending, err := b.submit(binary.BigEndian.AppendUint32([]byte{b.format(), commandGate}, uint32(to)), replica.Urgent)
	if err != nil {
		return err
	}
	return pending.Wait(ctx)
}

func (b *Book) format() byte { return b.PoolVersion().Formats().Book }

func decodeGate(fields []byte) (*command, error) {
	if len(fields) != 4 || binary.BigEndian.Uint32(fields) < versions.First {
		return nil, fmt.Errorf("%w: the gate is malformed", ErrInvalid)
	}
	return &command{gate: versions.Pool(binary.BigEndian.Uint32(fields))}, nil
}

var _ ledger.Gated = (*Machine)(nil)

// PoolVersion implements ledger.Gated.
func (m *Machine) PoolVersion() versions.Pool {
	return max(versions.First, versions.Pool(m.version.Load()))
}

// Outdated implements ledger.Gated.
func (m *Machine) Outdated() error { return versions.Pool(m.lastGate.Load()).Check() }

func (m *Machine) reachGate(to versions.Pool) error {
	m.lastGate.Store(uint32(to))
	if to.Runs() && to > m.PoolVersion() {
		m.version.Store(uint32(to))
	}
	return m.Outdated()
}

// Hash covers every write that has taken effect by a command after unhashedFormat, in order. So it
// costs no read, and differs between siblings from the first transaction that they decide differently.
// It is zero once the machine has stopped, since that no longer follows the log.
func (m *Machine) Hash() [32]byte {
	m.order.Lock()
	defer m.order.Unlock()
	select {
	case <-m.halted:
		return [32]byte{}
	default:
		return m.hash
	}
}

// hashWrites takes a transaction's writes into the hash. It needs Machine.order.
func (m *Machine) hashWrites(writes []op) {
	h := sha256.New()
	h.Write(m.hash[:])
	for _, o := range writes {
		head := [9]byte{byte(o.kind)}
		binary.BigEndian.PutUint32(head[1:], uint32(len(o.key)))
		binary.BigEndian.PutUint32(head[5:], uint32(len(o.value)))
		h.Write(head[:])
		h.Write(o.key)
		h.Write(o.value)
	}
	h.Sum(m.hash[:0])
}
