// Package durable changes files so that each change outlasts a loss of power.
//
// A file's name is part of its folder, so syncing a file does not save its name, and renames in
// different folders reach the disk in any order. Each call here returns only once the folders
// that it changed are synced. So changes that are made in order are kept in order.
//
// The logs do the same through their own file system (package replica/disk).
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// Replace puts what fill writes in the place of any file at path, at once and for its owner alone.
// If fill fails, nothing changes. A crash can leave a draft beside the file, whose name starts with a dot.
func Replace(path string, fill func(*os.File) error) error {
	draft, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = draft.Cleanup() }() // It is only a draft.
	if err := fill(draft.File); err != nil {
		return err
	}
	if err := draft.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return sync(filepath.Dir(path))
}

// pieceBytes is the most that WriteFile leaves unsynced. A log's sync on the same disk may have to wait for all of that.
const pieceBytes = 512 << 10

// WriteFile is Replace for content that is at hand.
func WriteFile(path string, content []byte) error {
	return Replace(path, func(file *os.File) (err error) {
		for ; len(content) > pieceBytes && err == nil; content = content[pieceBytes:] {
			if _, err = file.Write(content[:pieceBytes]); err == nil {
				err = file.Sync()
			}
		}
		if err == nil {
			_, err = file.Write(content)
		}
		return err
	})
}

// Link gives a file a second name, in the place of any file that has it. Where that cannot be done, it makes a copy.
func Link(from, to string) error {
	if err := os.Remove(to); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if os.Link(from, to) == nil {
		return sync(filepath.Dir(to))
	}
	content, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return WriteFile(to, content)
}

// Rename gives a file or folder another name in the same folder.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return sync(filepath.Dir(to))
}

// Remove removes a file.
func Remove(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return sync(filepath.Dir(path))
}

// MkdirAll makes a folder, and any that are missing above it.
func MkdirAll(dir string, perm fs.FileMode) error {
	dir = filepath.Clean(dir)
	if info, err := os.Stat(dir); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(dir)
	if parent != dir {
		if err := MkdirAll(parent, perm); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(dir, perm); err != nil {
		return err
	}
	return sync(parent)
}

// CopyFS copies a tree of files into a new folder.
func CopyFS(dir string, tree fs.FS) error {
	if err := errors.Join(MkdirAll(dir, 0o777), os.CopyFS(dir, tree)); err != nil {
		return err
	}
	return filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return sync(path)
	})
}

// sync is a variable so that tests can see what is synced, and when.
var sync = func(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
