package disk

// A snapshot may name files that hold most of its state and never change, so that
// the next snapshot need only add those that are new. The store keeps a hard link
// to each, named after its content, and beside that the parity that mends it.
//
// Every file that the snapshot names is durable before the snapshot is, and stays
// until a later snapshot has replaced it. Open checks only that they are present,
// unless it is told to read them, so its time does not grow with their size.

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	iofs "io/fs"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/replica/disk/checked"
)

const (
	filePrefix   = "file-"
	paritySuffix = ".parity"
)

// File is a file that never changes.
type File struct {
	Name      string `json:"name"`
	SizeBytes int64  `json:"bytes"`
	// Sum is the XXH64 of its content.
	Sum uint64 `json:"sum"`
	// Path is where it is now.
	Path string `json:"-"`
}

func (f File) storedName() string { return fmt.Sprintf("%s%016x-%s", filePrefix, f.Sum, f.Name) }

func (f File) damaged() error { return fmt.Errorf("%w: %s", ErrCorrupt, f.Path) }

// Copy copies the file's content from r, and fails with ErrCorrupt if that is not what it reads.
func (f File) Copy(w io.Writer, r io.Reader) error {
	sum := xxhash.New()
	n, err := io.CopyBuffer(io.MultiWriter(sum, w), io.LimitReader(r, f.SizeBytes), make([]byte, min(f.SizeBytes+1, scrubStepBytes)))
	if err == nil && (n < f.SizeBytes || sum.Sum64() != f.Sum) {
		return f.damaged()
	}
	return err
}

