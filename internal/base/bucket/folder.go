package bucket

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/airpact/airpact/internal/base/durable"
)

// folder is a Bucket of files. The folder itself is never made: if it is missing, its disk is
// probably not mounted, and objects would land on the very disk that they are meant to outlast.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

func (f folder) Put(_ context.Context, name string, content io.Reader) error {
	if _, err := os.Stat(string(f)); err != nil {
		return err
	}
	if err := durable.MkdirAll(filepath.Dir(f.path(name)), 0o700); err != nil {
		return err
	}
	return durable.Replace(f.path(name), func(file *os.File) error {
		_, err := io.Copy(file, content)
		return err
	})
}

func (f folder) Get(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(f.path(name))
}

func (f folder) Has(_ context.Context, name string) (bool, error) {
	_, err := os.Stat(f.path(name))
	return err == nil, unlessGone(err)
}

func (f folder) List(_ context.Context, under string) (objects []Object, _ error) {
	if _, err := os.Stat(string(f)); err != nil {
		return nil, err
	}
	err := fs.WalkDir(os.DirFS(string(f)), under, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return unlessGone(err)
		}
		info, err := entry.Info()
		if err == nil {
			objects = append(objects, Object{name, info.Size(), info.ModTime()})
		}
		return unlessGone(err)
	})
	return objects, err
}

func (f folder) Delete(_ context.Context, names []string) error {
	for _, name := range names {
		if err := unlessGone(os.Remove(f.path(name))); err != nil {
			return err
		}
		_ = os.Remove(filepath.Dir(f.path(name))) // It goes only with its last file.
	}
	return nil
}

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
