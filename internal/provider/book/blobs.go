package book

// This file keeps the failure of a blob file's write from Pebble, which as of v2.1.7 panics
// if that is the file's last. The failure stops the machine instead, before Pebble goes on.
// The file never counts as complete, so no snapshot can include it.

import "github.com/cockroachdb/pebble/v2/vfs"

// newBlob is a blob file that Pebble is writing.
type newBlob struct {
	vfs.File
	fs   *tableFS
	path string
}

func (b *newBlob) absorb(err error) error {
	if err != nil {
		b.fs.fail(err)
		b.fs.halted.Store(true) // The table that refers to the blob then fails in the ordinary way.
	}
	return nil
}

func (b *newBlob) Write(p []byte) (int, error) {
	_, err := b.File.Write(p)
	return len(p), b.absorb(err)
}

func (b *newBlob) Sync() error     { return b.absorb(b.File.Sync()) }
func (b *newBlob) SyncData() error { return b.absorb(b.File.SyncData()) }

func (b *newBlob) SyncTo(length int64) (fullSync bool, err error) {
	fullSync, err = b.File.SyncTo(length)
	return fullSync, b.absorb(err)
}

func (b *newBlob) Close() error {
	err := b.absorb(b.File.Close())
	if b.fs.halted.Load() {
		b.fs.tables.Delete(b.path)
	}
	return err
}
