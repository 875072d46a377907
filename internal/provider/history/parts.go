package history

// This file stores a page's body in a file of its own, as parts that can be read singly.
//
// From pool version 6, each provider's holdings are in order of place. Runs of neighbouring leaves make blocks, each
// with a box and a hash. A question opens the blocks that meet its area, and the hashes of the rest complete its proofs.
// A block's holdings lie in its own page and in those before it, and each page's parts say which keys they have.
//
// The body is written once. Signatures only rewrite the head, which stays in the file that has the page's label.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/klauspost/compress/gzip"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// ordersByPlace reports whether the pages that end now do. Delete it once the oldest live version is 6.
func ordersByPlace(x *index.Index) bool { return x.PoolVersion() >= 6 }

// A part has up to partBytes, and a block up to 2^blockLevel leaves and about as many bytes. One holding may be larger.
const partBytes, blockLevel = 64 << 10, 5

// key is a holding's place in that order. It is the same in every page.
type key struct {
	// Place has the brand of its provider, and then the middle of its box, in Z order.
	Place, Cursor uint64
}

func keyOf(e *index.Entry) key {
	box, brand := e.Plan.BoxAround(0, e.Plan.Len()), index.BrandOf(e.Owner)
	x, y := box.West+box.Width/2, uint32((int64(box.South)+int64(box.North))/2+1<<30)
	place := uint64(be.Uint32(brand[:]))
	for bit := 31; bit >= 16; bit-- {
		place = place<<2 | uint64(x>>bit&1)<<1 | uint64(y>>bit&1)
	}
	return key{place, e.Cursor}
}

func (k key) compare(other key) int {
	if k.Place != other.Place {
		return cmp.Compare(k.Place, other.Place)
	}
	return cmp.Compare(k.Cursor, other.Cursor)
}

// span is the keys from one to another, with both.
type span struct{ Low, High key }

func (s span) with(k key) span {
	if k.compare(s.Low) < 0 {
		s.Low = k
	} else if k.compare(s.High) > 0 {
		s.High = k
	}
	return s
}

// spans are in order, and apart.
type spans []span

func (all spans) meet(s span) bool {
	at, _ := slices.BinarySearchFunc(all, s.Low, func(s span, k key) int { return s.High.compare(k) })
	return at < len(all) && all[at].Low.compare(s.High) <= 0
}

// block is a run of 2^Level leaves.
type block struct {
	Keys  span
	Box   geo.Box
	Level uint8
	Hash  [sha256.Size]byte
}

// blocksOf divides a page's holdings, which are in order of place.
func blocksOf(all []holding, t *tree) (blocks []block) {
	fits := func(run []holding) bool {
		size := 0
		for _, h := range run {
			size += h.entry.Plan.SizeBytes()
		}
		return size <= partBytes
	}
	for first := 0; first < len(all); {
		level := 0
		for level < blockLevel && first%(2<<level) == 0 && first+2<<level <= len(all) && fits(all[first:first+2<<level]) {
			level++
		}
		run := all[first : first+1<<level]
		b := block{span{run[0].key, run[len(run)-1].key}, run[0].box(), uint8(level), *t.node(level, int64(first>>level))}
		for _, h := range run[1:] {
			b.Box = b.Box.Union(h.box())
		}
		blocks, first = append(blocks, b), first+len(run)
	}
	return blocks
}

// part is one gzip member of whole records. The first has the layout alone.
type part struct {
	Keys        span
	PackedBytes uint32
}

// directory begins a body's file, as a gzip member after its length. The parts follow.
type directory struct {
	directoryHead
	parts []part
	// blocks is empty unless this node cut the page, since they take the pages before it to work out.
	blocks []block
}

type directoryHead struct {
	// Statement is the hash of the page's. It tells this body from one that a crash has left under the same name.
	Statement     [sha256.Size]byte
	Parts, Blocks uint32
}

