package disk

// This file gives a closed store's folder other files, or none, and keeps the old ones beside it.
//
// The folder may be a disk of its own, or a link to one, so it is never renamed. Files are linked or copied
// in and out, which a crash can interrupt. So each step is named by a folder beside it, and Open goes on from there:
//
//	dir.mending   the new files, while they are made; a crash leaves the old ones in force
//	dir.mended    the new files are complete, and the old ones have yet to be kept
//	dir.arriving  the old ones are kept, so whatever the folder holds may be deleted

import (
	"errors"
	"fmt"
	iofs "io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	damagedSuffix  = ".damaged"
	mendingSuffix  = ".mending"
	mendedSuffix   = ".mended"
	arrivingSuffix = ".arriving"
)

// Replace sets a damaged store's files aside, and puts in their place those of the closed
// store that Salvage opened for it. If a crash interrupts that, Open completes it.
func Replace(fs vfs.FS, dir string) error {
	f := folder{fs, fs.PathJoin(dir)}
	if err := f.move(f.beside(mendingSuffix), f.beside(mendedSuffix)); err != nil {
		return err
	}
	return f.completeReplacement()
}

// Discard sets a closed store's files aside as damaged, so that Open starts empty.
func Discard(fs vfs.FS, dir string) error {
	aside, err := folder{fs, fs.PathJoin(dir)}.asideName()
	if err != nil {
		return err
	}
	return SetAside(fs, dir, aside)
}

// SetAside moves a closed store's files, if it has any, to a new folder beside it, so that Open starts empty.
func SetAside(fs vfs.FS, dir, aside string) error {
	f := folder{fs, fs.PathJoin(dir)} // without a trailing separator
	if err := f.completeReplacement(); err != nil {
		return err
	}
	if err := f.keepIn(folder{fs, aside}); err != nil {
		return err
	}
	if err := f.beside(arrivingSuffix).create(); err != nil {
		return err
	}
	return f.takeArrivals()
}

func (f folder) completeReplacement() error {
	mended := f.beside(mendedSuffix)
	waiting, err := f.exists(mended.dir)
	if err != nil {
		return err
	}
	if waiting {
		aside, err := f.asideName()
		if err == nil {
			err = f.keepIn(folder{f.fs, aside})
		}
		if err == nil {
			err = f.move(mended, f.beside(arrivingSuffix))
		}
		if err != nil {
			return err
		}
	}
	return f.takeArrivals()
}

// keepIn gives a new folder the store's files. That gets its name last, so that tries on a full disk leave no litter.
func (f folder) keepIn(aside folder) error {
	names, err := f.storeFiles()
	if len(names) == 0 {
		return err
	}
	draft := f.beside(draftSuffix)
	if err := f.fs.RemoveAll(draft.dir); err != nil {
		return err
	}
	if err := draft.copyFrom(f); err != nil {
		return err
	}
	return f.move(draft, aside)
}

// takeArrivals makes the store's files those of dir.arriving, if there is such a folder.
func (f folder) takeArrivals() error {
	arriving, spent := f.beside(arrivingSuffix), f.beside(draftSuffix)
	if waiting, err := f.exists(arriving.dir); !waiting {
		return err
	}
	old, err := f.storeFiles()
	for _, name := range old {
		err = errors.Join(err, f.fs.Remove(f.path(name)))
	}
	if err := errors.Join(err, f.fs.RemoveAll(spent.dir)); err != nil {
		return err
	}
	if err := f.copyFrom(arriving); err != nil {
		return err
	}
	if err := f.move(arriving, spent); err != nil { // Half of it must never arrive again.
		return err
	}
	return f.fs.RemoveAll(spent.dir)
}

// copyFrom durably gives this folder a store's files. On one disk they are only linked.
func (f folder) copyFrom(source folder) error {
	names, err := source.storeFiles()
	if err := errors.Join(err, f.create()); err != nil {
		return err
	}
	for _, name := range names {
		if err := vfs.LinkOrCopy(f.fs, source.path(name), f.path(name)); err != nil {
			return err
		}
	}
	return f.sync()
}

// storeFiles lists the folder, but for its lock and for any folder in it, such as a disk's lost+found.
func (f folder) storeFiles() (files []string, err error) {
	names, err := f.fs.List(f.dir)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		info, err := f.fs.Stat(f.path(name))
		if err != nil {
			return nil, err
		}
		if name != lockName && !info.IsDir() {
			files = append(files, name)
		}
	}
	return files, err
}

func (f folder) beside(suffix string) folder { return folder{f.fs, f.dir + suffix} }

// asideName returns the first unused name of dir.damaged, dir.damaged-2 and so on.
func (f folder) asideName() (string, error) {
	for n, name := 2, f.dir+damagedSuffix; ; n++ {
		if taken, err := f.exists(name); !taken {
			return name, err
		}
		name = fmt.Sprintf("%s%s-%d", f.dir, damagedSuffix, n)
	}
}

func (f folder) exists(path string) (bool, error) {
	_, err := f.fs.Stat(path)
	if errors.Is(err, iofs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// move durably renames a folder that is beside this one.
func (f folder) move(from, to folder) error {
	if err := f.fs.Rename(from.dir, to.dir); err != nil {
		return err
	}
	return f.parent().sync()
}
