package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/charter"
)

// Node a judges. Among the seats, a capital is a node that is down, and u one that runs with an unproved disk.
func TestNoSeatLeavesWhileTheRestNeedItsVote(t *testing.T) {
	status := replica.Status{Peers: []replica.Peer{
		{Party: "a", Node: "a-1", Votes: true}, {Party: "b", Node: "b-1", Votes: true}, {Party: "c", Node: "c-1"}, {Party: "d", Node: "d-1", Agrees: true},
	}}
	without := func(gone string) *charter.Charter {
		c := &charter.Charter{}
		for _, id := range []string{"a", "b", "c", "d"} {
			if id != gone {
				nodes := []charter.Node{{Name: id + "-1", Leaving: gone == id+"-1"}, {Name: id + "-2", Leaving: gone == id+"-2"}}
				c.Providers = append(c.Providers, charter.Provider{ID: id, Nodes: nodes})
			}
		}
		return c
	}
	for _, needed := range []string{"b", "b-1"} {
		require.ErrorContains(t, checkVoters(status, without(""), without(needed)), "first bring back or remove c")
	}
	for _, spare := range []string{"c", "c-1", "b-2"} {
		require.NoError(t, checkVoters(status, without(""), without(spare)))
	}
	status.Peers[2].Votes = true
	require.NoError(t, checkVoters(status, without(""), without("b")))
}

func TestCertifiedOnlyIsNotTurnedOnWhileNothingIsCertified(t *testing.T) {
	off, on := &charter.Charter{}, &charter.Charter{CertifiedOnly: true}
	require.ErrorContains(t, checkVoters(replica.Status{Certified: 3, Commit: 9}, off, on), "would stop it")
	require.NoError(t, checkVoters(replica.Status{Certified: 9, Commit: 9}, off, on))
}

func TestARetirementMustLeaveTheBookWholeAndRunning(t *testing.T) {
	const allowed, never, notHere = 0, http.StatusBadRequest, http.StatusServiceUnavailable
	stalled := func(r *retirement) { r.fresh = false }
	for _, c := range []struct {
		what, nodes, seats, leaver string
		edit                       func(*retirement)
		want                       int
	}{
		{"one of three", "abc", "abc", "b", nil, allowed},
		{"a seat, in one step", "abc", "abc", "b", func(r *retirement) { r.staysListed = false }, never},
		{"a mirror, in one step", "abcd", "abc", "d", func(r *retirement) { r.staysListed = false }, allowed},
		{"a lost machine, in one step", "abc", "aBC", "b", func(r *retirement) { r.fresh, r.staysListed = false, false }, allowed},
		{"the judge itself", "ab", "ab", "a", nil, allowed},
		{"the node that is down", "abc", "abC", "c", nil, allowed},
		{"a node that never started", "ab", "a", "b", nil, allowed},
		{"the only copy", "ab", "a", "a", func(r *retirement) { r.book.Silent = []string{"b"} }, never},
		{"the only copy, as a second node joins", "ab", "a", "a", nil, notHere},
		{"before a successor has started", "abc", "ab", "b", func(r *retirement) { r.book.Silent = []string{"c"} }, never},
		{"before a successor that runs has a seat", "abc", "ab", "b", nil, notHere},
		{"beside a node that is down", "abc", "abC", "b", nil, never},
		{"beside a wiped node", "abu", "abu", "b", nil, notHere},
		{"before the last has gone", "abd", "abc", "b", nil, never},
		{"while a seat moves", "abc", "abc", "b", func(r *retirement) { r.book.Moving = true }, notHere},
		{"before the book has the last change", "abc", "abc", "b", func(r *retirement) { r.provider.Revision = 1 }, notHere},
		{"before a fourth has started", "abcd", "abc", "b", func(r *retirement) { r.book.Silent = []string{"d"} }, notHere},
		{"the node that is down, before a fourth has started", "abcd", "abC", "c", func(r *retirement) { r.book.Silent = []string{"c", "d"} }, allowed},
		{"a seat, at a mirror", "bcda", "bCD", "b", nil, notHere},
		{"a lost machine", "abc", "aBC", "b", stalled, allowed},
		{"a second lost machine, before the first is replaced", "ac", "aBC", "c", stalled, never},
		{"a running node of a stalled book", "abc", "abC", "b", stalled, notHere},
		{"at a node that never caught up", "ab", "B", "b", stalled, notHere},
		{"at a wiped founder", "ab", "aB", "b", func(r *retirement) { r.fresh, r.book.Commit = false, 0 }, notHere},
	} {
		r := retirement{leaver: c.leaver, judge: "a", fresh: true, staysListed: true, provider: &charter.Provider{}, roster: &replica.Roster{Version: 1}}
		r.book.Commit = 1
		for i, name := range strings.Split(c.nodes, "") {
			if r.provider.Nodes = append(r.provider.Nodes, charter.Node{Name: name}); i < 3 {
				r.roster.Parties = append(r.roster.Parties, replica.Party{ID: fmt.Sprint(i), Nodes: []replica.Node{{Name: name}}})
			}
		}
		for i, letter := range strings.Split(c.seats, "") {
			name := strings.ToLower(letter)
			r.book.Peers = append(r.book.Peers, replica.Peer{Party: fmt.Sprint(i), Node: name, Heard: name == letter, Votes: name == letter && name != "u"})
		}
		if c.edit != nil {
			c.edit(&r)
		}
		if err := r.check(); c.want == allowed {
			require.NoError(t, err, c.what)
		} else {
			require.Error(t, err, c.what)
			require.Equal(t, c.want, Problem(err).Status, c.what)
		}
	}
}
