package host

// This file serves a machine whose state is too large to write out, or read in,
// whole. Its snapshots name the files that it already has, and add a short body.

import (
	"io"
	"strings"

	"github.com/airpact/airpact/internal/replica/disk"
)

// Filer is a Machine that keeps its state in files which never change once they are written.
//
// Its Restore takes a *Stored, or else a stream of the body and then each file's content.
type Filer interface {
	// SnapshotFiles is Snapshot, with the files apart from the body. They stay until release.
	SnapshotFiles() (take func() (body []byte, files []disk.File, err error), release func())
}

// Stored is the body of a snapshot on this node's own disk, with the files that it names.
type Stored struct {
	io.Reader
	Files []disk.File
}

func (h *Host) filer() (Filer, bool) {
	filer, ok := h.Machine.(Filer)
	return filer, ok
}

func (h *Host) saveFiles(c *capture, head []byte) error {
	body, files, err := c.take()
	if err != nil {
		return err
	}
	return h.store.SaveSnapshot(c.index, head, func(w io.Writer) error {
		_, err := w.Write(body)
		return err
	}, files...)
}

func (h *Host) scrubFiles(pace func(bytes int) error) (damage string, err error) {
	mended, err := h.store.ScrubFiles(pace)
	if len(mended) > 0 {
		damage = "damage was found in " + strings.Join(mended, " and ") + ", and has been mended"
	}
	return damage, err
}
