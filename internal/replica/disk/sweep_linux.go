package disk

// This file removes the marks of stores that have gone. Losing a mark is always safe: it is what a reboot does.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
)

// noteHome links an identity to its store's folder, for SweepMarks. It comes before makeCurrent.
//
// An earlier release may have left stale marks of the identity at other paths, which only its link
// to the last mark keeps void. That link must then never be swept, so such an identity gets no home.
func noteHome(dir, identity string) error {
	home := sharedPath("home-", identity)
	if isLink(sharedPath("last-", identity)) && !isLink(home) {
		return nil
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	return renameio.Symlink(dir, home)
}

func isLink(path string) bool {
	_, err := os.Readlink(path)
	return err == nil
}

// SweepMarks removes the marks, and their links, of this user's stores that are not open and for whose folders gone holds.
func SweepMarks(gone func(dir string) bool) {
	homes, _ := filepath.Glob(sharedMemory + "/airpact-home-*") // The pattern is sound.
	for _, home := range homes {
		dir, err := os.Readlink(home)
		if err != nil || !gone(dir) {
			continue
		}
		link := strings.Replace(home, "-home-", "-last-", 1)
		mark, _ := os.Readlink(link)
		if mark != sharedPath("", dir) || inUse(mark) {
			continue
		}
		if err := os.Remove(mark); err == nil || errors.Is(err, fs.ErrNotExist) {
			_ = errors.Join(os.Remove(link), os.Remove(home)) // Another user's stay.
		}
	}
}