// packParts returns the file for a page's body.
func (p *page) packParts() ([]byte, error) {
	var packed bytes.Buffer
	out, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
	member := func(into *bytes.Buffer, data []byte) uint32 {
		before := into.Len()
		out.Reset(into)
		_, _ = out.Write(data) // A buffer takes every byte.
		_ = out.Close()
		return uint32(into.Len() - before)
	}
	_, rest := p.layout()
	parts := []part{{PackedBytes: member(&packed, p.body[:len(p.body)-len(rest)])}}
	for len(rest) > 0 {
		keys, size, err := p.nextPart(rest)
		if err != nil {
			return nil, err
		}
		parts, rest = append(parts, part{keys, member(&packed, rest[:size])}), rest[size:]
	}
	list, _ := binary.Append(nil, be, directoryHead{sha256.Sum256(statement(&p.HistoryPage)), uint32(len(parts)), uint32(len(p.blocks))}) // Their sizes are fixed.
	list, _ = binary.Append(list, be, parts)
	list, _ = binary.Append(list, be, p.blocks)
	var first bytes.Buffer
	return slices.Concat(be.AppendUint32(nil, member(&first, list)), first.Bytes(), packed.Bytes()), nil
}

// nextPart returns the keys and the size of the part with which some records begin.
func (p *page) nextPart(records []byte) (keys span, size int, err error) {
	for size < len(records) {
		r, content, rest, err := nextRecord(records[size:])
		if err != nil || size > 0 && len(records)-len(rest) > partBytes {
			return keys, size, err
		}
		k, known := p.keys[r.Cursor]
		if !known {
			e, err := index.DecodeEntry(content)
			if err != nil {
				return keys, size, errDamaged
			}
			k = keyOf(e)
		}
		if size == 0 {
			keys = span{k, k}
		}
		keys, size = keys.with(k), len(records)-len(rest)
	}
	return keys, size, nil
}

// partsReader reads a body's file.
type partsReader struct {
	directory
	file *os.File
	// start is where the first part is.
	start int64
	in    gzip.Reader
}

// openParts opens the body of a page whose head has been read. The caller closes its file.
func (p *page) openParts() (*partsReader, error) {
	file, err := os.Open(p.partedIn)
	if err != nil {
		return nil, err
	}
	r := &partsReader{file: file}
	if err := r.readDirectory(); err != nil || r.Statement != sha256.Sum256(statement(&p.HistoryPage)) {
		return nil, errors.Join(errDamaged, err, file.Close())
	}
	return r, nil
}

func (r *partsReader) readDirectory() error {
	var size uint32
	var list bytes.Buffer
	if err := binary.Read(r.file, be, &size); err != nil {
		return err
	}
	if err := r.unpack(&list, 4, size); err != nil {
		return err
	}
	if err := binary.Read(&list, be, &r.directoryHead); err != nil || int(max(r.Parts, r.Blocks)) > list.Len() {
		return errors.Join(errDamaged, err)
	}
	r.start, r.parts, r.blocks = 4+int64(size), make([]part, r.Parts), make([]block, r.Blocks)
	return errors.Join(binary.Read(&list, be, r.parts), binary.Read(&list, be, r.blocks))
}

func (r *partsReader) unpack(into *bytes.Buffer, at int64, packedBytes uint32) error {
	err := r.in.Reset(io.NewSectionReader(r.file, at, int64(packedBytes)))
	if err == nil {
		_, err = into.ReadFrom(&r.in)
	}
	return err
}

// read returns the layout, and the parts that are wanted.
func (r *partsReader) read(wanted func(span) bool, roomBytes int64) ([]byte, error) {
	body, at := bytes.NewBuffer(make([]byte, 0, roomBytes+bytes.MinRead)), r.start
	for n, p := range r.parts {
		if n == 0 || wanted(p.Keys) {
			if err := r.unpack(body, at, p.PackedBytes); err != nil {
				return nil, err
			}
		}
		at += int64(p.PackedBytes)
	}
	return body.Bytes(), nil
}

// readParts gives a page, whose head has been read, the parts of its body that are wanted.
func (p *page) readParts(wanted func(span) bool, roomBytes int64) error {
	r, err := p.openParts()
	if err != nil {
		return err
	}
	defer r.file.Close()
	p.blocks = r.blocks
	p.body, err = r.read(wanted, roomBytes)
	return err
}
