package disk

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	lockName      = "LOCK"
	snapshotName  = "snapshot"
	fallbackName  = "fallback"
	segmentPrefix = "log-"
	draftSuffix   = ".tmp"
	partialName   = "partial"
	laggedName    = "lagged"
	damagedName   = "damaged"
)

// folder is the directory of a Store.
type folder struct {
	fs  vfs.FS
	dir string
}

func segmentName(number uint64) string { return fmt.Sprintf("%s%016x", segmentPrefix, number) }

func (f folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

func (f folder) parent() folder { return folder{f.fs, f.fs.PathDir(f.dir)} }

func (f folder) damaged(name string, offset uint32) error {
	return fmt.Errorf("%w: %s at byte %d", ErrCorrupt, f.path(name), offset)
}

// create makes the folder, and any missing above it, durably. It syncs the name
// of the deepest that exists too, which an earlier try may have left unsynced.
func (f folder) create() error {
	if _, err := f.fs.Stat(f.dir); errors.Is(err, iofs.ErrNotExist) && f.parent().dir != f.dir {
		if err := f.parent().create(); err != nil {
			return err
		}
		if err := f.fs.MkdirAll(f.dir, 0o700); err != nil {
			return err
		}
	}
	if err := f.parent().sync(); !errors.Is(err, iofs.ErrPermission) { // a parent we cannot read is not one we made
		return err
	}
	return nil
}

func (f folder) sync() error {
	dir, err := f.fs.OpenDir(f.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (f folder) writeFile(name string, data []byte) error {
	file, err := f.fs.Create(f.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func (f folder) rename(from, to string) error {
	if err := f.fs.Rename(f.path(from), f.path(to)); err != nil {
		return err
	}
	return f.sync()
}

// removeSegments need not sync: Open copes with any that come back.
func (f folder) removeSegments(segments []*segment) error {
	for _, seg := range segments {
		if err := RemoveGently(f.fs, f.path(segmentName(seg.number))); err != nil {
			return err
		}
	}
	return nil
}

// RemoveGently removes a file without holding up syncs on the same disk.
func RemoveGently(fs vfs.FS, path string) error {
	free := holdSpace(fs, path)
	err := fs.Remove(path)
	free(err == nil)
	return err
}

// list returns the unbroken run of segments that ends with the newest, and the
// names of leftovers: drafts, and segments whose removal a crash undid.
func (f folder) list() (numbers []uint64, leftovers []string, err error) {
	names, err := f.fs.List(f.dir)
	if err != nil {
		return nil, nil, err
	}
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		number, err := strconv.ParseUint(strings.TrimPrefix(name, segmentPrefix), 16, 64)
		switch {
		case strings.HasSuffix(name, draftSuffix):
			leftovers = append(leftovers, name)
		case err != nil || name != segmentName(number):
		case len(numbers) == 0 || numbers[len(numbers)-1] == number+1:
			numbers = append(numbers, number)
		default:
			leftovers = append(leftovers, name)
		}
	}
	slices.Reverse(numbers)
	return numbers, leftovers, nil
}
