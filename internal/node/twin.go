package node

import (
	"errors"
	"path/filepath"

	"github.com/airpact/airpact/internal/replica/disk"
)

// CopyMarks gives the node in dir the marks of the one in from. It is for fault runs.
func CopyMarks(dir, from string) (err error) {
	for _, log := range []string{IndexDir, BookDir} {
		err = errors.Join(err, disk.CopyMark(filepath.Join(dir, log), filepath.Join(from, log)))
	}
	return err
}
