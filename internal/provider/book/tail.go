package book

// This file follows a book's writes, so that a copy can be kept far away without reading the whole book again.

import (
	"context"
	"errors"
	"io"
	"slices"
)

// MaxTailBytes bounds the writes that a Tail holds for a reader that has fallen behind.
const MaxTailBytes = 64 << 20

// ErrTailLost means that a Tail has missed writes. Its reader must begin again from all the records.
var ErrTailLost = errors.New("book: writes were missed, since too many waited or the node loaded a snapshot")

// Writes are puts and deletes in the order of their effect, encoded as the steps of a transaction. A Copy applies them.
type Writes []byte

// Put appends a put.
func (w Writes) Put(key string, value []byte) Writes { return appendOp(w, opPut, key, value) }

// Delete appends a delete.
func (w Writes) Delete(key string) Writes { return appendOp(w, opDelete, key, nil) }

// DeleteRange appends a delete of all of r, whose end is set.
func (w Writes) DeleteRange(r Range) Writes {
	return appendOp(w, opDeleteRange, r.Start, []byte(r.End))
}

// Tail gathers the writes that take effect in the local book. The book never waits for its reader.
type Tail struct {
	machine *Machine
	// Machine.order guards these. Once lost is set it stays set, and writes stays empty.
	writes Writes
	lost   bool
}

// Tail begins to gather writes. The caller closes it.
func (b *Book) Tail() *Tail {
	m := b.machine
	m.order.Lock()
	defer m.order.Unlock()
	t := &Tail{machine: m}
	m.tails = append(m.tails, t)
	return t
}

// Close stops the gathering.
func (t *Tail) Close() {
	m := t.machine
	m.order.Lock()
	defer m.order.Unlock()
	m.tails = slices.DeleteFunc(m.tails, func(other *Tail) bool { return other == t })
}

func (t *Tail) note(writes []op) {
	for _, o := range writes {
		if t.lost || len(t.writes)+len(o.key)+len(o.value) > MaxTailBytes {
			t.lose()
			return
		}
		if o.kind == opPutIfAbsent { // It was absent.
			o.kind = opPut
		}
		t.writes = appendOp(t.writes, o.kind, string(o.key), o.value)
	}
}

func (t *Tail) lose() { t.writes, t.lost = nil, true }

// Take returns the writes since the last call. If whole is set, it also returns
// all the records as those writes left them, which the caller closes.
func (t *Tail) Take(whole bool) (writes Writes, _ *Records, _ error) {
	m := t.machine
	m.order.Lock()
	defer m.order.Unlock()
	if t.lost {
		return nil, nil, ErrTailLost
	}
	var records *Records
	if whole {
		v, err := m.view(Range{})
		if err != nil {
			return nil, nil, err
		}
		records = &Records{v}
	}
	writes, t.writes = t.writes, nil
	return writes, records, nil
}

// Records are all of a book's, as of one moment. Until they are closed, they keep their space on disk, and the Machine open.
type Records struct{ view view }

// Close releases them.
func (r *Records) Close() { r.view.close() }

// Encode gives w the Writes that put them in an empty Copy.
func (r *Records) Encode(w io.Writer) (err error) {
	var put Writes
	unread := r.view.each(func(key, value []byte) bool {
		put = put[:0].Put(string(key), value)
		_, err = w.Write(put)
		return err == nil
	})
	return errors.Join(unread, err)
}

var errStopped = errors.New("the book's log has stopped")

// Applied passes a barrier, and returns how far this node has applied the book's log. It orders two nodes' copies with no clock.
//
// A log that stops just after the barrier says zero, which would pass for a moment before every write.
func (b *Book) Applied(ctx context.Context) (uint64, error) {
	if err := b.Barrier(ctx); err != nil {
		return 0, err
	}
	if applied := b.log.Status().Applied; applied > 0 {
		return applied, nil
	}
	return 0, errStopped
}
