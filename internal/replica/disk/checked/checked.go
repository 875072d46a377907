// Package checked frames a byte stream so that damage is found before any of
// it is used: a versioned header, checksummed blocks and an end marker.
package checked

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

const (
	// HeaderBytes is the size of a Format's header.
	HeaderBytes = 16

	blockHeadBytes = 8 // payload length, then the checksum
	blockBytes     = 256 << 10
)

var (
	// ErrCorrupt means that stored bytes are not the ones that were written.
	ErrCorrupt = errors.New("stored data is damaged")
	// ErrNewerFormat means that a later release wrote the data.
	ErrNewerFormat = errors.New("stored data has a newer format: upgrade airpact")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

// Sum extends a CRC-32C over p.
func Sum(sum uint32, p []byte) uint32 { return crc32.Update(sum, castagnoli, p) }

// Format names a kind of file and the newest version that this release knows.
type Format struct {
	Magic   string // exactly 8 bytes
	Version uint32
}

// Header returns the bytes that open a file of this format.
func (f Format) Header() []byte {
	h := le.AppendUint32([]byte(f.Magic), f.Version)
	return le.AppendUint32(h, Sum(0, h))
}

// Check verifies the header at the start of p. The header has a checksum of
// its own, so damage is never taken for a newer version.
func (f Format) Check(p []byte) error {
	if len(p) < HeaderBytes || string(p[:8]) != f.Magic || Sum(0, p[:12]) != le.Uint32(p[12:]) {
		return fmt.Errorf("%w: no %s header", ErrCorrupt, f.Magic)
	}
	if v := le.Uint32(p[8:]); v > f.Version {
		return fmt.Errorf("%w (%s version %d, this release reads %d)", ErrNewerFormat, f.Magic, v, f.Version)
	}
	return nil
}

// Writer frames what is written to it. Each checksum covers all blocks so
// far, so a lost, repeated or moved block is found too.
type Writer struct {
	w     io.Writer
	block []byte // a block head, then the payload so far
	sum   uint32
	err   error
}

// NewWriter starts a stream on w. The stream is whole only after Close.
func (f Format) NewWriter(w io.Writer) *Writer {
	_, err := w.Write(f.Header())
	return &Writer{w: w, block: make([]byte, blockHeadBytes, 512), err: err}
}

// Write implements io.Writer. After an error, every later call returns it.
func (w *Writer) Write(p []byte) (int, error) {
	written := 0
	for written < len(p) && w.err == nil {
		n := min(len(p)-written, blockHeadBytes+blockBytes-len(w.block))
		w.block = append(w.block, p[written:written+n]...)
		written += n
		if len(w.block) == blockHeadBytes+blockBytes {
			w.flush()
		}
	}
	return written, w.err
}

func (w *Writer) flush() {
	if w.err != nil {
		return
	}
	le.PutUint32(w.block, uint32(len(w.block)-blockHeadBytes))
	w.sum = Sum(Sum(w.sum, w.block[:4]), w.block[blockHeadBytes:])
	le.PutUint32(w.block[4:], w.sum)
	_, w.err = w.w.Write(w.block)
	w.block = w.block[:blockHeadBytes]
}

// Close writes the last block and the end marker, an empty block. It leaves
// the underlying writer open.
func (w *Writer) Close() error {
	if len(w.block) > blockHeadBytes {
		w.flush()
	}
	w.flush()
	return w.err
}

// Reader returns only verified bytes, and io.EOF only at the end marker.
type Reader struct {
	r      io.Reader
	block  []byte
	unread []byte // a suffix of block
	sum    uint32
	err    error
}

// NewReader checks the header of the stream in r.
func (f Format) NewReader(r io.Reader) (*Reader, error) {
	header := make([]byte, HeaderBytes)
	if err := Fill(r, header); err != nil {
		return nil, err
	}
	if err := f.Check(header); err != nil {
		return nil, err
	}
	return &Reader{r: r}, nil
}

// Read implements io.Reader. A failure of the underlying reader is passed on as it
// is, since it says nothing of the data. Every other error but io.EOF wraps ErrCorrupt.
func (r *Reader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		r.err = r.next()
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, r.err
}

func (r *Reader) next() error {
	var head [blockHeadBytes]byte
	if err := Fill(r.r, head[:]); err != nil {
		return err
	}
	size := le.Uint32(head[:])
	if size > blockBytes {
		return fmt.Errorf("%w: a block claims %d bytes", ErrCorrupt, size)
	}
	if int(size) > cap(r.block) {
		r.block = make([]byte, size)
	}
	block := r.block[:size]
	if err := Fill(r.r, block); err != nil {
		return err
	}
	r.sum = Sum(Sum(r.sum, head[:4]), block)
	if r.sum != le.Uint32(head[4:]) {
		return fmt.Errorf("%w: a block fails its checksum", ErrCorrupt)
	}
	if size == 0 {
		return io.EOF
	}
	r.unread = block
	return nil
}

// Fill reads all of p. Data that ends early is ErrCorrupt, and any other failure is not.
func Fill(r io.Reader, p []byte) error {
	_, err := io.ReadFull(r, p)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: it ends early", ErrCorrupt)
	}
	return err
}
