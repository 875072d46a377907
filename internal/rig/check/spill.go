package check

// This file keeps on disk what a long run has no memory for.

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// Scratch returns a temporary file with no name, so its space is freed when it is closed or the process dies.
func Scratch() (*os.File, error) {
	file, err := os.CreateTemp("", "airpact-check-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// spill is the reels that memory had no room for.
type spill struct {
	mu   sync.Mutex
	file *os.File
	ends []int64 // of each reel in the file
}

func (s *spill) start(reel int) int64 {
	if reel == 0 {
		return 0
	}
	return s.ends[reel-1]
}

// write reports whether the disk took the reel.
func (s *spill) write(reel []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var err error
	if s.file == nil {
		s.file, err = Scratch()
	}
	if err != nil || s.diskIsFull() {
		return false
	}
	at := s.start(len(s.ends))
	if _, err = s.file.WriteAt(reel, at); err == nil {
		s.ends = append(s.ends, at+int64(len(reel)))
	}
	return err == nil
}

// diskIsFull leaves room for others, and for the run's own result.
func (s *spill) diskIsFull() bool {
	const reserve = 1 << 30
	var disk unix.Statfs_t
	return unix.Fstatfs(int(s.file.Fd()), &disk) == nil && disk.Bavail*uint64(disk.Bsize) < reserve
}

// drain visits the file's reels on all cores, and then frees it. A reel is good only during the visit.
func (s *spill) drain(visit func(reel []byte)) (bytes int64, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil {
		return 0, nil
	}
	failures := make([]error, len(s.ends))
	onAllCores(len(s.ends), func() func(int) {
		var reel []byte
		return func(i int) {
			size := int(s.ends[i] - s.start(i))
			reel = slices.Grow(reel[:0], size)[:size]
			if _, failures[i] = s.file.ReadAt(reel, s.start(i)); failures[i] == nil {
				visit(reel)
			}
		}
	})
	bytes, _ = s.start(len(s.ends)), s.file.Close()
	s.file, s.ends = nil, nil
	if err := cmp.Or(failures...); err != nil {
		return bytes, fmt.Errorf("read the run's answers back from disk: %w", err)
	}
	return bytes, nil
}
