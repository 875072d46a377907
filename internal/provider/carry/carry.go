// Package carry stores what an index.Carrier knows at the place of a snapshot, for the
// start that goes on from that snapshot. Each file is one value in gob, under gzip.
package carry

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/gzip"

	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/rules/index"
)

// kept is how many files stay. The stored snapshot is not the newest if a save was cut short.
const kept = 3

// Box is one observer's folder. Only an index.Observer may call its methods.
type Box struct {
	Dir   string
	Index *index.Index
}

// path names the index's present place, and the changes that led to it.
func (b Box) path() string {
	seq, at := b.Index.Place()
	return filepath.Join(b.Dir, fmt.Sprintf("%d-%d-%x", seq, at.Cursor, at.History))
}

// Here returns a function that stores a value for the present place. It may run later, on any goroutine.
func (b Box) Here() (put func(value any) error) {
	path := b.path()
	return func(value any) error {
		var packed bytes.Buffer
		out, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // The level is valid.
		if err := errors.Join(gob.NewEncoder(out).Encode(value), out.Close(), durable.MkdirAll(b.Dir, 0o700)); err != nil {
			return err
		}
		return errors.Join(b.makeRoom(), durable.WriteFile(path, packed.Bytes()))
	}
}

func (b Box) makeRoom() error {
	entries, err := os.ReadDir(b.Dir)
	var files []os.FileInfo
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b os.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, old := range files[min(len(files), kept-1):] {
		err = errors.Join(err, os.Remove(filepath.Join(b.Dir, old.Name())))
	}
	return err
}

// Take reads the value for the present place. It leaves value alone if there is none, as with a peer's snapshot.
func (b Box) Take(value any) error {
	packed, err := os.ReadFile(b.path())
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	in, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return err
	}
	data, err := io.ReadAll(in) // Only the end has the checksum.
	if err != nil {
		return err
	}
	return gob.NewDecoder(bytes.NewReader(data)).Decode(value)
}
