package book

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/replica/disk/checked"
)

// A backup, like a snapshot of an earlier release, is a checked stream of a preamble and then the
// records in key order. The preamble is a record with an empty key.
var (
	snapshotFormat = checked.Format{Magic: "APBOOKSN", Version: 1}
	backupFormat   = checked.Format{Magic: "APBOOKBK", Version: versions.Backup}
)

// recordHeadBytes holds the lengths of a key (2 bytes) and a value (4).
const recordHeadBytes = 6

func writeBackup(w io.Writer, preamble []byte, each func(func(key, value []byte) bool) error, extra []Put) error {
	out := backupFormat.NewWriter(w)
	head := make([]byte, 0, recordHeadBytes+MaxKeyBytes)
	write := func(key, value []byte) bool {
		head = binary.LittleEndian.AppendUint16(head[:0], uint16(len(key)))
		head = binary.LittleEndian.AppendUint32(head, uint32(len(value)))
		_, headErr := out.Write(append(head, key...))
		_, valueErr := out.Write(value)
		return headErr == nil && valueErr == nil // Close returns the error
	}
	write(nil, preamble)
	if err := each(write); err != nil {
		return err
	}
	for _, put := range extra {
		write([]byte(put.Key), put.Value)
	}
	return out.Close()
}

// recordReader reads such a stream.
type recordReader struct {
	in       io.Reader
	preamble []byte
	buffer   []byte
	lastKey  []byte
}

func newRecordReader(r io.Reader, format checked.Format) (*recordReader, error) {
	in, err := format.NewReader(r)
	if err != nil {
		return nil, err
	}
	records := &recordReader{in: in}
	key, preamble, err := records.read()
	if errors.Is(err, io.EOF) || len(key) > 0 {
		return nil, fmt.Errorf("%w: no preamble", checked.ErrCorrupt)
	}
	records.preamble = bytes.Clone(preamble)
	return records, err
}

// each visits the records, whose bytes are valid only during the call, and
// returns nil only if the stream was whole.
func (r *recordReader) each(visit func(key, value []byte) error) error {
	for {
		key, value, err := r.read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if checkRecord(key, value) != nil || bytes.Compare(key, r.lastKey) <= 0 {
			return fmt.Errorf("%w: a record is invalid or out of order", checked.ErrCorrupt)
		}
		r.lastKey = append(r.lastKey[:0], key...)
		if err := visit(key, value); err != nil {
			return err
		}
	}
}

func (r *recordReader) read() (key, value []byte, err error) {
	r.buffer = slices.Grow(r.buffer[:0], recordHeadBytes)[:recordHeadBytes]
	if n, err := io.ReadFull(r.in, r.buffer); err != nil {
		if n > 0 {
			err = cutShort(err)
		}
		return nil, nil, err
	}
	keyBytes, valueBytes := int(binary.LittleEndian.Uint16(r.buffer)), binary.LittleEndian.Uint32(r.buffer[2:])
	if valueBytes > MaxValueBytes {
		return nil, nil, fmt.Errorf("%w: a record claims %d bytes", checked.ErrCorrupt, valueBytes)
	}
	sizeBytes := keyBytes + int(valueBytes)
	r.buffer = slices.Grow(r.buffer[:0], sizeBytes)[:sizeBytes]
	if _, err := io.ReadFull(r.in, r.buffer); err != nil {
		return nil, nil, cutShort(err)
	}
	return r.buffer[:keyBytes], r.buffer[keyBytes:], nil
}

func cutShort(err error) error {
	if errors.Is(err, checked.ErrCorrupt) {
		return err
	}
	return fmt.Errorf("%w: a record is cut short", checked.ErrCorrupt)
}
