package api

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica"
)

func TestASeatCountsAsStayingOnlyOnceItHasShownLife(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for name, c := range map[string]struct {
		present, next, committed, signed string
		certified, refused               bool
	}{
		"one of four has just died":     {present: "abcd", next: "abd", committed: "abc", refused: true},
		"one of five has just died":     {present: "abcde", next: "abce", committed: "abcd", certified: true, refused: true},
		"a mirror sees that":            {present: "abcde", next: "abce", signed: "abcd", certified: true, refused: true},
		"the leaver has just died":      {present: "abcde", next: "abcd", committed: "abcd"},
		"a mirror sees all sign":        {present: "abcde", next: "abce", signed: "abcde"},
		"a mirror sees three certify":   {present: "abc", next: "ab", certified: true},
		"nobody leaves, and none moves": {present: "abcde", next: "abcde"},
	} {
		before, now := replica.Status{Commit: 7}, replica.Status{Commit: 8, Certifiers: strings.Split(c.present, "")}
		now.Checkpoint.Index, now.Checkpoint.Signers = 7, now.Certifiers
		if c.signed != "" {
			now.Checkpoint.Index, now.Checkpoint.Signers = 8, strings.Split(c.signed, "")
		}
		if c.certified {
			now.Certified = 8
		}
		for _, id := range now.Certifiers {
			seat := replica.Peer{Party: id, Node: id + "-1", Votes: true, Agrees: true, Commit: 7}
			if before.Peers = append(before.Peers, seat); strings.Contains(c.committed, id) {
				seat.Commit++
			}
			now.Peers = append(now.Peers, seat)
		}
		call := &Call{server: &Server{config: Config{IndexLog: stillLog{status: now}}}}
		err := call.callRoll(ended, before, charterOfLetters(c.present), charterOfLetters(c.next))
		require.Equal(t, c.refused, err != nil, "%s: %v", name, err)
	}
}