// WriteFiles writes the content of each file in turn.
func WriteFiles(w io.Writer, fs vfs.FS, files []File) error {
	for _, f := range files {
		file, err := fs.Open(f.Path)
		if err != nil {
			return err
		}
		if err := errors.Join(f.Copy(w, file), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

func appendFileList(head []byte, files []File) []byte {
	list, _ := json.Marshal(files) // It holds only strings and numbers.
	return append(le.AppendUint32(head, uint32(len(list))), list...)
}

func readFileList(in io.Reader) (files []File, err error) {
	var size [4]byte
	if err := checked.Fill(in, size[:]); err != nil {
		return nil, err
	}
	list, err := io.ReadAll(io.LimitReader(in, int64(le.Uint32(size[:]))))
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(list, &files); err != nil {
		return nil, fmt.Errorf("%w: the list of files: %w", ErrCorrupt, err)
	}
	return files, nil
}

// located returns files with their paths in this folder.
func (f folder) located(files []File) []File {
	files = slices.Clone(files)
	for i := range files {
		files[i].Path = f.path(files[i].storedName())
	}
	return files
}

// namedFiles returns the stored names of the files that the snapshot names.
func (s *Store) namedFiles() map[string]bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	named := make(map[string]bool, len(s.files))
	for _, f := range s.files {
		named[f.storedName()] = true
	}
	return named
}

// link durably takes in those of the files that the store lacks. The caller holds s.linking.
func (s *Store) link(files []File) error {
	named := s.namedFiles()
	for _, f := range files {
		if named[f.storedName()] {
			continue
		}
		if err := s.linkOne(f); errors.Is(err, ErrCorrupt) {
			return err // The file is damaged, and the store is not.
		} else if err != nil {
			return s.fail(err)
		}
	}
	return s.fail(s.sync())
}

func (s *Store) linkOne(f File) error {
	path := s.path(f.storedName())
	if err := s.fs.RemoveAll(path); err != nil { // An unfinished snapshot may have left it.
		return err
	}
	if err := vfs.LinkOrCopy(s.fs, f.Path, path); err != nil {
		return err
	}
	file, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	var found parity
	if err := f.Copy(&found, io.NewSectionReader(file, 0, f.SizeBytes)); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return s.writeFile(f.storedName()+paritySuffix, found.trailer())
}

// HoldFiles keeps the files of any snapshot that is opened from now on, until release is called.
func (s *Store) HoldFiles() (release func()) {
	s.holders.Add(1)
	return func() { s.holders.Add(-1) }
}

// FilesHeld reports whether any caller of HoldFiles has yet to release them.
func (s *Store) FilesHeld() bool { return s.holders.Load() > 0 }

// removeUnnamed removes the files that the snapshot does not name. If they are
// held, or another snapshot is being saved, it leaves that to a later call.
func (s *Store) removeUnnamed() error {
	if !s.linking.TryLock() {
		return nil
	}
	defer s.linking.Unlock()
	if s.FilesHeld() {
		return nil
	}
	named := s.namedFiles()
	names, err := s.fs.List(s.dir)
	for _, name := range names {
		if strings.HasPrefix(name, filePrefix) && !named[strings.TrimSuffix(name, paritySuffix)] {
			err = errors.Join(err, RemoveGently(s.fs, s.path(name)))
		}
	}
	return err
}

// findFiles checks that the snapshot's files are present and of the right size.
func (s *Store) findFiles() error {
	for _, f := range s.files {
		info, err := s.fs.Stat(f.Path)
		if errors.Is(err, iofs.ErrNotExist) || err == nil && info.Size() != f.SizeBytes {
			return f.damaged()
		} else if err != nil {
			return err
		}
	}
	return nil
}

// ScrubFiles checks the snapshot's files and their parity, mends each from the other,
// and returns the names of those that it or Open has mended. It fails with ErrCorrupt
// if one is beyond mending. It tells pace of each read, and gives up if that fails.
func (s *Store) ScrubFiles(pace func(bytes int) error) (mended []string, err error) {
	s.mu.Lock()
	files := s.files
	mended, s.mended = s.mended, nil
	s.mu.Unlock()
	for _, f := range files {
		wasDamaged, err := s.scrubFile(f, pace)
		switch {
		case (wasDamaged || err != nil) && !s.namedFiles()[f.storedName()]: // A new snapshot has let it go.
		case err != nil:
			return mended, err
		case wasDamaged:
			mended = append(mended, f.storedName())
		}
	}
	return mended, nil
}

func (s *Store) scrubFile(f File, pace func(int) error) (wasDamaged bool, err error) {
	file, err := s.fs.Open(f.Path)
	if errors.Is(err, iofs.ErrNotExist) {
		return true, f.damaged()
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	stored, err := s.readParity(f)
	if err != nil {
		return false, err
	}
	uncache(file, 0)
	var found parity
	switch err := f.Copy(&found, pacedReader{file, pace}); {
	case errors.Is(err, ErrCorrupt):
		return true, s.mendFile(f, stored)
	case err != nil:
		return false, err
	}
	if trailer := found.trailer(); !bytes.Equal(trailer, stored) {
		return true, s.writeFile(f.storedName()+paritySuffix, trailer)
	}
	return false, nil
}

// readParity takes a missing parity for an empty one.
func (s *Store) readParity(f File) ([]byte, error) {
	file, err := s.fs.Open(f.Path + paritySuffix)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	uncache(file, 0)
	return io.ReadAll(file)
}

// mendFile rewrites the wrong pages where they are, which mends every other link to
// the file too. It writes nothing unless the result would have the right sum.
func (s *Store) mendFile(f File, trailer []byte) error {
	file, err := s.fs.OpenReadWrite(f.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	whole, err := mendBy(file, f.SizeBytes, bytes.NewReader(trailer))
	if errors.Is(err, io.EOF) || errors.Is(err, ErrCorrupt) {
		return f.damaged()
	} else if err != nil {
		return err
	}
	if err := f.Copy(io.Discard, io.NewSectionReader(whole, 0, f.SizeBytes)); err != nil {
		return err
	}
	for number, wrong := range whole.wrong {
		if !wrong {
			continue
		}
		at := int64(number) * pageBytes
		page := make([]byte, min(pageBytes, f.SizeBytes-at))
		if n, err := whole.ReadAt(page, at); n < len(page) {
			return err
		}
		if _, err := file.WriteAt(page, at); err != nil {
			return err
		}
	}
	return file.Sync()
}

func unpaced(int) error { return nil }
