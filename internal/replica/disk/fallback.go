package disk

// This file keeps the last certified snapshot, and the log since, while later snapshots are not certified.
//
// A fork can undo whatever is not certified. A node whose only snapshot is of the losing branch would have to give up
// its whole disk, and may not do that on one rival's word. With a fallback it goes back, and loses nothing.
//
// The fallback is a second name for an earlier snapshot, or an empty file for the start of the log. It counts only
// while the log reaches back to it, so one that a crash or an earlier release has left behind does no harm.

import (
	"errors"
	"io"
	iofs "io/fs"
)

// NoteCertified says that nothing can undo the log up to an index.
func (s *Store) NoteCertified(index uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.certified = index
}

// HasFallback reports whether FallBack has an earlier snapshot to go back to.
func (s *Store) HasFallback() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hasFallback()
}

// hasFallback needs mu.
func (s *Store) hasFallback() bool {
	return s.fallback != nil && *s.fallback < s.snapshotIndex && s.first <= *s.fallback+1
}

// FallBack puts the fallback in the snapshot's place, unless there is none or it is damaged. It must come before any other use of the store.
func (s *Store) FallBack() error {
	if !s.HasFallback() {
		return nil
	}
	index, err := s.readFallback(io.Discard)
	switch {
	case errors.Is(err, ErrCorrupt):
		return s.dropFallback()
	case err != nil:
		return err
	case index == 0:
		err = errors.Join(s.fs.Remove(s.path(snapshotName)), s.sync())
	default:
		err = s.rename(fallbackName, snapshotName)
	}
	if err != nil {
		return s.fail(err)
	}
	s.snapshotIndex = index
	return s.dropFallback()
}

// readFallback returns the fallback's index. It checks the body too, if there is somewhere to copy that.
func (s *Store) readFallback(bodyTo io.Writer) (uint64, error) {
	file, err := s.fs.Open(s.path(fallbackName))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || info.Size() == 0 {
		return 0, err
	}
	index, _, body, err := readSnapshot(file)
	if err == nil && bodyTo != nil {
		_, err = io.Copy(bodyTo, body)
	}
	return index, err
}

// keepFallback runs just before the snapshot is replaced by the one at an index. It returns from where the log is still needed.
func (s *Store) keepFallback(index uint64) (neededAfter uint64, err error) {
	s.mu.Lock()
	from, renews := s.snapshotIndex, s.snapshotIndex <= s.certified
	possible := renews || s.hasFallback()
	if !renews && possible {
		from = *s.fallback
	}
	wanted := s.certified < index && index <= s.last() // A snapshot past the log's end is a peer's, and the log restarts there.
	affordable := s.options.FallbackBytes > 0 && !s.outweighs(from+1, int64(s.options.FallbackBytes))
	s.mu.Unlock()
	switch {
	case !possible || !wanted || !affordable:
		return index, s.dropFallback()
	case !renews:
		return from, nil
	}
	if err := s.dropFallback(); err != nil {
		return 0, err
	}
	if from == 0 {
		err = s.writeFile(fallbackName, nil)
	} else {
		err = s.fs.Link(s.path(snapshotName), s.path(fallbackName))
	}
	if err != nil {
		return index, nil // Some file systems have no links, and a node can do without a fallback.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fallback = &from
	return from, nil
}

func (s *Store) dropFallback() error {
	s.mu.Lock()
	s.fallback = nil
	s.mu.Unlock()
	if err := RemoveGently(s.fs, s.path(fallbackName)); !errors.Is(err, iofs.ErrNotExist) {
		return err
	}
	return nil
}
