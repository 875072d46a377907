package node

// This file keeps the notices that a provider has given, one for each pool that it has left for a successor.
// The keys that signed them are destroyed, and any of those pools may return. So every node of the provider shows them all.
// It takes two providers to stop a pool, so a node also shows the notices that the successor's other founders have shown it.

import (
	"crypto/ed25519"
	"errors"
	"maps"
	"os"
	"slices"
)

const (
	noticeFile        = "succession-notice.json" // the last
	earlierNoticeFile = "earlier-notices.json"   // those before it
	fellowNoticeFile  = "fellow-notices.json"    // other founders', by provider

	// maxFellowNotices bounds what one provider can make a node keep.
	maxFellowNotices = 4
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

// CopyNotices gives a new node's folder the notices, and the history of keys, that its provider's other folders hold.
func CopyNotices(dir string, from ...string) error {
	given, err := readNotices(from...)
	if err != nil {
		return err
	}
	return errors.Join(given.write(dir), KeepUpdates(dir, readKeyHistory(from...)...))
}

// shownNotices are all that one node shows.
type shownNotices struct {
	own notices
	// fellows cannot be checked, since the successor's charter lacks the old keys. The old pool checks them.
	fellows map[string]notices
}

func readShownNotices(dir string) (s shownNotices, err error) {
	s.fellows = map[string]notices{}
	_ = ReadJSON(within(dir, fellowNoticeFile), &s.fellows) // The founders show them again.
	s.own, err = readNotices(dir)
	return s, err
}

// addFellows keeps a provider's latest notice if this node is a founder's, and reports whether that is news.
func (s *shownNotices) addFellows(provider string, notice []byte) bool {
	kept := s.fellows[provider]
	if len(s.own) == 0 || len(notice) != ed25519.SignatureSize || len(kept) >= maxFellowNotices {
		return false
	}
	s.fellows[provider] = kept.with(notice)
	return len(s.fellows[provider]) > len(kept)
}

// all ends with this provider's latest notice, which is the one that its fellows keep.
func (s *shownNotices) all() notices {
	if len(s.own) == 0 {
		return nil
	}
	last := len(s.own) - 1
	all := slices.Clone(s.own[:last])
	for _, provider := range slices.Sorted(maps.Keys(s.fellows)) {
		all = append(all, s.fellows[provider]...)
	}
	return append(all, s.own[last])
}
