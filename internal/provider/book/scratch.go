package book

import (
	"bytes"
	"crypto/rand"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Scratch is a file in the machine's folder, for an upload that is too large to hold in memory while it arrives.
type Scratch struct {
	spool
	fs     vfs.FS
	path   string
	stored vfs.File
}

// NewScratch returns an empty file. The caller closes it.
func (b *Book) NewScratch() (*Scratch, error) {
	fs := b.machine.options.FS
	path := fs.PathJoin(b.machine.options.Dir, "upload-"+rand.Text())
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	return &Scratch{spool{file: file}, fs, path, file}, err
}

// spool remembers a failed write, which is no fault of the stream that is being copied.
type spool struct {
	file io.Writer
	err  error
}

func (s *spool) Write(p []byte) (n int, err error) {
	n, s.err = s.file.Write(bytes.Clone(p)) // A vfs.File may change what it is given.
	return n, s.err
}

// Err returns why the last write failed, if it did.
func (s *Scratch) Err() error { return s.err }

// Reader reads what has been written, from its start.
func (s *Scratch) Reader() io.Reader { return io.NewSectionReader(s.stored, 0, math.MaxInt64) }

// Close removes the file. The next start removes one that this could not.
func (s *Scratch) Close() { _, _ = s.stored.Close(), s.fs.Remove(s.path) }
