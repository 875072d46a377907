package api

import (
	"context"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/charter"
)

func charterOfLetters(ids string) *charter.Charter {
	c := &charter.Charter{}
	for _, id := range ids {
		c.Providers = append(c.Providers, charter.Provider{ID: string(id), Nodes: []charter.Node{{Name: string(id) + "-1"}}})
	}
	return c
}

func TestWhichRemovalsThePoolMustFirstBeAbleToCertify(t *testing.T) {
	for name, c := range map[string]struct {
		certifiers, present, next string
		needs                     bool
	}{
		"one of three":                       {"abc", "abc", "ab", true},
		"one of three, for a newcomer":       {"abc", "abc", "abd", true},
		"one of four":                        {"abcd", "abcd", "abc", false},
		"one of five":                        {"abcde", "abcde", "abcd", false},
		"two of five":                        {"abcde", "abcde", "abc", true},
		"a second of five, on three votes":   {"abcde", "abcd", "abc", true},
		"a newcomer that has no seat":        {"abc", "abcd", "abc", false},
		"an amendment that removes nobody":   {"abc", "abc", "abc", false},
		"one that follows a removal at once": {"abc", "ab", "ab", false},
	} {
		require.Equal(t, c.needs, needsLeavers(strings.Split(c.certifiers, ""), charterOfLetters(c.present), charterOfLetters(c.next)), name)
	}
}

// busyLog certifies a new entry between any two looks at it.
type busyLog struct{ stillLog }

func (l *busyLog) Status() replica.Status {
	l.status.Commit++
	l.status.Certified++
	return l.status
}

func TestTwoOfSevenAreNotRemovedWhileAThirdIsDown(t *testing.T) {
	for down, refused := range map[string]bool{"": false, "f": false, "a": true} {
		log := &busyLog{stillLog{status: replica.Status{Certifiers: strings.Split("abcdefg", "")}}}
		for _, id := range log.status.Certifiers {
			log.status.Peers = append(log.status.Peers, replica.Peer{Party: id, Node: id + "-1", Votes: id != down})
		}
		call := &Call{server: &Server{config: Config{IndexLog: log}}}
		err := call.checkTier(t.Context(), charterOfLetters("abcdefg"), charterOfLetters("abcde"))
		require.Equal(t, refused, err != nil, "%s: %v", down, err)
	}
}

// stillLog certifies nothing new.
type stillLog struct {
	Log
	status replica.Status
}

func (l stillLog) Status() replica.Status { return l.status }

func TestWhichRemovalsAreRefusedWhileProvidersAreDown(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for name, c := range map[string]struct {
		present, down, next, forfeit string
		forfeitedAt                  uint64
		refused                      bool
	}{
		"the absent one of three":        {present: "abc", down: "c", next: "ab", refused: true},
		"in a pool that has forfeited":   {present: "abc", down: "c", next: "ab", forfeitedAt: 7},
		"the absent one of five":         {present: "abcde", down: "e", next: "abcd"},
		"one of two absent ones of five": {present: "abcde", down: "de", next: "abcd"},
		"one of five that all run":       {present: "abcde", next: "abce"},
		"a running one of five":          {present: "abcde", down: "e", next: "abce", refused: true},
		"a running one, if asked":        {present: "abcde", down: "e", next: "abce", forfeit: "true"},
		"a running one of six":           {present: "abcdef", down: "e", next: "abcef"},
		"nobody":                         {present: "abcde", down: "de", next: "abcde"},
	} {
		status := replica.Status{Certifiers: strings.Split(c.present, ""), ForfeitedAt: c.forfeitedAt}
		for _, id := range status.Certifiers {
			status.Peers = append(status.Peers, replica.Peer{Party: id, Node: id + "-1", Votes: !strings.Contains(c.down, id)})
		}
		call := &Call{Query: url.Values{"forfeit": {c.forfeit}}, server: &Server{config: Config{IndexLog: stillLog{status: status}}}}
		err := call.checkTier(ended, charterOfLetters(c.present), charterOfLetters(c.next))
		require.Equal(t, c.refused, err != nil, "%s: %v", name, err)
	}
}
