package simulation

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// growingFS only saves time. MemFS's WriteAt grows a file byte by byte, and each segment of a log gets 256 KiB of zeros.
type growingFS struct{ vfs.FS }

func (fs growingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return growingFile{file}, nil
}

// growingFile moves the position of Read and Write, which package disk never mixes with WriteAt.
type growingFile struct{ vfs.File }

func (f growingFile) WriteAt(p []byte, offset int64) (int, error) {
	const largeBytes = 8 << 10
	if len(p) < largeBytes {
		return f.File.WriteAt(p, offset)
	}
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	if held := info.Size() - offset; held >= 0 && held < int64(len(p)) {
		if _, err := io.Copy(io.Discard, f.File); err != nil {
			return 0, err
		}
		if _, err := f.Write(make([]byte, int64(len(p))-held)); err != nil { // Under the race detector, Write spoils its argument.
			return 0, err
		}
	}
	return f.File.WriteAt(p, offset)
}
