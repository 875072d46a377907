package book

// This file puts together what a Tail gave out.

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
)

// Copy is a book's records in a temporary folder, with no log. If that folder fails, its errors match ErrStoreFailed.
type Copy struct {
	machine *Machine
	dir     string
}

// NewCopy returns an empty Copy. The caller closes it.
func NewCopy() (*Copy, error) {
	dir, err := os.MkdirTemp("", "airpact-book-") // Only its owner may enter it.
	if err != nil {
		return nil, err
	}
	m, err := openMachine(Options{Dir: filepath.Join(dir, "copy"), Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	return &Copy{m, dir}, nil
}

// Close removes the folder.
func (c *Copy) Close() error { return errors.Join(c.machine.Close(), os.RemoveAll(c.dir)) }

// Apply reads Writes to their end. After an error, some of them may have been applied.
func (c *Copy) Apply(writes io.Reader) error {
	in := bufio.NewReader(writes)
	for {
		code, err := in.ReadByte()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		o := op{kind: opKind(code)}
		if o.kind < opDeleteRange || o.kind > opPut {
			return fmt.Errorf("%w: step %d is not a write", ErrInvalid, code)
		}
		if o.key, err = readField(in); err != nil {
			return err
		}
		if o.value, err = readField(in); err != nil {
			return err
		}
		if err := c.machine.Apply("", &command{unhashed: true, ops: []op{o}}).(outcome).err; err != nil {
			return err
		}
	}
}

func readField(in *bufio.Reader) ([]byte, error) {
	sizeBytes, err := binary.ReadUvarint(in)
	if err != nil {
		return nil, err
	}
	if sizeBytes > MaxValueBytes {
		return nil, fmt.Errorf("%w: a write claims %d bytes", ErrInvalid, sizeBytes)
	}
	field := make([]byte, sizeBytes)
	_, err = io.ReadFull(in, field)
	return field, err
}

// Backup writes the records as Book.Backup does.
func (c *Copy) Backup(w io.Writer, owner string) error { return c.machine.Backup(owner, nil, w) }
