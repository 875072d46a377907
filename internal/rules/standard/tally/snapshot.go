package tally

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"github.com/airpact/airpact/internal/rules/geo"
)

// The saved form is little-endian. Its version is that of the snapshot around it.
//
//	tally:  events before the table u64, events after it u32, table, each event
//	table:  rows u32, then for each: scope, count u32, who
//	event:  kind u8, scope, then the other box for a change, and otherwise who
//	scope:  box, start i64, end i64, topics u8
//	who:    id, provider and URL, each of the last two after its length u16
const maxRows = 1 << 22

var (
	le          = binary.LittleEndian
	errEncoding = errors.New("tally: the encoding is damaged")
)

func appendBox(dst []byte, b geo.Box) []byte {
	dst = le.AppendUint32(le.AppendUint32(dst, b.West), b.Width)
	return le.AppendUint32(le.AppendUint32(dst, uint32(b.South)), uint32(b.North))
}

func (s *Scope) append(dst []byte) []byte {
	dst = le.AppendUint64(le.AppendUint64(appendBox(dst, s.Box), uint64(s.Start)), uint64(s.End))
	return append(dst, byte(s.Topics))
}

func (s *Subscriber) append(dst []byte) []byte {
	dst = append(le.AppendUint16(append(dst, s.ID[:]...), uint16(len(s.Provider))), s.Provider...)
	return append(le.AppendUint16(dst, uint16(len(s.URL))), s.URL...)
}

func (t *list) write(w io.Writer) error {
	out := bufio.NewWriter(w)
	_, _ = out.Write(le.AppendUint32(nil, uint32(len(t.rows)))) // Flush reports any error.
	for i := range t.rows {
		_, _ = out.Write(t.who[i].append(le.AppendUint32(t.rows[i].scope.append(out.AvailableBuffer()), t.rows[i].count)))
	}
	return out.Flush()
}

func writeEvents(w io.Writer, events []event) error {
	out := bufio.NewWriter(w)
	for i := range events {
		e := &events[i]
		b := e.scope.append(append(out.AvailableBuffer(), byte(e.kind)))
		if e.kind == changed {
			b = appendBox(b, e.other)
		} else {
			b = e.who.append(b)
		}
		_, _ = out.Write(b) // Flush reports any error.
	}
	return out.Flush()
}

// through returns those of the epoch's events that are among the first n of all.
func (e *epoch) through(n uint64) []event { return e.events[:min(n-e.first, epochEvents)] }

func (t *Tally) header() []byte {
	return le.AppendUint32(le.AppendUint64(nil, t.oldest.first), uint32(t.appended.Load()-t.oldest.first))
}

// Hash covers all that decides any count. It never waits for counting.
func (t *Tally) Hash() [32]byte {
	all := append(t.header(), t.oldest.base.digest[:]...)
	for e := t.oldest; e != nil; e = e.next {
		events := e.through(t.appended.Load())
		_ = writeEvents(e.digest, events[e.hashed:]) // A hash takes every byte.
		all, e.hashed = e.digest.Sum(all), len(events)
	}
	return sha256.Sum256(all)
}

// Snapshot captures the state cheaply. write may run later, on any goroutine.
func (t *Tally) Snapshot() (write func(io.Writer) error) {
	header, base := t.header(), t.oldest.base
	var runs [][]event
	for e := t.oldest; e != nil; e = e.next {
		runs = append(runs, e.through(t.appended.Load()))
	}
	return func(w io.Writer) error {
		_, err := w.Write(header)
		err = errors.Join(err, base.write(w))
		for _, events := range runs {
			err = errors.Join(err, writeEvents(w, events))
		}
		return err
	}
}

// decoder reads until its first error.
type decoder struct {
	io.Reader
	err error
}

func (d *decoder) read(values ...any) {
	for _, v := range values {
		if d.err == nil {
			d.err = binary.Read(d, le, v)
		}
	}
}

func (d *decoder) text() string {
	var size uint16
	d.read(&size)
	text := make([]byte, size)
	d.read(text)
	return string(text)
}

func (d *decoder) who() *Subscriber {
	who := new(Subscriber)
	d.read(who.ID[:])
	who.Provider, who.URL = d.text(), shared(d.text())
	return who
}

// Read reads exactly what a snapshot wrote. Any bytes are safe; the caller checks the Hash.
func Read(r io.Reader) (*Tally, error) {
	d := &decoder{Reader: r}
	var first uint64
	var events, rows uint32
	d.read(&first, &events, &rows)
	if first%epochEvents != 0 || first > 1<<62 || events >= 2*epochEvents || rows > maxRows {
		return nil, errEncoding
	}
	var base list
	for i := uint32(0); i < rows && d.err == nil; i++ {
		var r row
		d.read(&r.scope, &r.count)
		if r.count > math.MaxInt32 {
			return nil, errEncoding
		}
		base.rows, base.who = append(base.rows, r), append(base.who, d.who())
	}
	t := startAt(first, base)
	if len(t.table.places) != len(base.rows) {
		return nil, errEncoding
	}
	for range events {
		var e event
		d.read(&e.kind, &e.scope)
		if e.kind == changed {
			d.read(&e.other)
		} else {
			e.who = d.who()
		}
		if d.err != nil || e.kind > unwatched {
			return nil, errors.Join(errEncoding, d.err)
		}
		t.append(e)
	}
	return t, d.err
}
