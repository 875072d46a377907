package book

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/disk/checked"
)

// A command is its format, its kind, and then the kind's fields.
const (
	// unhashedFormat is that of 280435f and before, whose snapshots have no hash. Package versions has the later ones.
	unhashedFormat = 1

	commandTxn    = 1
	commandRoster = 2
	commandGate   = 3
)

// opKind values are stored: never renumber them.
type opKind byte

const (
	opAbsent opKind = iota + 1
	opPresent
	opEquals
	opDeleteRange // key is the start and value the end
	opDelete
	opPut
	opPutIfAbsent
	opFewer // key is the prefix and value the number
)

// op is one step of a transaction. Its slices point into the command.
type op struct {
	kind       opKind
	key, value []byte
}

// command is a decoded command: a roster, a gate, or else a transaction.
type command struct {
	unhashed bool
	gate     versions.Pool
	roster   *replica.Roster
	ops      []op
}

func appendOp(dst []byte, kind opKind, key string, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendString(append(dst, byte(kind)), key), value)
}

func (t Txn) encode(format byte) ([]byte, error) {
	sizeBytes := 64
	for _, p := range t.Puts {
		sizeBytes += len(p.Key) + len(p.Value) + 8
	}
	b := append(make([]byte, 0, min(sizeBytes, MaxTxnBytes)), format, commandTxn)
	for _, c := range t.Conditions {
		b = appendOp(b, c.test, c.key, c.value)
	}
	for _, r := range t.DeleteRanges {
		if start, end := r.bounds(); start < end {
			b = appendOp(b, opDeleteRange, start, []byte(end))
		}
	}
	for _, key := range t.Deletes {
		b = appendOp(b, opDelete, key, nil)
	}
	for _, p := range t.Puts {
		kind := opPut
		if p.IfAbsent {
			kind = opPutIfAbsent
		}
		b = appendOp(b, kind, p.Key, p.Value)
	}
	_, err := decodeCommand(b)
	return b, err
}

func decodeCommand(b []byte) (*command, error) {
	switch {
	case len(b) < 2 || len(b) > MaxTxnBytes:
		return nil, fmt.Errorf("%w: it has %d bytes, and the limit is %d", ErrInvalid, len(b), MaxTxnBytes)
	case b[0] > versions.Newest.Formats().Book:
		return nil, fmt.Errorf("book: command format %d: %w", b[0], checked.ErrNewerFormat)
	case b[0] < unhashedFormat:
	case b[1] == commandGate:
		return decodeGate(b[2:])
	case b[1] == commandTxn:
		ops, err := decodeOps(b[2:])
		return &command{ops: ops, unhashed: b[0] == unhashedFormat}, err
	case b[1] == commandRoster:
		roster, err := decodeRoster(b[2:])
		return &command{roster: roster}, err
	}
	return nil, fmt.Errorf("%w: unknown kind", ErrInvalid)
}

func decodeOps(b []byte) ([]op, error) {
	count := 0
	for f := (fields{rest: b}); len(f.rest) > 0; count++ {
		_, _, _ = f.number(), f.bytes(), f.bytes()
	}
	ops := slices.Grow([]op(nil), count)
	for f := (fields{rest: b}); len(f.rest) > 0; {
		kind := f.number()
		o := op{kind: opKind(kind), key: f.bytes(), value: f.bytes()}
		if f.bad || kind < uint64(opAbsent) || kind > uint64(opFewer) || o.kind == opFewer && len(o.value) != 4 ||
			o.kind == opDeleteRange && (bytes.Compare(o.key, o.value) >= 0 || len(o.value) > MaxKeyBytes) {
			return nil, fmt.Errorf("%w: step %d is malformed", ErrInvalid, len(ops))
		}
		if err := checkRecord(o.key, o.value); err != nil {
			return nil, err
		}
		ops = append(ops, o)
	}
	return ops, nil
}

func appendRoster(b []byte, r *replica.Roster) []byte {
	b = protowire.AppendVarint(b, r.Version)
	b = protowire.AppendVarint(b, uint64(r.RoundTrip))
	for _, party := range r.Parties {
		b = protowire.AppendString(b, party.ID)
		b = protowire.AppendVarint(b, uint64(len(party.Nodes)))
		for _, node := range party.Nodes {
			b = protowire.AppendBytes(protowire.AppendString(b, node.Name), node.Key)
		}
	}
	return b
}

func decodeRoster(b []byte) (*replica.Roster, error) {
	f := fields{rest: b}
	r := &replica.Roster{Version: f.number(), RoundTrip: time.Duration(f.number())}
	for len(f.rest) > 0 {
		party := replica.Party{ID: string(f.bytes())}
		for n := f.number(); n > 0 && !f.bad; n-- {
			node := replica.Node{Name: string(f.bytes()), Key: append(ed25519.PublicKey(nil), f.bytes()...)}
			party.Nodes = append(party.Nodes, node)
		}
		if len(party.Nodes) == 0 {
			return nil, fmt.Errorf("%w: each party of a roster needs a node", ErrInvalid)
		}
		r.Parties = append(r.Parties, party)
	}
	if f.bad || len(r.Parties) == 0 {
		return nil, fmt.Errorf("%w: the roster is malformed or empty", ErrInvalid)
	}
	return r, nil
}

// fields reads varints and length-prefixed strings. After a malformed one, bad
// is set and rest is empty.
type fields struct {
	rest []byte
	bad  bool
}

func (f *fields) number() uint64 {
	v, n := protowire.ConsumeVarint(f.rest)
	f.skip(n)
	return v
}

func (f *fields) bytes() []byte {
	v, n := protowire.ConsumeBytes(f.rest)
	f.skip(n)
	return v
}

func (f *fields) skip(n int) {
	if n < 0 {
		f.rest, f.bad = nil, true
		return
	}
	f.rest = f.rest[n:]
}
