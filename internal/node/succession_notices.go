package node

// This file keeps the notices that a provider has given, one for each pool that it has left for a successor.
// The keys that signed them are destroyed, and any of those pools may return. So every node of the provider shows them all.

import (
	"errors"
	"os"
	"slices"
)

const (
	noticeFile        = "succession-notice.json" // the last
	earlierNoticeFile = "earlier-notices.json"   // those before it
)

// notices are a provider's, oldest first.
type notices [][]byte

// with returns the notices with one as the last.
func (given notices) with(notice []byte) notices {
	return append(slices.DeleteFunc(given, func(other []byte) bool { return slices.Equal(other, notice) }), notice)
}

// readNotices returns all that any of some folders hold.
func readNotices(dirs ...string) (given notices, err error) {
	for _, dir := range dirs {
		var earlier notices
		var last []byte
		for name, into := range map[string]any{earlierNoticeFile: &earlier, noticeFile: &last} {
			if err := ReadJSON(within(dir, name), into); err != nil && !errors.Is(err, os.ErrNotExist) {
				return nil, err
			}
		}
		for _, notice := range append(earlier, last) {
			if len(notice) > 0 {
				given = given.with(notice)
			}
		}
	}
	return given, nil
}

// write saves the earlier ones first, so that a crash loses none.
func (given notices) write(dir string) error {
	if len(given) == 0 {
		return nil
	}
	earlier, last := given[:len(given)-1], given[len(given)-1]
	if len(earlier) > 0 {
		if err := WriteJSON(within(dir, earlierNoticeFile), earlier); err != nil {
			return err
		}
	}
	return WriteJSON(within(dir, noticeFile), last)
}

// CopyNotices gives a new node's folder the notices that its provider's other folders hold.
func CopyNotices(dir string, from ...string) error {
	given, err := readNotices(from...)
	if err != nil {
		return err
	}
	return given.write(dir)
}
